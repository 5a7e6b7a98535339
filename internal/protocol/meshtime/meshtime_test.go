package meshtime

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	right  = Time(1_800_000_000 * time.Second)
	hour   = Time(time.Hour)
	minute = Schedule(time.Minute)
)

func sample(peer int, mesh, wall Time) Sample {
	return Sample{Peer: wire.Peer{ID: wire.NodeID(peer + 1), Addr: wire.Address{Port: uint16(peer + 1)}}, Mesh: mesh, Wall: wall, Synced: true, HasWall: wall != 0}
}

// steer does as a node whose peers would vote the same if they were asked again.
func steer(c *Clock, wall Time, hasWall bool, peers int, now time.Duration) {
	v := View{Now: now, Schedule: minute, Wall: wall, HasWall: hasWall, Peers: peers, Routers: peers + 1}
	c.Steer(v)
	if rival, found := c.Rival(v); found && (rival.Sure || c.Votes() >= peers) {
		c.Leap(rival, now)
		c.Steer(v)
	}
}

func TestSteer(t *testing.T) {
	many := func(count int, mesh, wall Time) [][2]Time { return slices.Repeat([][2]Time{{mesh, wall}}, count) }
	for _, c := range []struct {
		name  string
		own   Time      // the wall clock, or 0 if it is unset
		peers [][2]Time // mesh time and wall clock
		want  Time
	}{
		{"alone", right, nil, right},
		{"alone with no clock", 0, nil, unset},
		{"no clock of its own", 0, many(8, right, right), right},
		{"its own clock is wrong", right + hour, many(2, right, right), right},
		{"three bad peers of eight", right, slices.Concat(many(3, right+hour, right+hour), many(5, right, right)), right},
		{"the mesh has left wall time", right, many(8, right-hour, right), right},
		{"one wall clock among none", right + hour, many(8, right, 0), right},
	} {
		var clock Clock
		steer(&clock, c.own, c.own != 0, 0, 0)
		for i, p := range c.peers {
			clock.Add(sample(i, p[0], p[1]))
			steer(&clock, c.own, c.own != 0, 0, 0)
		}
		if got := clock.At(0); got != c.want {
			t.Errorf("%s: mesh time is %v out", c.name, time.Duration(got-c.want))
		}
	}
}

func TestARouterHasOneVote(t *testing.T) {
	var clock Clock
	clock.Add(sample(0, right, right))
	clock.Add(sample(1, right, right))
	for restarts := range 20 {
		s := sample(2, right+hour, right+hour)
		s.Peer.ID += wire.NodeID(restarts)
		clock.Add(s)
	}
	if steer(&clock, right, true, 0, 0); clock.Votes() != 3 || clock.At(0) != right {
		t.Errorf("%d votes put mesh time %v out", clock.Votes(), time.Duration(clock.At(0)-right))
	}
}

func TestSlowRepliesDoNotMoveTheClock(t *testing.T) {
	var clock Clock
	clock.Add(sample(0, right, right))
	for peer := range voters {
		s := sample(peer, right.Add(-4*time.Second), right.Add(-4*time.Second))
		s.Error = 5 * time.Second
		clock.Add(s)
	}
	if steer(&clock, right, true, 0, 0); clock.Instant(right) != 0 {
		t.Errorf("mesh time is %v behind", clock.Instant(right))
	}
}

func TestSlotsTileEpochsOfAnyLength(t *testing.T) {
	for _, s := range []Schedule{Schedule(time.Minute), Schedule(7 * time.Second), Schedule(time.Second + time.Millisecond)} {
		e := s.Ended(right)
		for slot := e.LastSlot() - 2*SlotsPerPass; slot <= e.LastSlot(); slot++ {
			if s.SlotAt(s.SlotStart(slot)) != slot || s.SlotAt(s.SlotStart(slot+1)-1) != slot {
				t.Errorf("E = %v: slot %d does not run from its start to the next one's", time.Duration(s), slot)
			}
		}
		if s.SlotStart(e.LastSlot()+1) != s.End(e) || e.LastSlot().Coming() != e {
			t.Errorf("E = %v: the last slot does not end with its epoch", time.Duration(s))
		}
	}
}

func TestARouterOnASlowLineAllowsForBeingBehind(t *testing.T) {
	const slow = 4 * time.Second
	var prompt, late Clock
	for peer := range voters {
		prompt.Add(sample(peer, right, 0))
		s := sample(peer, right.Add(-slow), 0) // each reply took all of the round trip
		s.Error = slow
		late.Add(s)
	}
	steer(&prompt, 0, false, 0, 0)
	steer(&late, 0, false, 0, 0)
	if late.At(0) >= right || late.Latest(0) != right || prompt.Latest(0) != right {
		t.Errorf("the slow router is %v out, and %v at the latest; the prompt one %v", late.At(0)-right, late.Latest(0)-right, prompt.Latest(0)-right)
	}
}

func TestSlowRepliesNeitherOutvotePromptOnesNorLeaveAWrongWallClockInCharge(t *testing.T) {
	const drift = 2 * time.Second
	for prompt, want := range map[int]Time{0: right.Add(drift), 3: right} {
		var clock Clock
		clock.Add(sample(0, right.Add(drift), 0))
		for peer := range voters {
			s := sample(peer, right, right)
			if peer >= prompt {
				s.Error = 2 * drift
			}
			clock.Add(s)
		}
		if steer(&clock, right+hour, true, 0, 0); clock.At(0) != want {
			t.Errorf("with %d prompt votes, mesh time is %v out", prompt, time.Duration(clock.At(0)-want))
		}
	}
}

func TestAnOutvotedClockDoesNotRuleUntilItIsSet(t *testing.T) {
	var clock Clock
	for peer := range voters {
		clock.Add(sample(peer, right, right))
		steer(&clock, right+hour, true, voters, 0)
	}
	clock.Keep(0)
	clock.Recount(1)
	if steer(&clock, right+hour, true, 0, 0); clock.At(0) != right {
		t.Errorf("alone, mesh time is %v out", time.Duration(clock.At(0)-right))
	}
	if steer(&clock, right-hour, true, 0, 0); clock.At(0) != right-hour {
		t.Errorf("mesh time is %v from the clock that was set", time.Duration(clock.At(0)-right+hour))
	}
}

func TestSlowVotesDoNotUndoAPromptOne(t *testing.T) {
	for _, c := range []struct{ first, least, most time.Duration }{{0, 0, time.Second / 10}, {time.Second, time.Second, time.Second}} {
		var clock Clock
		for peer := range voters + 1 {
			s := sample(peer, right, right)
			if s.Error = time.Second; peer == 0 {
				s.Error = c.first
			}
			clock.Add(s)
			steer(&clock, right, true, voters, time.Duration(peer+1)*time.Second)
		}
		if lag := time.Duration(clock.Latest(0) - right); lag < c.least || lag > c.most {
			t.Errorf("after a first vote within %v, the clock may lag by %v", c.first, lag)
		}
	}
}

func TestOneVoteRulesOnlyWhereFewCanVote(t *testing.T) {
	for peers, want := range map[int]Time{1: right + hour, voters: right} {
		var clock Clock
		clock.Add(sample(0, right, 0))
		clock.Keep(0)
		clock.Recount(1)
		clock.Add(sample(1, right+hour, 0))
		if steer(&clock, 0, false, peers, 0); clock.At(0) != want {
			t.Errorf("among %d peers, mesh time is %v out", peers, time.Duration(clock.At(0)-want))
		}
	}
}

func TestTheMiddleOfThreeClocksThatAllDifferDoesNotRule(t *testing.T) {
	var clock Clock
	clock.Add(sample(0, right, right))
	clock.Add(sample(1, right, right+hour))
	if steer(&clock, right+3*hour, true, 2, 0); clock.At(0) != right {
		t.Errorf("mesh time is %v out", time.Duration(clock.At(0)-right))
	}
}

func TestARouterFollowsItsOnlyPeerBackToItsOwnWallClock(t *testing.T) {
	var clock Clock
	for _, mesh := range []Time{right + hour, right} { // the peer's own clock is outvoted in between
		s := sample(0, mesh, right+hour)
		s.Backing = wire.Backing{Routers: 2, Clocks: 2, Life: backingLife}
		clock.Add(s)
		if steer(&clock, right, true, 1, 0); clock.At(0) != mesh {
			t.Errorf("mesh time is %v from the peer's", time.Duration(clock.At(0)-mesh))
		}
	}
}

func TestRoutersThatReturnFrom1970DragNobodyThere(t *testing.T) {
	var clock Clock
	for peer := range 2 * voters {
		if peer < voters {
			clock.Add(sample(peer, right, right))
		} else {
			clock.Add(sample(peer, unset, 0))
		}
		if steer(&clock, right, true, voters, 0); clock.At(0) != right {
			t.Fatalf("after %d votes, mesh time is %v out", peer+1, time.Duration(clock.At(0)-right))
		}
	}
}
