package protocol

import (
	"cmp"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	// A round of votes takes roundHops: a peer on another time answers in full only at the second round trip.
	roundHops = 3
	// Unless the votes are sure, a node waits so many slots before it joins peers on another time, or is the first to go there.
	followSlots, pioneerSlots = 1, 3
	// A router whose own clock differs asks again after an epoch, and that wait doubles up to slowestAppeal times.
	slowestAppeal = 6
	// urgentVoters are asked even when the budget of packets is low.
	urgentVoters = 4
)

// dispute decides when the node leaps to a time that the votes favour. A leap costs it
// the epochs under way, so it first asks many peers afresh, and has them ask theirs.
type dispute struct {
	// rounds have been asked since the votes began to favour another time, at since. With none there is no dispute.
	rounds         uint8
	since, askedAt Instant
	counting       bool // the last round's replies are still awaited
	// deserted is set while peers are on the favoured time, and so missing from this node's passes.
	deserted bool
	// followedAt is when a peer last said that it had leapt, and sideMetAt the earliest that such peers say their side met that time.
	followedAt, sideMetAt Instant
	// helpAt is when the node may next ask around for a peer's sake.
	helpAt Instant
	// appealAt is when it next does because its own clock differs, and appeals how often it has since that clock's offset became wall.
	appealAt Instant
	appeals  uint8
	wall     meshtime.Time
}

// weighVotes opens a dispute if the votes favour another time. A node that has only just started has nothing to lose, and follows at once.
func (n *Node) weighVotes(v meshtime.View) {
	e, d := &n.env, &n.dispute
	rival, found := e.Clock.Rival(v)
	switch d.deserted = found && rival.Kept; {
	case d.deserted && e.Now-e.Born < e.Schedule.SlotLength():
		n.leap(rival)
	case found && d.rounds == 0:
		d.since = e.Now
		n.askRound()
	case d.rounds == 0:
		n.appeal(v)
	}
}

// stepDispute counts each round when its replies are in, and asks the next, ever less often.
func (n *Node) stepDispute() {
	e, d := &n.env, &n.dispute
	if d.rounds == 0 {
		return
	}
	round, slot := roundHops*e.Patience(), e.Schedule.SlotLength()
	if d.counting && e.Due(d.askedAt+round) {
		d.counting = false
		e.Clock.Recount(d.since)
		rival, found := e.Clock.Rival(n.clockView())
		patience := pioneerSlots * slot
		if d.deserted = found && rival.Kept; d.deserted {
			patience = followSlots * slot
		}
		if !found {
			d.rounds = 0
		} else if rival.Sure || e.Now-d.since >= patience {
			n.leap(rival)
		}
	}
	if d.rounds > 0 && !d.counting && e.Due(d.askedAt+min(round<<(d.rounds-1), slot)) {
		n.askRound()
		e.Due(d.askedAt + round)
	}
}

func (n *Node) askRound() {
	d := &n.dispute
	// Most disputes in a large mesh come from a small sample's bad luck, and end with the first round.
	n.canvass(n.pollFor(d.rounds > 0))
	d.rounds, d.askedAt, d.counting = min(d.rounds+1, 8), n.env.Now, true
}

// pollFor asks the peers for help if that is urgent, or the node can dial too few to judge for itself.
func (n *Node) pollFor(urgent bool) wire.Poll {
	if urgent || n.sampler.Live() < meshtime.Electorate/2 {
		return wire.PollDispute
	}
	return wire.PollVote
}

// appeal takes votes if the router's own clock differs from mesh time. Other clocks may have been set too, which nothing else might show.
func (n *Node) appeal(v meshtime.View) {
	e, d := &n.env, &n.dispute
	if !e.Clock.WallDiffers(v) || n.presence.Count() == 0 || e.Congested() {
		return
	}
	if time.Duration(v.Wall-d.wall).Abs() > e.Schedule.Part(30) {
		d.wall, d.appeals, d.appealAt = v.Wall, 0, min(d.appealAt, d.helpAt)
	}
	if e.Now >= d.appealAt {
		d.appealAt, d.appeals = e.Now+e.Schedule.Part(1)<<d.appeals, min(d.appeals+1, slowestAppeal)
		n.canvass(n.pollFor(false))
	}
}

// canvass asks a wide sample of peers for their votes, over every link too, whichever end has dialed.
func (n *Node) canvass(why wire.Poll) {
	first := n.env.Clock.Dissenters(n.clockView())
	first = first[:min(len(first), urgentVoters)]
	for link := range n.presence.Links {
		first = append(first, link.Addr)
	}
	most := meshtime.Electorate
	if why == wire.PollLeapt {
		most = max(most, len(first))
	}
	for i, voter := range n.sampler.Voters(first, most) {
		switch {
		case i >= urgentVoters && !n.env.Spare():
		case why == wire.PollLeapt:
			n.sampler.TellLeap(voter, max(n.metOtherTime(), n.env.Born))
		default:
			n.sampler.Poll(voter, why)
		}
	}
	n.dispute.helpAt = n.env.Now + n.env.Schedule.SlotLength()
}

// followTime is the longest that a router takes to follow a leap.
func (n *Node) followTime() time.Duration {
	return followSlots*n.env.Schedule.SlotLength() + roundHops*n.env.Patience()
}

// noteLeap keeps the moment that a peer gives with its leap. One that gives none met the other time itself, and has followed it since.
func (n *Node) noteLeap(m *wire.Probe) {
	e, d := &n.env, &n.dispute
	if m.Poll != wire.PollLeapt {
		return
	}
	metAt := e.Now - cmp.Or(time.Duration(m.Met)*e.Schedule.Part(wire.MetUnits), n.followTime())
	since := e.Now
	if d.rounds > 0 {
		since = d.since
	}
	if !n.follows(since) || metAt < d.sideMetAt {
		d.sideMetAt = metAt
	}
}

// follows reports whether a peer's leap belongs to a dispute that began at some moment.
func (n *Node) follows(since Instant) bool {
	return n.dispute.followedAt != 0 && n.dispute.followedAt > since-n.followTime()
}

// metOtherTime is when the node's side may first have met the time under dispute.
func (n *Node) metOtherTime() Instant {
	d := &n.dispute
	if n.follows(d.since) {
		return min(d.since, d.sideMetAt)
	}
	return d.since
}

// leap changes to another time and tells the peers. The node cannot say where it was in that time's epochs, so it starts afresh.
func (n *Node) leap(to meshtime.Rival) {
	e := &n.env
	returns := to.Kept && n.newest(e.Now) != nil && !isMajority(n.memory)
	e.Clock.Leap(to, e.Now)
	n.dispute.rounds, n.dispute.deserted = 0, false
	n.steerClock()
	n.presence.Drifted()
	n.restart()
	n.label.outran = nil
	// A minority that was answering on a time of its own was cut off until it met this one. It is out of the epochs that had begun by then, and not in doubt.
	if returns && e.Schedule.Ended(e.Clock.At(n.metOtherTime())) == e.Schedule.Ended(e.Mesh()) {
		n.presence.Woke()
	}
	e.Next = e.Clock.Instant(n.overlay.slotEnd)
	if n.presence.Count() > 0 || e.Now-e.Born >= e.Schedule.SlotLength() {
		n.canvass(wire.PollLeapt)
	}
}
