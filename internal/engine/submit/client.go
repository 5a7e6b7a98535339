// Package submit has both ends of getting a router's entry to its seat: the Client that keeps trying, and the Desk at which keepers gather the entries.
package submit

import (
	"math"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// tries is how many fit a window. On a path that loses 60%, all are lost once in a hundred million.
	tries = 36
	// In a pass that cannot answer it makes firstTries, one for each of three keepers, and then one in sparing.
	firstTries, sparing = 3, 9
	// It makes one in easing in a congested ring that has never settled, where nobody has been counted. A path that loses 60% loses all 14 once in 1,300.
	easing = 3
	// worriedAt is the try from which the router also looks for other ways to its seat. One in 600 gets there at 30% loss.
	worriedAt = 9
	// burst is the most tries that a late timer makes up for at once.
	burst = 3
	// SmallSeat is the most routers that all go to the first keeper, which must know them to choose among them.
	SmallSeat = 48
	// confirmations is how often a router says that an overdue receipt has come. If all are lost it is only a doubt.
	confirmations = 12
	// missCost is how many passes of a streak a window without an acknowledgement undoes.
	missCost = 12
)

// Router is what a Client needs of the rest of its router.
type Router interface {
	// Draft is the Submit for a pass, but for what changes from try to try. It is called when the first is due.
	Draft(p wire.Pass) wire.Submit
	// Refresh brings a draft up to date with what has been heard since.
	Refresh(p wire.Pass, m *wire.Submit)
	// Home is the router's seat. Refuge is the keeper of another at which the search for it ends.
	Home() *wire.Home
	Refuge() (keeper overlay.Route, ok bool)
	// MaySettle reports whether a pass may answer, for all that the router has heard of its ring.
	MaySettle(p wire.Pass) bool
	// Worry says that the seat is not answering.
	Worry()
}

// Client submits a router's entry to every pass.
type Client struct {
	env    *env.Env
	net    *overlay.Net
	router Router
	// attempts has the passes whose acknowledgements may still come, oldest first.
	attempts []attempt
	// wait is how long an acknowledgement usually takes.
	wait time.Duration
	// streak is the number of passes running in which the first try was enough. It is below 0 for a while after a miss.
	streak int
	// unheard is set from a window without an acknowledgement until the next one comes.
	unheard bool
	// heardAt is when the last came.
	heardAt time.Duration
}

type state uint8

const (
	waiting state = iota // for its turn in the window
	trying
	doubted    // another seat holds it, and it goes on trying
	confirming // its seat holds it, and has been told that the receipt is overdue
	held
	over
)

type attempt struct {
	pass   wire.Pass
	state  state
	draft  *wire.Submit    // until it is held
	sentAt []time.Duration // by try
	// due is how many tries the schedule has called for. It may have made fewer.
	due     int
	skipped bool
	// Tries before movedAt went to a former seat, whose word no longer counts.
	movedAt int
	// called is the other router to which a try for its own seat went first, and takenBack is set once that entry has been taken back.
	// While confirming it is the one that has answered.
	called    overlay.Route
	takenBack bool
	// said is the last receipt that a try has given. Those from confirmedFrom on say Received, and the next is due at confirmAt.
	said          wire.Receipt
	confirmedFrom int
	confirmAt     time.Duration
}

// NewClient begins with the next pass to open, or with one that is open now.
func NewClient(e *env.Env, net *overlay.Net, router Router) *Client {
	return &Client{env: e, net: net, router: router, heardAt: env.LongAgo}
}

// Step sends what is due.
func (c *Client) Step() {
	e := c.env
	current := e.Current()
	if last := len(c.attempts) - 1; last < 0 || c.attempts[last].pass < current {
		stale := current - e.Passes(2*e.Blur()) - 1
		c.attempts = append(slices.DeleteFunc(c.attempts, func(a attempt) bool { return a.pass < stale }), attempt{pass: current})
	}
	e.Due(c.begins(current + 1))
	for i := range c.attempts {
		if a := &c.attempts[i]; a.state < held {
			c.try(a)
		}
	}
}

// begins is the router's place in a window. Places differ, since many routers may share a core or a keeper.
func (c *Client) begins(p wire.Pass) time.Duration {
	e := c.env
	return e.Instant(e.Opens(p)) + e.Blur()/4*time.Duration(wire.Hash(uint64(e.ID))&0xff)/0x100
}

func (c *Client) try(a *attempt) {
	e := c.env
	if !e.Due(c.begins(a.pass)) {
		return
	}
	if a.state == confirming {
		c.confirm(a)
		return
	}
	if e.Reached(e.Closes(a.pass)) {
		if a.state != waiting {
			c.streak, c.unheard = max(min(c.streak, 0)-missCost, -2*missCost), true
		}
		a.state, a.draft = over, nil
		return
	}
	if a.state == waiting {
		a.state, a.draft = trying, new(c.router.Draft(a.pass))
	}
	for sent := 0; a.due < tries && e.Due(c.dueAt(a)); sent++ {
		if a.due++; sent < burst && c.needed(a) {
			c.send(a)
		}
	}
	if a.due >= worriedAt {
		c.router.Worry()
	}
}

// needed reports whether the try that is due is worth making. Silence never says, since loss causes it as well as overload does.
// But an overload stalls the ring, and a pass that cannot answer misses nobody.
func (c *Client) needed(a *attempt) bool {
	switch {
	case c.router.MaySettle(a.pass):
		return !c.net.Congested() || a.due <= firstTries || a.due%easing == 0
	case c.net.Congested():
		return a.due == 1 || a.due == tries/2
	}
	return a.due <= firstTries || a.due%sparing == 0
}

// confirm tells the keeper that has acknowledged an entry that it has been heard, until it says so.
func (c *Client) confirm(a *attempt) {
	e := c.env
	if e.Reached(e.Closes(a.pass)) || len(a.sentAt) >= min(a.confirmedFrom+confirmations, wire.MaxTries+1) {
		a.state, a.draft = held, nil
	} else if e.Every(&a.confirmAt, c.net.Timeout()/3) {
		c.submit(a, a.called, false, wire.Received)
	}
}

// dueAt is when the next try is. The second and third each wait for the one before to be answered, and the rest come ever closer, so that a short hold-up costs few.
func (c *Client) dueAt(a *attempt) time.Duration {
	first := c.begins(a.pass)
	if a.due == 0 {
		return first
	}
	if len(a.sentAt) > 0 { // a process that has waited for its core must not make up for that with more work
		first = a.sentAt[0]
	}
	window := c.env.Instant(c.env.Closes(a.pass)) - first
	wait := min(max(c.wait*5/4, c.net.Timeout()*2), window/2)
	if a.due == 1 {
		return first + wait
	}
	wait = min(2*wait, wait+window/7, window/2)
	rest := max(window-wait-c.net.RoundTrip()/2, window/4)
	return first + wait + time.Duration(float64(rest)*math.Pow(float64(a.due-2)/(tries-1), 0.7))
}

// send makes one try.
func (c *Client) send(a *attempt) {
	to, stray, ok := c.route(a)
	if !ok || len(a.sentAt) > wire.MaxTries || len(a.sentAt) > 0 && c.net.Poor() {
		if a.skipped = true; c.receipt(a) == wire.Overdue && !c.net.Queued() { // or the acknowledgement is only late
			c.takeBack(a)
		}
		return
	}
	if !stray && to.ID != c.env.ID && a.called.ID == 0 {
		a.called = to
	}
	c.submit(a, to, stray, c.receipt(a))
}

// receipt is what the next try says. On a slow line the acknowledgement of an earlier pass may be the first to show that the router hears its seat.
func (c *Client) receipt(a *attempt) wire.Receipt {
	e := c.env
	switch {
	case c.heardAt >= e.Instant(e.Time(a.pass))-e.Blur():
		return wire.Received
	case c.unheard || e.Mesh >= e.Overdue(a.pass) && (len(a.sentAt) == 0 || e.Since(a.sentAt[0]) > c.wait*5/4):
		return wire.Overdue
	}
	return wire.Expected
}

// takeBack makes a doubt of an entry that a keeper may hold, for a router that will make no more tries there.
func (c *Client) takeBack(a *attempt) {
	if a.called.ID != 0 && !a.takenBack && len(a.sentAt) <= wire.MaxTries {
		a.takenBack = true
		c.submit(a, a.called, false, wire.Overdue)
	}
}

func (c *Client) submit(a *attempt, to overlay.Route, stray bool, receipt wire.Receipt) {
	m := *a.draft
	c.router.Refresh(a.pass, &m)
	m.Try, m.Stray, m.Receipt, a.said = uint8(len(a.sentAt)), stray, receipt, max(a.said, receipt)
	if m.Knock = m.Knock && m.Try == 0; m.Score > 0 {
		m.Score = uint8(min(1+max(c.streak, 0), wire.MaxScore))
	}
	a.sentAt = append(a.sentAt, c.env.Now)
	c.net.Send(to, a.pass, &m)
	if !stray && m.Try >= firstTries && c.router.MaySettle(a.pass) {
		c.net.Sweep(to.Peer, a.pass, &m)
	}
}

// route chooses where a try goes: to each keeper in turn, later also by way of others, and at last to any seat.
func (c *Client) route(a *attempt) (to overlay.Route, stray, ok bool) {
	e, try, config := c.env, len(a.sentAt), c.router.Home().At(a.pass)
	if a.state == trying && a.due > tries/2 && a.due%3 == 0 {
		if lead, found := c.router.Refuge(); found {
			return lead, true, true
		}
	}
	if !config.Exists() {
		return to, false, false
	}
	first, stride := config.Rank(e.ID), 1
	if first < 0 && config.Routers > SmallSeat {
		draw := wire.Hash(uint64(e.ID), 1)
		if first = int(draw & 0xffff); draw>>63 != 0 { // backward, so that the routers of a slow keeper do not all go on to the same one
			stride = len(config.Keepers) - 1
		}
	}
	return c.net.Way(config.Keepers[(max(first, 0)+stride*(try+try/4))%len(config.Keepers)].Peer()), false, true
}

// Hasten makes the next try due now, as when the router has found a seat.
// What another seat has acknowledged is then given anew.
func (c *Client) Hasten() {
	c.heardAt = env.LongAgo
	for i := range c.attempts {
		a := &c.attempts[i]
		if (a.state == confirming || a.state == held) && c.env.Mesh < c.env.Closes(a.pass) {
			a.state, a.draft, a.called = trying, new(c.router.Draft(a.pass)), overlay.Route{}
		}
		if a.movedAt = len(a.sentAt); a.state == trying || a.state == doubted {
			if !c.router.Home().At(a.pass).Has(a.called.ID) {
				c.takeBack(a)
			}
			c.send(a)
		}
	}
}

// SentAt is when a try left. It returns false if the router made no such try, or too long ago.
func (c *Client) SentAt(p wire.Pass, try uint8) (at time.Duration, ok bool) {
	if a := c.attempt(p); a != nil && int(try) < len(a.sentAt) {
		return a.sentAt[try], true
	}
	return 0, false
}

// Former reports whether a try that SentAt knows was made before the router moved to its present seat.
func (c *Client) Former(p wire.Pass, try uint8) bool { return int(try) < c.attempt(p).movedAt }

func (c *Client) attempt(p wire.Pass) *attempt {
	if i := slices.IndexFunc(c.attempts, func(a attempt) bool { return a.pass == p }); i >= 0 {
		return &c.attempts[i]
	}
	return nil
}

// Acknowledged takes the reply to a try that SentAt knows, and reports whether it is the first to say that the router's seat holds the entry.
func (c *Client) Acknowledged(from overlay.Route, p wire.Pass, m *wire.Ack) (news bool) {
	e, a := c.env, c.attempt(p)
	if c.Former(p, m.Try) {
		return false
	}
	took := e.Since(a.sentAt[m.Try])
	c.wait += (min(took, 2*e.Blur()) - c.wait) / 8
	if m.Status == wire.Held && from.ID != e.ID {
		c.heardAt = e.Now
	}
	if a.state == confirming && int(m.Try) >= a.confirmedFrom {
		a.state, a.draft = held, nil
	}
	if a.state == confirming || a.state == held {
		return false
	}
	if from.ID != e.ID && m.Waited < math.MaxUint8 {
		c.net.NoteTrip(max(took-e.Part(wire.WaitedPart)*time.Duration(m.Waited), 0))
	}
	switch m.Status {
	case wire.Doubted:
		a.state = max(a.state, doubted)
		return false
	case wire.Closed:
		if e.Mesh < e.Time(p) { // the seat is full, and more tries would only add to that
			a.state, a.draft = over, nil
		}
		return false
	default:
	}
	if c.unheard = false; a.said == wire.Overdue && a.draft != nil {
		a.state, a.called, a.confirmedFrom, a.confirmAt = confirming, from, len(a.sentAt), e.Now
	} else {
		a.state, a.draft = held, nil
	}
	if c.streak++; m.Try > 0 || a.due > firstTries && !a.skipped {
		c.streak = min(c.streak/2, c.streak-1)
	}
	c.streak = min(c.streak, 2*wire.MaxScore)
	return true
}
