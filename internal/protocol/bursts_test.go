package protocol

import (
	"slices"
	"testing"
	"time"
)

// answerLabelled reports whether the next answer of a side is labelled, if some of its members were cut off in that epoch.
func (w *town) answerLabelled(s side, cutOff int) bool {
	w.epoch++
	k := w.fold(w.begin(s))
	k.severed = cutOff > 0
	f := k.judge(w.epoch, schedule(w.length))
	return f.standing.partition() || f.lacking(uint64(len(s)-cutOff))
}

func TestSmallCutsAddUpOnlyBesideAFault(t *testing.T) {
	for _, tc := range []struct {
		name                  string
		earlier, lost, cutOff int
		labelled              bool
	}{
		{"two at once after one", 1, 2, 0, true},
		{"one lost and one back after one", 1, 1, 1, true},
		{"one back after two", 2, 0, 1, true},
		{"two at once", 0, 2, 0, false},
		{"one back after one", 1, 0, 1, false},
		{"three that are churn", 2, 1, 0, false},
	} {
		w := newTown(t, 1, usualEpoch)
		s := w.found(140)
		for range tc.earlier {
			s = s[1:]
			w.expect(tc.name, lossPasses+1, false, s)
		}
		if got := w.answerLabelled(s[tc.lost:], tc.cutOff); got != tc.labelled {
			t.Errorf("%s: labelled is %v", tc.name, got)
		}
	}
}

func TestLossesAddUpForAWhileIfSeveralWentAtOnce(t *testing.T) {
	for _, tc := range []struct{ size, earlier, lost int }{{31, 1, 2}, {104, 1, 2}, {140, 2, 1}, {389, 3, 7}, {41, 2, 1}} {
		w := newTown(t, 1, usualEpoch)
		s := w.found(tc.size)[tc.earlier:]
		w.expect("a few cut off", 5, false, s)
		w.expect("and a few more", maxAbsentPasses-5, true, s[tc.lost:])
		w.churn(time.Hour, 0.06, func([]bool) {}, s[tc.lost:])
		w.expect("an hour later", 1, false, s[tc.lost:])
	}
}

func TestChurnThatAHealLeavesOverIsDatedByItsLastLinks(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(140)
	dead, sliver, rest := s[:3], s[3:4], s[4:]
	for i, n := range dead { // only the sliver's passes succeed, and it misses everyone at once
		rest[0].remember(lostPeer{origin: origin{n.id, n.listing.addr}, slot: slotID(w.epoch+1) * slotsPerPass})
		w.expect("cut off", 3+i, true, sliver)
	}
	w.heal(sliver, rest)
}

func TestAJoinerThatOnlyOneSideMetIsNotForgotten(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	sides := w.found(5).split(1)
	sides[1] = slices.Concat(sides[1], w.joiners(1))
	w.pass(sides...)
	w.pass(sides[0])
	if both := sides[0][0].listing.roster.merge(sides[1][0].listing.roster); !both.lists(sides[1][1].name()) {
		t.Errorf("the merged roster is %+v", both.members)
	}
}
