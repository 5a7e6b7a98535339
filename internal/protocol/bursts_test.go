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
		rest[0].flood.slot = slotID(w.epoch+1) * slotsPerPass
		rest[0].outlive(&link{origin: origin{n.id, n.listing.addr}}, false)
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

// Each loss lies between the first pass that it can have missed and the one that found it.
func TestLossesAreAnOutageIfTheirDatesAllowIt(t *testing.T) {
	type lost struct {
		count       int
		first, last EpochID
	}
	for name, tc := range map[string]struct {
		size     uint32
		state    attendance
		lost     []lost
		labelled bool
	}{
		"too few could have gone at once": {310, missing, []lost{{1, 1, 1}, {3, 3, 8}, {1, 5, 5}, {1, 7, 7}, {1, 8, 8}}, false},
		"no one epoch need have lost 1%":  {333, absent, []lost{{3, 3, 4}, {3, 5, 5}, {1, 12, 12}}, false},
		"one epoch did":                   {333, absent, []lost{{3, 4, 4}, {3, 5, 5}, {1, 12, 12}}, true},
		"an outage without dates":         {310, missing, []lost{{7, 1, 12}}, true},
		"an early one, half of it dated":  {310, missing, []lost{{3, 1, 1}, {4, 1, 12}}, true},
		"a late one, half of it dated":    {310, missing, []lost{{3, 12, 12}, {4, 1, 12}}, true},
	} {
		const base = 1000
		r := roster{epoch: base + 12}
		for _, l := range tc.lost {
			r.members = append(r.members, slices.Repeat([]member{{state: tc.state, of: tc.size, seen: base + l.first - 1, since: base + l.last}}, l.count)...)
		}
		if got := r.beyondChurn(); got != tc.labelled {
			t.Errorf("%s: labelled is %v", name, got)
		}
	}
}
