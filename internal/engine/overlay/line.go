package overlay

import (
	"math"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
)

// The budget is in packets. It pays for searches, and for a keeper's repeats.
const (
	// fullBudget is enough to call every contact, and to follow some leads.
	fullBudget = maxContacts + 2*SearchReserve
	// promptReward lets a search go on while one call in so many is answered.
	promptReward = 8
	// SearchReserve is not spent on routers that have long been silent. Else repeats would take all that comes in, and nobody would look for others.
	SearchReserve = 24
	// It refills by so many packets an epoch, or by few while replies come late. The calm traffic is about 12.
	refill, refillBehindQueue = 96, 12
)

// The mesh counts as congested while one reply in five is late, and for up to three passes after the last.
// A packet then costs what four prompt replies earn, so that the few which get through cannot keep the queues full.
const promptPerLate, mostLateness, congestedPrice = 4, 3, 4 * promptReward

// vainAsks unanswered over E/12 show a fault. Half go to random contacts, so a router on a side that holds a third gets that far once in 200,000.
const vainAsks = 60

// A queue holds up every packet, and a path that holds up some is only as good as lossy. So it takes a run of slow replies to show one.
const queuedAfter, poorAfter = 3, 10

// Line is what round trips have shown, and the budget that depends on it.
// Loss is paid back by the reply that gets through. A queue is not, so an overload ends the retries that would keep it up.
type Line struct {
	env *env.Env
	// Stalled is set while the router's ring ends no passes, or has never settled one.
	Stalled bool

	// trip is the smoothed round trip, or 0 before the first.
	trip time.Duration
	// heardAt is when anything last came, and promptAt a prompt reply.
	heardAt, promptAt time.Duration
	// late counts the replies running that have taken over half of the blur, and overdue all of it. The last came at repliedAt.
	late, overdue int
	repliedAt     time.Duration
	// overdueSince is when the first of those came. Routers that have been paused all reply late at once.
	overdueSince time.Duration
	// unanswered counts the packets sent since heardAt, a quarter of vainAsks by askedAt. failedAt is the end of the last silence that shows a fault.
	unanswered        int
	askedAt, failedAt time.Duration
	// lateness is the late replies less a share of the prompt ones, as of latenessAt. It fades by one in a pass.
	lateness   float64
	latenessAt time.Duration
	budget     float64
	budgetAt   time.Duration
}

func newLine(e *env.Env) Line {
	return Line{env: e, heardAt: e.Now, promptAt: env.LongAgo, failedAt: env.LongAgo, budget: fullBudget, budgetAt: e.Now}
}

// NoteTrip takes the time that a reply has taken, and reports whether that is prompt: soon enough to be of use within a window.
func (l *Line) NoteTrip(trip time.Duration) (prompt bool) {
	blur := l.env.Blur()
	l.NoteDelay(trip)
	if l.trip == 0 {
		l.trip = max(min(trip, blur), 1)
	}
	// One slow peer must not make the router slow for all.
	l.trip += (min(trip, 2*l.trip+l.env.Part(2400), blur) - l.trip) / 4
	l.late, l.overdue, l.repliedAt = min(l.late+1, queuedAfter), min(l.overdue+1, poorAfter), l.env.Now
	if l.overdue == 1 {
		l.overdueSince = l.env.Now
	}
	if trip < blur {
		l.overdue = 0
	} else if l.Poor() {
		l.failedAt = l.env.Now
	}
	if trip >= blur/2 {
		return false
	}
	l.budget = min(l.budget+promptReward, fullBudget)
	l.promptAt, l.late = l.env.Now, 0
	return true
}

// NoteDelay takes a reply only as a sample of the mesh's queues, which may all be at the other end.
func (l *Line) NoteDelay(trip time.Duration) {
	step := -1.0 / promptPerLate
	if trip >= l.env.Blur()/2 {
		step = 1
	}
	l.lateness, l.latenessAt = min(max(l.faded()+step, -1), mostLateness), l.env.Now
}

func (l *Line) faded() float64 {
	passes := float64(l.env.Since(l.latenessAt)) / float64(l.env.Period)
	return math.Copysign(max(math.Abs(l.lateness)-passes, 0), l.lateness)
}

// Congested reports whether overload may be what has stalled the ring. Silence cannot show that, but late replies do, even beside prompt ones from other machines.
func (l *Line) Congested() bool { return l.Stalled && l.faded() > 0 }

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

// Queued reports whether the last replies have all come late.
func (l *Line) Queued() bool { return l.late >= queuedAfter }

// Untested reports whether the line counts as Queued on old evidence. The queue may be gone, and the routers that are being asked too.
func (l *Line) Untested() bool { return l.Queued() && l.env.Since(l.repliedAt) > l.env.Period }

// Poor reports whether no round trip is completed within the blur. An epoch may then leave the router out, so more tries would only feed the queue.
func (l *Line) Poor() bool {
	return l.overdue >= poorAfter && l.repliedAt-l.overdueSince >= l.env.Part(6) && l.env.Since(l.repliedAt) < 2*l.env.Period
}

func (l *Line) noteSent() {
	if l.unanswered++; l.unanswered == vainAsks/4 { // one old packet and a burst are no long silence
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

// Alone reports whether the router has proof that nobody is in reach. An overload can look the same for a while, so one late reply makes that take longer.
func (l *Line) Alone() bool {
	return l.Quiet() > 4*l.env.Epoch || l.Quiet() > l.env.Epoch && l.late == 0
}

// Paused says that the process has not run for a while. That time shows nothing of the line.
func (l *Line) Paused(d time.Duration) {
	l.heardAt, l.askedAt = min(l.heardAt+d, l.env.Now), min(l.askedAt+d, l.env.Now)
}

// Spend pays for one packet, if that leaves so many.
func (l *Line) Spend(reserve int) bool {
	rate := float64(refill)
	if l.Queued() {
		rate = refillBehindQueue
	}
	l.budget, l.budgetAt = min(l.budget+rate*float64(l.env.Since(l.budgetAt))/float64(l.env.Epoch), fullBudget), l.env.Now
	price := 1.0
	if l.Congested() {
		price = congestedPrice
	}
	if l.budget < price+float64(reserve) {
		return false
	}
	l.budget -= price
	return true
}

// Afford reports whether a keeper may send a packet that trouble has caused. It has many duties, so it only pays when a pass has gone by without a prompt reply.
func (l *Line) Afford() bool { return l.fine() || l.Spend(SearchReserve) }

// AffordCall is Afford for a packet that looks for other routers.
func (l *Line) AffordCall() bool { return l.fine() || l.Spend(0) }

func (l *Line) fine() bool {
	return !l.Queued() && !l.Congested() && l.Works(l.env.Period+l.env.Blur())
}

// Spent reports whether the budget has run out.
func (l *Line) Spent() bool { return l.budget < 1 }
