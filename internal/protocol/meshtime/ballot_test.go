package meshtime

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestWhichTimeTheVotesFavour(t *testing.T) {
	type bloc struct {
		peers      int
		mesh, wall Time
		heard      uint8 // routers and clocks that each has heard of on its time
	}
	for _, c := range []struct {
		name    string
		routers int
		blocs   []bloc // the node has the first one's mesh time, and a right clock
		after   time.Duration
		want    Rival
	}{
		{"five wrong clocks of eight are no proof", 40, []bloc{{3, right, right, 0}, {5, right, right + hour, 0}}, 0, Rival{Lead: time.Hour}},
		{"a wide sample is", 40, []bloc{{8, right, right, 0}, {24, right, right + hour, 0}}, 0, Rival{Lead: time.Hour, Sure: true}},
		{"two wrong hubs know of twelve right clocks", 14, []bloc{{2, right, right - hour, 12}}, 0, Rival{}},
		{"their word runs out", 14, []bloc{{2, right, right - hour, 12}}, 31 * time.Second, Rival{Lead: -time.Hour}},
		{"the earlier time is better backed", 12, []bloc{{1, right + hour, 0, 0}, {1, right, 0, 9}}, 0, Rival{Lead: -time.Hour, Kept: true, Sure: true}},
		{"a side that is all wrong comes back", 1000, []bloc{{25, right, right, 0}, {2, right + hour, right + hour, 33}}, 0, Rival{}},
		{"two clocks are set in a mesh of 1970", 12, []bloc{{10, unset, 0, 0}, {1, unset, right, 0}}, 0, Rival{Lead: time.Duration(right - unset), Sure: true}},
	} {
		var clock Clock
		peer := 0
		for _, b := range c.blocs {
			for range b.peers {
				s := sample(peer, b.mesh, b.wall)
				s.Backing, peer = wire.Backing{Routers: b.heard, Clocks: b.heard, Life: backingLife}, peer+1
				clock.Add(s)
			}
		}
		got, found := clock.Rival(View{Now: c.after, Schedule: minute, Wall: right, HasWall: true, Routers: c.routers})
		if found != (c.want != Rival{}) || found && got != c.want {
			t.Errorf("%s: they favour %+v (%v), want %+v", c.name, got, found, c.want)
		}
	}
}

func TestAnEchoDoesNotKeepABackingAlive(t *testing.T) {
	var clock Clock
	s := sample(0, right, 0)
	s.Backing = wire.Backing{Routers: 9, Clocks: 9, Life: backingLife}
	for range backingLife {
		clock.Add(s)
		s.Backing = clock.Backing(View{Schedule: minute})
	}
	if s.Backing.Clocks != 0 {
		t.Errorf("%+v is still going round", s.Backing)
	}
}

func TestSlightlyWrongClocksTakeANodeOnlyAMarginFromItsPeers(t *testing.T) {
	var clock Clock
	for peer := range voters {
		clock.Add(sample(peer, right, right.Add(3*time.Second)))
		steer(&clock, right, true, voters, 0)
	}
	if lead := time.Duration(clock.At(0) - right); lead != minute.Part(120) || !clock.Slewing {
		t.Errorf("it is %v ahead of its peers", lead)
	}
}

func TestAClockThatWasJustSetIsNotOutvotedByOldVotes(t *testing.T) {
	var clock Clock
	for peer := range voters {
		clock.Add(sample(peer, right-hour, right-hour))
		steer(&clock, right-hour, true, voters, 0)
	}
	steer(&clock, right, true, voters, time.Second)
	steer(&clock, right, true, voters, 20*time.Second) // it has lost its line, so no vote is renewed
	if steer(&clock, right, true, 0, 2*time.Minute); clock.At(0) != right {
		t.Errorf("alone with a right clock, mesh time is %v out", time.Duration(clock.At(0)-right))
	}
}

func TestOutvotedClocksOfPeersNeedAThirdOrAnotherClock(t *testing.T) {
	for _, c := range []struct {
		outvoted, others int
		leaps            bool
	}{{1, 0, false}, {2, 0, false}, {3, 0, true}, {quorum, 0, true}, {1, 1, true}, {3, 1, true}} {
		var clock Clock
		for peer := range c.outvoted + c.others {
			s := sample(peer, right, right+hour)
			s.Outvoted = peer < c.outvoted
			clock.Add(s)
		}
		if _, found := clock.Rival(View{Schedule: minute}); found != c.leaps {
			t.Errorf("with %d outvoted clocks and %d others an hour ahead, a leap is due: %v", c.outvoted, c.others, found)
		}
	}
}

func TestRightClocksPrevailOnceThoseThatOutvotedThemAreGone(t *testing.T) {
	for _, c := range []struct {
		left, whole int
		leaps       bool
	}{{3, 0, true}, {5, 0, true}, {2, 2, true}, {1, 1, true}, {2, 0, false}, {1, 0, false}, {2, 8, false}} {
		clock := Clock{Synced: true, offset: right - hour, outvoted: right}
		view := View{Schedule: minute, Wall: right, HasWall: true, Whole: c.whole}
		for peer := range c.left - 1 {
			s := sample(peer, right-hour, right)
			s.Outvoted = true
			clock.Add(s)
		}
		clock.Steer(view)
		if _, found := clock.Rival(view); found != c.leaps {
			t.Errorf("with %d right clocks left and a whole mesh of %d, a leap is due: %v", c.left, c.whole, found)
		}
	}
}
