package protocol

import (
	"testing"
	"time"
)

// group is some nodes with the same standing.
type group struct {
	nodes    int
	standing standing
	fresh    bool // they hold no stake yet
}

func settled(e EpochID, groups ...group) standing {
	var total census
	for _, g := range groups {
		tenure := tenureHeld
		if g.fresh {
			tenure = tenureNone
		}
		for range g.nodes {
			total.add(g.standing.census(tenure))
		}
	}
	return total.settle(e, schedule(time.Minute))
}

func whole(nodes int) standing { return settled(1, group{nodes: nodes, fresh: true}) }

func TestWhichLossesAreLabelled(t *testing.T) {
	for _, tc := range []struct {
		before, left, joiners int
		partition             bool
	}{
		{1000, 991, 0, false}, {1000, 981, 0, false}, {1000, 980, 0, true}, {1000, 980, 500, true},
		{50, 48, 0, false}, {50, 47, 0, true}, {3, 2, 0, false}, {3, 1, 0, true}, {2, 1, 0, true},
		{1000, 0, 10, true}, {1, 0, 200, false},
	} {
		s := whole(tc.before)
		got := settled(2, group{tc.left, s, false}, group{tc.joiners, s, true})
		if got.partition() != tc.partition {
			t.Errorf("%+v: share %v", tc, got.Share)
		}
	}
}

func TestLossAcrossTwoPassesIsSeenWhole(t *testing.T) {
	first := settled(2, group{nodes: 988, standing: whole(1000)})
	second := settled(3, group{nodes: 976, standing: first})
	if first.partition() || !second.partition() {
		t.Errorf("shares %v then %v, want the label on the second only", first.Share, second.Share)
	}
}

func TestHealClearsTheLabelAfterGrowthOnEachSide(t *testing.T) {
	s := whole(1000)
	major, minor := settled(2, group{700, s, false}), settled(2, group{300, s, false})
	minor = settled(3, group{300, minor, false}, group{900, minor, true})
	if !major.partition() || !minor.partition() {
		t.Fatalf("shares %v and %v, want both labelled", major.Share, minor.Share)
	}
	if healed := settled(4, group{700, major, false}, group{1200, minor, false}); healed.partition() {
		t.Errorf("share %v after the heal", healed.Share)
	}
}

func TestTimeClearsOnlyAMajority(t *testing.T) {
	const day = EpochID(2 * 24 * 60)
	s := whole(1000)
	major, minor := settled(2, group{700, s, false}), settled(2, group{300, s, false})
	if got := settled(1+day, group{700, major, false}); !got.partition() {
		t.Error("the majority's label ended within a day")
	}
	if got := settled(2+day, group{700, major, false}); got.partition() {
		t.Error("the majority's label outlived a day")
	}
	if got := settled(1000*day, group{300, minor, false}); !got.partition() {
		t.Error("time made a minority whole")
	}
}

func TestRestartsDoNotGrowAMinority(t *testing.T) {
	s := settled(2, group{30, whole(100), false})
	for e := EpochID(3); e < 1000; e += 3 {
		down := settled(e, group{29, s, false})
		down = settled(e+1, group{29, down, false})
		restarted := &Node{membership: membership{standing: s, tenure: tenureBack}}
		restarted.adoptStanding(down, false)
		k := restarted.standing.census(restarted.tenure)
		for range 29 {
			k.add(down.census(tenureHeld))
		}
		s = k.settle(e+2, schedule(time.Minute))
	}
	if s.Share > 0.31 {
		t.Errorf("share grew from 0.3 to %v", s.Share)
	}
}

func TestHealAddsUpUnderASliversStanding(t *testing.T) {
	s := whole(1000)
	major, sliver := settled(2, group{980, s, false}), settled(9, group{20, s, false})
	sliver.writtenOff = 2
	k := major.census(tenureBack)
	for i := range 999 {
		if i < 20 {
			k.add(sliver.census(tenureHeld))
		} else {
			k.add(major.census(tenureHeld))
		}
	}
	if healed := k.settle(10, schedule(time.Minute)); healed.partition() {
		t.Errorf("share %v after the heal", healed.Share)
	}
}

func TestALostJoinerIsOwedAStakeOnlyIfItsPassHadAResult(t *testing.T) {
	peer := origin{id: 7, addr: addressOf(testAddr(7))}
	for placed, owed := range map[passTag]bool{4: false, 5: true} {
		n, _ := newTestNode(t, 100)
		n.standing = whole(1000)
		n.addLink(peer).placed = placed
		n.loseLink(peer.id)
		result := settled(5, group{1000, n.standing, false}, group{1000, n.standing, true})
		n.adoptStanding(result, true)
		if got := n.reminder(peer.addr).stake; owed && float32(got) != float32(result.Stake) || !owed && got != 0 {
			t.Errorf("a joiner that had a place in pass %d is reminded of %v", placed, got)
		}
	}
}

// Those who return in a pass can hide as many that leave, so one that saw the share's last fall may be missing too.
func TestARouterBringsBackTheStakeThatItTookAway(t *testing.T) {
	before := whole(1000)
	cut := settled(2, group{900, before, false})
	grown := settled(3, group{900, cut, false}, group{900, cut, true})
	for _, disk := range []Standing{before.Standing, cut.Standing} {
		n := &Node{}
		n.standing.Standing, n.tenure = disk, tenureBack
		n.adoptStanding(grown, false)
		if n.adoptStanding(grown, false); n.standing.Stake != disk.Stake {
			t.Errorf("from %+v it brings %v", disk, n.standing.Stake)
		}
	}
}

func TestSleepersWhoMissedTheirWriteOffRepayIt(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(1300)
	w.expect("while 1.6% sleep", 1, false, s[21:])
	for range 4 {
		w.expect("when they are back", 1, false, s)
		for range 4 {
			w.replace(s)
		}
	}
}

func TestAnOutageOnBothSidesOfACutOutlastsTheHeal(t *testing.T) {
	s := whole(1000)
	major, minor := settled(2, group{700, s, false}), settled(2, group{300, s, false})
	for e := EpochID(3); e < 8; e++ {
		major, minor = settled(e, group{688, major, false}), settled(e, group{290, minor, false})
	}
	if healed := settled(8, group{688, major, false}, group{290, minor, false}); !healed.partition() {
		t.Error("a mesh that lost 22 of 1,000 at once is whole")
	}
}

func TestASliverThatWasWrittenOffDoesNotEndALaterLabel(t *testing.T) {
	s := whole(1000)
	sliver, rest := settled(2, group{2, s, false}), settled(2, group{998, s, false})
	for e := EpochID(3); e < 6; e++ {
		rest = settled(e, group{998, rest, false})
	}
	rest = settled(6, group{977, rest, false})
	if got := settled(7, group{977, rest, false}, group{2, sliver, false}); !got.partition() {
		t.Error("a mesh that lacks 21 of 1,000 is whole")
	}
}

func TestARestartedRouterRemindsOnlyThoseFromBeforeTheCut(t *testing.T) {
	member, joiner := addressOf(testAddr(7)), addressOf(testAddr(8))
	n, h := newTestNode(t, 100)
	n.standing, n.tenure = whole(1000), tenureHeld
	n.contacts = contacts{{addr: member, held: longHeld, counted: true}}
	n.adoptStanding(settled(2, group{900, n.standing, false}), true)
	n.contacts = append(n.contacts, contact{addr: joiner, held: longHeld, counted: true})
	n = bootTestNode(t, 101, h, n.Saved())
	if got := n.reminder(member); float32(got.stake) != float32(whole(1000).Stake) || got.missed != 2 {
		t.Errorf("a member is reminded of %+v", got)
	}
	if got := n.reminder(joiner); got.stake != 0 {
		t.Errorf("one that joined during the cut is reminded of %+v", got)
	}
}

func TestTheResultOfAStakelessSideCostsABystanderNothing(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(3)
	n, lone := w.reboot(s[0], s[0].Saved()), settled(w.epoch+1, group{1, whole(3), true})
	n.outcomes = []*outcome{{epoch: w.epoch + 1, message: &resultMessage{present: 1, standing: lone}}}
	if n.serve(n.outcomes[0]); n.standing.Stake != s[0].standing.Stake || n.listing.roster == nil {
		t.Errorf("it is left with a stake of %v and the roster %v", n.standing.Stake, n.listing.roster)
	}
}

func TestThoseWhoWereWrittenOffHideNoCutWhenTheyReturn(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(1000)
	w.expect("while a few are away", 4, false, s[5:])
	w.expect("when they return as 2% are cut off", 4, true, s[:979])
}
