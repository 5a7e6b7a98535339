package protocol

import (
	"slices"
	"testing"
	"time"
)

// Two halves, both labelled for ever. trim drops the oldest "gone" lines, the only ones the far side needs.
func TestHealAfterTheRosterHasFilled(t *testing.T) {
	w := newTown(t, 1, longEpoch)
	sides := w.found(600).split(300)
	w.churn(3*day, 0.06, w.always(true, true), sides...)
	w.heal(sides...)
}

// A majority of 400 of 600, within its 24 hours.
func TestHealOfALargeMajorityWithinADay(t *testing.T) {
	w := newTown(t, 1, longEpoch)
	sides := w.found(600).split(30)
	w.churn(23*time.Hour, 0.06, w.always(true, true), sides...)
	w.heal(sides...)
}

// One disk from an earlier life of the roster brings back everyone who has left since.
func TestDiskFromBeforeTheRosterWasReborn(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(smallMesh)
	old := s[len(s)-1].Saved()
	s = append(w.joiners(20), s...)
	w.expect("grown", 2*staleRoster, false, s)
	for range 20 {
		s = slices.Delete(s, 20, 21)
		w.expect("churn", 1, false, s)
	}
	w.expect("small again", 4, false, s)
	s[len(s)-1] = w.reboot(s[len(s)-1], old)
	w.expect("after one restart", 100, false, s)
}

// The daemon does not write its state when only its own address changes.
func TestTwoMovesOnOneDisk(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(50)
	disks := []Saved{s[0].Saved(), s[1].Saved(), s[2].Saved()}
	for range 2 {
		for i, disk := range disks {
			s[i] = w.boot(w.newAddress(), disk)
		}
		w.heal(s)
	}
}

func TestDiskFromBeforeTimeWentBack(t *testing.T) {
	w := newTown(t, 1, longEpoch)
	s := w.found(40)
	old := s[0].Saved()
	w.epoch -= EpochID(w.passesIn(day))
	w.churn(4*time.Hour, 0.06, w.always(false), s)
	s[0] = w.reboot(s[0], old)
	w.heal(s)
}

// The founder's first disk lists only itself. One pass alone makes it "whole now", which erases the missing.
func TestFoundersOldDiskMeetsAMinority(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(1)
	old := s[0].Saved()
	s = append(s, w.joiners(39)...)
	w.expect("grown", 4, false, s)
	s = s[:10]
	w.expect("cut", 4, true, s)
	s[0] = w.reboot(s[0], old)
	w.pass(s[:1], s[1:])
	w.expect("a minority still", 4, true, s)
}

func TestWipedFounderMeetsAMinorityOfALargeMesh(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(1000)[:100]
	w.expect("cut", 4, true, s)
	s[0] = w.reboot(s[0], Saved{Founder: true})
	w.pass(s[:1], s[1:])
	w.expect("a minority still", 4, true, s)
}

func TestOutageThatCrossesTheRostersLimit(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(smallMesh + 5)
	w.pass(s[8:])
	w.pass(s[12:])
	w.expect("19 of 645 lost in three passes", 4, true, s[19:])
}

func TestOutageOnAMeshThatHasJustBecomeSmall(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(smallMesh + 1)
	w.pass(s[1:])
	w.pass(s[9:])
	w.pass(s[13:])
	w.expect("12 more", 4, true, s[14:])
}

// A side that has had no roster for a while (one node of an earlier release, or all disks without one) cannot say who left it.
func TestHealWithASideThatLostItsRoster(t *testing.T) {
	w := newTown(t, 1, longEpoch)
	sides := w.found(60).split(25)
	w.expect("cut", 2, true, sides...)
	for _, n := range sides[1] {
		n.listing.roster = nil
	}
	w.churn(5*time.Hour, 0.06, w.always(true, true), sides...)
	w.heal(sides...)
}

func TestResultThatNamesNoRoster(t *testing.T) {
	n, _ := newTestNode(t, 100)
	n.adoptRoster(&outcome{message: &resultMessage{listed: listed{digest: noRoster}}})
}

// Minority of a side that shrank while others were missing.
func TestMinorityOfAShrunkMajority(t *testing.T) {
	w := newTown(t, 1, longEpoch)
	sides := w.found(100).split(30)
	s := sides[0]
	for len(s) > 30 {
		s = s[1:]
		w.expect("cut", 8, true, s, sides[1])
	}
	w.churn(2*day, 0, w.always(true), s[:19], s[19:], sides[1])
}

// While a side is labelled, each new loss renews every absent member, so none is written off.
func TestAbsentPileUpDuringACut(t *testing.T) {
	w := newTown(t, 1, longEpoch)
	sides := w.found(60).split(3)
	w.churn(5*time.Hour, 0.06, w.always(true, true), sides...)
	s := w.heal(sides...)
	w.churn(5*time.Hour, 0.06, w.always(false), s)
}

// The same pile keeps a true label on for as long as the churn goes on.
func TestChurnAfterAHeal(t *testing.T) {
	w := newTown(t, 1, longEpoch)
	sides := w.found(60).split(3)
	w.churn(5*time.Hour, 0.06, w.always(true, true), sides...)
	s := slices.Concat(sides...)
	w.churn(2*day, 0.06, func([]bool) {}, s)
	w.expect("two days after the heal", 1, false, s)
}

func TestLabelAtTheThresholdSurvivesGrowth(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	w.expect("12 of 600 lost, 400 joined", 6, true, append(w.found(600)[12:], w.joiners(400)...))
}

// Behind a NAT that maps each peer to its own port, every welcome renames the node.
func TestRouterThatEveryPeerSeesDifferently(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(50)
	for range 10 {
		for range 4 {
			s[0].rename(w.newAddress())
		}
		w.expect("nobody has left", 1, false, s)
	}
}

func TestTinyRosterAllocatesLittle(t *testing.T) {
	c := &codec{buf: []byte{0xff, 0x7f}, reading: true}
	var members []member
	if codeList(c, &members, maxRoster, func(m *member) { m.code(c, 0) }); cap(members) > 2 {
		t.Errorf("two bytes made room for %d members", cap(members))
	}
}

// The copy's disk is never written, as when the day's flash writes are used up.
func TestACopyThatMovesLeavesNoOneMissing(t *testing.T) {
	for original := range 2 {
		w := newTown(t, 1, usualEpoch)
		s := w.found(9)
		disk, copied := s[original].Saved(), 1-original
		s[copied] = w.reboot(s[copied], disk)
		w.expect("copied", 4, false, s)
		s[copied] = w.boot(w.newAddress(), disk)
		w.expect("moved", 4, false, s)
		w.expect("two more away", 4, false, s[:7])
	}
}

func TestJoinersFromOneImageDoNotHideACut(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(40)
	image := s[0].Saved()
	for i := range s {
		s[i] = w.reboot(s[i], image)
	}
	w.expect("flashed", 4, false, s)
	s = s[:30]
	for range 20 {
		s = append(s, w.boot(w.newAddress(), image))
		w.expect("cut", 3, true, s)
	}
}
