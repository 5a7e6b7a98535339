package protocol

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	// clockProbes go to links and to contacts each when a node finds its clock out of step.
	clockProbes = 2
	// strayPolls in a slot go to callers that may be on another time.
	strayPolls = 8
)

// steering paces the votes that keep the node in step with peers on its own time.
type steering struct {
	// checkAt is when the clock may next be checked, and checks how often in a row that has left it at checkedOffset.
	checkAt       Instant
	checks        uint8
	checkedOffset meshtime.Time
	// misjudged is the last slot in which a drift was found to have passed for a queue.
	misjudged meshtime.Slot
	// polls counts the callers that have been asked for their votes in the slot polled.
	polls  uint8
	polled meshtime.Slot
	// slewed is the last slot in which votes were renewed because the clock is slewing.
	slewed meshtime.Slot
}

func (n *Node) clockView() meshtime.View {
	wall, ok := n.host.Wall()
	live, links := n.sampler.Live(), n.presence.Count()
	v := meshtime.View{
		Now: n.env.Now, Schedule: n.env.Schedule, Wall: meshtime.Time(wall.UnixNano()).Add(-n.env.Now), HasWall: ok,
		Peers: min(n.size()-1, live), Routers: max(n.size(), live+1, links+1), Leaf: n.size() > 2 && live == 1 && links == 1,
	}
	if n.memory.Usual == 0 {
		v.Whole = n.size() + int(n.memory.Joining)
	}
	return v
}

// setsTheTime reports whether a node that has had no vote yet has waited long enough for one. Peers behind NAT, which it cannot ask, need time to call.
func (n *Node) setsTheTime() bool {
	searched := n.sampler.Joined() && (n.sampler.Count() == 0 || n.sampler.Thorough())
	return searched && (n.size() <= 1 || n.env.Now-n.env.Born > n.env.Schedule.Part(2))
}

func (n *Node) steerClock() { n.env.Clock.Steer(n.clockView()) }

// keepTime steers the clock, and begins the slot that it then shows.
func (n *Node) keepTime() {
	was, view := n.env.Mesh(), n.clockView()
	n.env.Clock.Steer(view)
	n.presence.Steered()
	now, length := n.env.Mesh(), n.env.Schedule.SlotLength()
	if time.Duration(now-was).Abs() > n.env.Schedule.Part(300) {
		n.presence.Drifted()
	}
	switch {
	case now < n.overlay.slotEnd.Add(-2*length) || now > n.overlay.slotEnd.Add(length):
		n.restart() // it has only now learned the time
	case now >= n.overlay.slotEnd:
		n.presence.Advance(n.presence.Slot() + 1)
		n.beginSlot()
	}
	if slot := n.presence.Slot(); n.env.Clock.Slewing && n.steering.slewed != slot && !n.env.Congested() {
		n.steering.slewed = slot
		n.renewVotes()
	}
	n.weighVotes(view)
}

// takeVote takes the clocks in a Welcome that came after a round trip.
func (n *Node) takeVote(from wire.Peer, m *wire.Welcome, trip time.Duration) {
	e := &n.env
	offset := meshtime.Time(m.Mesh * int64(time.Millisecond)).Add(trip/2 - e.Now)
	was := e.Mesh()
	n.noteRun(offset, m.Backing.Run)
	if m.Backing.Routers > 0 { // a greeting says nothing of it
		n.stopwatch.Hear(from, m.Backing.Stopwatch, e.Now, trip)
	}
	e.Clock.Add(meshtime.Sample{
		Peer: from, Nonce: m.Nonce, At: e.Now, Mesh: offset, Wall: offset.Add(time.Duration(m.WallAhead) * time.Millisecond),
		Error: max(trip-e.Schedule.Part(300), 0) / 2, Synced: m.Synced, HasWall: m.HasWall, Outvoted: m.Outvoted, Backing: m.Backing,
	})
	if time.Duration(e.Mesh()-was).Abs() > e.Schedule.Part(120)+trip/2 {
		n.restart() // its own clock has misdated its start
	}
	// A prompt reply with another time shows that it is the clock, and no queue, that makes the beats look late.
	if e.Congested() && trip <= e.CalmHop() && time.Duration(offset-e.Clock.At(0)).Abs() > e.CalmHop() && n.steering.misjudged != n.presence.Slot() {
		n.steering.misjudged, n.steering.checks, n.steering.checkAt = n.presence.Slot(), 0, e.Now
		n.presence.NoQueue()
		n.checkClock()
	}
	if n.size() > 0 {
		// The count may be from before a crash, and votes that nobody renews drift with this node's own clock.
		e.Clock.Keep(max(n.clockView().Peers, n.presence.Count(), 1))
	}
	n.keepTime()
}

// onPoll does what a probe calls for beside its Welcome.
func (n *Node) onPoll(from wire.Peer, why wire.Poll) {
	if why == wire.PollLeapt {
		n.dispute.followedAt = n.env.Now
	}
	// A plain vote is not asked back, or two routers on different times would never stop.
	if why == wire.PollLeapt || from.ID == n.overlay.greeted && why != wire.PollVote {
		n.overlay.greeted = 0
		n.poll(from, strayPolls)
	}
	if why == wire.PollDispute && n.env.Now >= n.dispute.helpAt && !n.env.Congested() {
		n.canvass(wire.PollVote)
	}
}

// fillVotes asks a link for a vote that the clock lacks. One that strangers cannot reach is no contact, so no other probe would.
func (n *Node) fillVotes(link wire.Peer) {
	if !n.env.Congested() && n.env.Clock.Wants(link.ID) {
		n.poll(link, 1)
	}
}

// poll asks a caller for its vote, unless so many have been asked in this slot.
func (n *Node) poll(caller wire.Peer, most uint8) {
	s := &n.steering
	if slot := n.presence.Slot(); s.polled != slot {
		s.polled, s.polls = slot, 0
	}
	if s.polls < most {
		s.polls++
		n.sampler.Poll(caller.Addr, wire.PollVote)
	}
}

// checkClock takes fresh votes, ever less often while they show that the beats were only held up.
func (n *Node) checkClock() {
	e, o := &n.env, &n.steering
	offset := e.Clock.At(0)
	if time.Duration(offset-o.checkedOffset).Abs() > e.Schedule.Part(400) {
		o.checks, o.checkAt = 0, e.Now
	}
	if e.Now < o.checkAt || e.Tardy() {
		return
	}
	if e.Now > o.checkAt+e.Schedule.Part(1) {
		o.checks = 0
	}
	o.checkedOffset, o.checkAt, o.checks = offset, e.Now+e.Schedule.SlotLength()<<o.checks/2, min(o.checks+1, 4)
	if !e.Congested() || o.checks == 1 {
		e.Clock.Forget(e.Now - e.Schedule.SlotLength()/2)
	}
	n.renewVotes()
}

func (n *Node) renewVotes() {
	n.sampler.ProbeRandom(clockProbes, false)
	for range clockProbes {
		n.sampler.Probe(n.presence.RandomLink(), 0)
	}
}
