package protocol

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const (
	usualEpoch = 48 * time.Second
	// longEpoch makes days cheap. Churn of 6% an hour is then 0.5% an epoch.
	longEpoch = 5 * time.Minute
	day       = 24 * time.Hour
)

func TestWhichLossesOfNamesAreLabelled(t *testing.T) {
	for _, tc := range []struct {
		size, lost, joiners int
		labelled            bool
	}{
		{2, 1, 0, true}, {3, 1, 0, false}, {3, 2, 0, true}, {4, 2, 0, true}, {5, 2, 0, false},
		{50, 2, 0, false}, {50, 3, 0, true}, {50, 3, 200, true}, {150, 3, 0, true}, {151, 3, 0, false},
		{600, 11, 0, false}, {600, 12, 0, true}, {600, 12, 40, true}, {600, 13, 400, true},
		{smallMesh, 13, 0, true}, {smallMesh + 1, 13, 0, true}, {smallMesh + 1, 12, 0, false}, {100, 99, 0, true},
	} {
		t.Run(fmt.Sprint(tc), func(t *testing.T) {
			w := newTown(t, 1, usualEpoch)
			w.expect("after the loss", 6, tc.labelled, slices.Concat(w.found(tc.size)[tc.lost:], w.joiners(tc.joiners)))
		})
	}
}

func TestOutageOverThreePassesIsSeenWhole(t *testing.T) {
	for _, tc := range []struct {
		size  int
		steps []int
	}{{50, []int{1, 1, 1}}, {50, []int{2, 0, 1}}, {600, []int{4, 4, 4}}, {600, []int{11, 0, 1}}, {600, []int{1, 0, 11}}} {
		t.Run(fmt.Sprint(tc), func(t *testing.T) {
			w := newTown(t, 1, usualEpoch)
			s := w.found(tc.size)
			for i, lost := range tc.steps {
				s = s[lost:]
				w.expect("in the outage", 1, i == len(tc.steps)-1, s)
			}
			w.expect("after the outage", 2*maxAbsentPasses, true, s)
		})
	}
}

func TestSteadyChurnIsNotLabelled(t *testing.T) {
	for _, size := range []int{3, 10, 50, 150, 600} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			w := newTown(t, 1, longEpoch)
			w.churn(6*time.Hour, 0.06, w.always(false), w.found(size))
		})
	}
}

func TestHealAfterChurnOnBothSides(t *testing.T) {
	for _, tc := range []struct {
		size, cut int
		lasts     time.Duration
	}{
		{10, 3, 3 * day}, {10, 5, 3 * day}, {40, 1, 2 * day}, {40, 12, day - time.Hour}, {40, 12, day + time.Hour},
		{40, 20, 3 * day}, {200, 60, 12 * time.Hour},
	} {
		t.Run(fmt.Sprint(tc), func(t *testing.T) {
			w := newTown(t, 1, longEpoch)
			sides := w.found(tc.size).split(tc.cut)
			w.expect("at the cut", 1, true, sides[1])
			w.churn(tc.lasts, 0.06*min(1, float64(tc.cut-1)), w.always(true), sides[1], sides[0])
			w.heal(sides...)
		})
	}
}

func TestThreeWayCutHealsInAnyOrder(t *testing.T) {
	for last := range 3 {
		for _, sizes := range [][]int{{10, 10}, {20, 20}, {3, 25}} {
			t.Run(fmt.Sprint(last, sizes), func(t *testing.T) {
				w := newTown(t, 1, longEpoch)
				sides := w.found(60).split(sizes...)
				w.churn(5*time.Hour, 0.06, w.always(true, true, true), sides...)
				pair := slices.Concat(sides[(last+1)%3], sides[(last+2)%3])
				w.churn(5*time.Hour, 0.06, w.always(true, true), pair, sides[last])
				w.heal(pair, sides[last])
			})
		}
	}
}

func TestMajorityIsLabelledForADayAndMinorityForEver(t *testing.T) {
	w := newTown(t, 1, longEpoch)
	sides := w.found(21).split(10)
	w.churn(day, 0.06, w.always(true, true), sides...)
	w.churn(time.Hour, 0, w.always(false, true), sides...)
	minority := slices.Concat(sides[1], w.joiners(30))
	w.epoch += EpochID(w.passesIn(1000 * day))
	w.churn(2*day, 0.06, w.always(false, true), sides[0], minority)
	w.heal(sides[0], minority)
}

func TestAcceptedLossesStayAccepted(t *testing.T) {
	for _, lost := range []int{10, 30} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			w := newTown(t, 1, usualEpoch)
			sides := w.found(40).split(lost)
			s := sides[0]
			before := s[1].Saved()
			w.expect("in the cut", 3, true, sides...)
			during := s[2].Saved()
			s[0].forgive = true
			w.expect("once accepted", 3, false, s)
			s[1], s[2] = w.reboot(s[1], before), w.reboot(s[2], during)
			w.expect("with older disks", 3, false, s)
			w.expect("a new loss", 3, true, s[3:])
			w.expect("the far side", 1, true, sides[1])
			w.heal(sides...)
		})
	}
}

func TestDisksDoNotChangeTheLabel(t *testing.T) {
	for what, disk := range map[string]func(old, own, peers Saved) Saved{
		"own":        func(_, own, _ Saved) Saved { return own },
		"old":        func(old, _, _ Saved) Saved { return old },
		"cloned":     func(_, _, peers Saved) Saved { return peers },
		"wiped":      func(_, _, _ Saved) Saved { return Saved{} },
		"rosterless": func(_, own, _ Saved) Saved { own.Roster = nil; return own },
	} {
		t.Run(what, func(t *testing.T) {
			w := newTown(t, 1, longEpoch)
			s := w.found(40)
			old := s[0].Saved()
			rebootFive := func(s side, peer *Node) {
				for i, n := range s[:5] {
					s[i] = w.reboot(n, disk(old, n.Saved(), peer.Saved()))
				}
			}
			w.churn(8*time.Hour, 0.06, w.always(false), s)
			rebootFive(s, s[20])
			w.expect("whole", 4, false, s)
			sides := s.split(12)
			w.churn(8*time.Hour, 0.06, w.always(true, true), sides...)
			rebootFive(sides[0], sides[1][6])
			rebootFive(sides[1], sides[0][6])
			w.expect("cut", 4, true, sides...)
			rebootFive(sides[1], sides[1][6])
			w.heal(sides...)
		})
	}
}

func TestMinorityKeepsItsLabelWhenAllOfItRestarts(t *testing.T) {
	w := newTown(t, 1, longEpoch)
	s := w.found(40)
	var disks []Saved
	for _, n := range s[:8] {
		disks = append(disks, n.Saved())
	}
	w.epoch++
	sides := s.split(8)
	for range w.passesIn(8*time.Hour) / 8 {
		w.replace(sides[0])
		w.expect("before the cut", 16, false, slices.Concat(sides...))
	}
	for i, n := range sides[1] {
		sides[1][i] = w.reboot(n, disks[i])
	}
	w.churn(2*day, 0, w.always(true), sides[1], sides[0])
	w.heal(sides...)
}

// A daemon rations its writes. At worst its disk is from its first pass, or from the last change of label.
func TestStaleDisksDoNotChangeTheLabel(t *testing.T) {
	for seed := range uint64(5) {
		w := newTown(t, seed, longEpoch)
		disks := map[address]Saved{}
		live := func(d time.Duration, labelled bool, sides ...side) {
			t.Helper()
			check := w.always(slices.Repeat([]bool{labelled}, len(sides))...)
			w.churn(d, 0.03, func(got []bool) {
				check(got)
				for _, s := range sides {
					for _, n := range s {
						if disk, ok := disks[n.listing.addr]; !ok || (disk.Standing.Share < 1) != labelled {
							disks[n.listing.addr] = n.Saved()
						}
					}
					// Most often one router restarts, and now and then all do.
					for i, n := range s {
						if w.epoch%97 == 0 || w.rand.IntN(len(s)) == 0 {
							s[i] = w.reboot(n, disks[n.listing.addr])
						}
					}
				}
			}, sides...)
		}
		s := w.found(40)
		live(12*time.Hour, false, s)
		sides := s.split(12)
		live(12*time.Hour, true, sides...)
		live(12*time.Hour, false, w.heal(sides...))
	}
}

func TestMovesAreNotLosses(t *testing.T) {
	for what, move := range map[string]func(*town, *Node) *Node{
		"running":    func(w *town, n *Node) *Node { n.rename(w.newAddress()); return n },
		"twice":      func(w *town, n *Node) *Node { n.rename(w.newAddress()); n.rename(w.newAddress()); return n },
		"restarting": func(w *town, n *Node) *Node { return w.boot(w.newAddress(), n.Saved()) },
	} {
		t.Run(what, func(t *testing.T) {
			w := newTown(t, 1, usualEpoch)
			moveAll := func(s side) {
				for i, n := range s {
					s[i] = move(w, n)
				}
			}
			s := w.found(30)
			moveAll(s)
			w.expect("whole", 4, false, s)
			sides := s.split(10)
			w.expect("cut", 2, true, sides...)
			for range 6 {
				moveAll(sides[1])
				w.expect("cut", 1, true, sides...)
			}
			moveAll(sides[0])
			w.heal(sides...)
		})
	}
}

func TestGrowthPastTheRosterAndBack(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(smallMesh - 10)
	sides := s.split(100)
	w.expect("small and cut", 2, true, sides...)
	sides[0] = append(sides[0], w.joiners(130)...)
	w.expect("grown in the cut", 3, true, sides...)
	s = w.heal(sides...)
	if s[0].Saved().Roster != nil {
		t.Errorf("a mesh of %d keeps a roster", len(s))
	}
	for len(s) > smallMesh-10 {
		s = s[3:]
		w.expect("shrinking", 1, false, s)
	}
	if s[0].Saved().Roster == nil {
		t.Errorf("a mesh of %d has no roster", len(s))
	}
	sides = s.split(13)
	w.expect("small again and cut", 3, true, sides...)
	w.heal(sides...)
}

func TestMeshTimeGoingBackKeepsTheLabel(t *testing.T) {
	for _, back := range []time.Duration{longEpoch, time.Hour, 1000 * day} {
		t.Run(back.String(), func(t *testing.T) {
			w := newTown(t, 1, longEpoch)
			s := w.found(40)
			w.epoch -= EpochID(w.passesIn(back))
			w.churn(3*time.Hour, 0.06, w.always(false), s)
			sides := s.split(12)
			w.churn(3*time.Hour, 0.06, w.always(true, true), sides...)
			w.epoch -= EpochID(w.passesIn(back))
			w.churn(3*time.Hour, 0.06, w.always(true, true), sides...)
			w.heal(sides...)
		})
	}
}

func TestLossesOnAllSidesAtOnceAreAnOutage(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	sides := w.found(60).split(20, 20)
	w.expect("cut", 40, true, sides...)
	for i := range sides {
		sides[i] = sides[i][1:]
	}
	w.expect("one lost on each side", 40, true, sides...)
	w.expect("healed, and three short", 40, true, slices.Concat(sides...))
}

func TestGrowthDoesNotLightenALossUnderTheLabel(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(10)[1:]
	w.expect("one lost", 4, false, s)
	w.expect("three lost", 1, true, s[2:])
	w.expect("grown", 12, true, append(s[2:], w.joiners(40)...))
}

func TestOneThatReturnsAndIsLostAgainIsANewLoss(t *testing.T) {
	w := newTown(t, 1, usualEpoch)
	s := w.found(22)
	w.expect("three away", 3, true, s[3:])
	w.pass(s)
	w.expect("one lost again", 1, false, s[1:])
	w.expect("two more lost", maxAbsentPasses, true, s[1:20])
}

func TestASideThatCannotDateALossDefersToOneThatCan(t *testing.T) {
	side := func(since EpochID) *roster {
		return (&roster{epoch: 6, members: []member{{name: 3, state: missing, of: 9, since: since, seen: 1}}}).sealed()
	}
	for _, both := range []*roster{side(2).merge(side(6)), side(6).merge(side(2))} {
		if got := both.members[0].since; got != 2 {
			t.Errorf("the loss is dated %d, want 2", got)
		}
	}
}
