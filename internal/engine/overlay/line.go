package overlay

import (
	"time"

	"tidepool.example/tidepool/internal/engine/env"
)

// The budget is in packets. It pays for all that trouble causes: retries and searches.
const (
	// fullBudget is enough for two windows without a reply, and a call to every contact.
	fullBudget = 2*40 + maxContacts
	// promptReward lets a search go on while one call in so many is answered.
	promptReward = 8
	// It refills by so many packets an epoch, or by few while replies come late. The calm traffic is about 12.
	refill, refillBehindQueue = 96, 12
)

// vainAsks unanswered over E/12 show a fault. Half go to random contacts, so a router on a side that holds a third gets that far once in 200,000.
const vainAsks = 60

// mostLateness takes so many prompt replies to forget, less two.
const mostLateness = 6

// Line is what round trips have shown, and the budget that depends on it.
// Loss is paid back by the reply that gets through. A queue is not, so an overload ends the retries that would keep it up.
type Line struct {
	env *env.Env
	// trip is the smoothed round trip, or 0 before the first.
	trip time.Duration
	// heardAt is when anything last came, and promptAt a prompt reply.
	heardAt, promptAt time.Duration
	// lateness rises by two with each late reply, and falls by one with each prompt one.
	lateness int
	// unanswered counts the packets sent since heardAt, the first at askedAt. failedAt is the end of the last silence that shows a fault.
	unanswered        int
	askedAt, failedAt time.Duration
	budget            float64
	budgetAt          time.Duration
}

func newLine(e *env.Env) Line {
	return Line{env: e, heardAt: e.Now, promptAt: env.LongAgo, failedAt: env.LongAgo, budget: fullBudget, budgetAt: e.Now}
}

// NoteTrip takes the time that a reply has taken, and reports whether that is prompt: soon enough to be of use within a window.
func (l *Line) NoteTrip(trip time.Duration) (prompt bool) {
	if trip > 9*l.env.Blur()/4 && l.Queued() { // some leg has held it for over the blur, and not only this peer's
		l.failedAt = l.env.Now
	}
	trip = min(trip, l.env.Blur())
	if l.trip == 0 {
		l.trip = max(trip, 1)
	}
	// One slow peer must not make the router slow for all.
	l.trip += (min(trip, 2*l.trip+l.env.Part(2400)) - l.trip) / 4
	if trip >= l.env.Blur()/2 {
		l.lateness = min(l.lateness+2, mostLateness)
		return false
	}
	l.promptAt, l.lateness = l.env.Now, max(l.lateness-1, 0)
	if !l.Queued() {
		l.Refund(promptReward)
	}
	return true
}

// RoundTrip is the typical time of a reply, or 0 before the first.
func (l *Line) RoundTrip() time.Duration { return l.trip }

// Timeout is how long to wait for a reply before asking another. Its floor is for a process that has to wait for its core.
func (l *Line) Timeout() time.Duration {
	if l.trip == 0 {
		return l.env.Blur() / 5
	}
	return min(l.trip*3/2+l.env.Part(800), l.env.Blur())
}

// Works reports whether a prompt reply has come within some time. Only then does another router's silence mean anything.
func (l *Line) Works(within time.Duration) bool { return l.env.Since(l.promptAt) <= within }

// Queued reports whether over a third of the replies have lately come late. One late reply is not enough.
func (l *Line) Queued() bool { return l.lateness > 2 }

func (l *Line) noteSent() {
	if l.unanswered++; l.unanswered == 1 {
		l.askedAt = l.env.Now
	}
}

func (l *Line) noteHeard() {
	l.failedAt, l.heardAt, l.unanswered = l.FailedAt(), l.env.Now, 0
}

// FailedAt is the last time at which the router's own line, or its way to the mesh, had surely failed.
func (l *Line) FailedAt() time.Duration {
	if l.unanswered >= vainAsks && !l.Queued() && l.env.Since(l.askedAt) >= l.env.Part(12) {
		return l.env.Now
	}
	return l.failedAt
}

// Quiet is how long nothing at all has come.
func (l *Line) Quiet() time.Duration { return l.env.Since(l.heardAt) }

// Alone reports whether the router has proof that nobody is in reach. An overload can look the same for a while.
func (l *Line) Alone() bool {
	return l.Quiet() > 4*l.env.Epoch || l.Quiet() > l.env.Epoch && !l.Queued()
}

// Paused says that the process has not run for a while. That time shows nothing of the line.
func (l *Line) Paused(d time.Duration) { l.heardAt = min(l.heardAt+d, l.env.Now) }

// Spend takes one packet from the budget, if that leaves so many.
func (l *Line) Spend(reserve int) bool {
	rate := float64(refill)
	if l.Queued() {
		rate = refillBehindQueue
	}
	l.budget, l.budgetAt = min(l.budget+rate*float64(l.env.Since(l.budgetAt))/float64(l.env.Epoch), fullBudget), l.env.Now
	if l.budget < float64(1+reserve) {
		return false
	}
	l.budget--
	return true
}

// Afford reports whether a keeper may send a packet that trouble has caused. It has many duties, so it only pays while replies are late or missing.
func (l *Line) Afford() bool { return l.Works(l.env.Blur()) && !l.Queued() || l.Spend(0) }

// Refund gives packets back.
func (l *Line) Refund(packets int) { l.budget = min(l.budget+float64(packets), fullBudget) }

// Spent reports whether the budget has run out.
func (l *Line) Spent() bool { return l.budget < 1 }
