package protocol

import (
	"slices"
	"testing"
	"time"
)

const (
	largeTown = 2000
	// leavers in each pass of a large town are 0.3% an epoch.
	leavers = 3
)

func (w *town) replaceLeavers(s side) {
	for range leavers {
		w.replace(s)
	}
}

// churningTown is a large mesh that has seen some ordinary churn.
func churningTown(t *testing.T) (*town, side) {
	t.Helper()
	w := newTown(t, 1, time.Minute)
	s := w.found(largeTown)
	for range 20 {
		w.replaceLeavers(s)
		w.expect("ordinary churn", 1, false, s)
	}
	return w, s
}

func TestARebootWaveAfterChurnIsNoOutage(t *testing.T) {
	w, s := churningTown(t)
	w.replaceLeavers(s)
	for i, n := range s[:largeTown/2] {
		s[i] = w.reboot(n, n.Saved())
	}
	w.expect("after the reboots", 4, false, s)
}

func TestChurnInTroubledPassesIsNoOutageAndHidesNone(t *testing.T) {
	const passes = 30
	troubles := map[string]func(*town, side, int){
		"failed passes": func(w *town, _ side, _ int) { w.epoch++ },
		"a flapping cut": func(w *town, s side, pass int) {
			if pass%2 == 0 {
				w.pass(s.split(largeTown / 3)...)
			} else {
				w.pass(s)
			}
		},
	}
	for what, trouble := range troubles {
		for _, lost := range []int{0, largeTown * cutShare} {
			w, s := churningTown(t)
			s = slices.Clone(s[lost:])
			for pass := range passes {
				w.replaceLeavers(s)
				trouble(w, s, pass)
			}
			w.pass(s)
			w.expect(what, 4, lost > 0, s)
		}
	}
}

func TestWhatAHealLeavesOverMakesNoOutageOfChurn(t *testing.T) {
	w := newTown(t, 1, time.Minute)
	sides := w.found(largeTown).split(largeTown / 10)
	w.expect("cut", 4, true, sides...)
	s := slices.Concat(sides[0], sides[1][largeTown*cutShare-leavers:])
	for range 4 {
		w.expect("healed", 1, false, s)
		s = s[leavers:]
	}
}

func TestJoinersTellTheChurnOfAMeshThatHasSeenNone(t *testing.T) {
	for _, lost := range []int{0, largeTown * cutShare} {
		w := newTown(t, 1, time.Minute)
		s := w.found(largeTown)[lost:]
		for range 16 {
			w.replaceLeavers(s)
			w.epoch++
		}
		w.expect("after the failed passes", 4, lost > 0, s)
	}
}

func TestAnOutageOverThreePassesIsSeenWholeByStakes(t *testing.T) {
	for _, steps := range [][]int{{14, 13, 13}, {39, 0, 1}, {1, 0, 39}, {38, 2, 0}} {
		w := newTown(t, 1, time.Minute)
		s := w.found(largeTown)
		for _, lost := range steps {
			s = s[lost:]
			w.pass(s)
		}
		w.expect("after the outage", 4, true, s)
	}
}

func TestThoseWhoReturnTogetherWereTheMissing(t *testing.T) {
	w, s := churningTown(t)
	sides := s.split(largeTown * cutShare * 7 / 8)
	away := slices.Concat(sides[1], sides[0][:leavers*3])
	w.expect("down", 4, true, sides[0][leavers*3:])
	for i, n := range sides[1] {
		away[i] = w.reboot(n, n.Saved())
	}
	w.expect("most are back", 4, false, slices.Concat(sides[0][leavers*3:], away[:len(sides[1])]))
}

func TestRestartsDoNotAddToALoss(t *testing.T) {
	w, s := churningTown(t)
	s = s[largeTown*cutShare*5/8:]
	for i, n := range s[:largeTown/20] {
		s[i] = w.reboot(n, n.Saved())
	}
	w.expect("with a loss too small for the label", 3, false, s)
}

func TestRestartsInBatchesAreNoOutageAfterLongChurn(t *testing.T) {
	w, s := churningTown(t)
	for range 4 {
		w.replaceLeavers(s)
		for i, n := range s[:largeTown*cutShare-leavers] {
			s[i] = w.reboot(n, n.Saved())
		}
		w.expect("with a batch restarted", 1, false, s)
	}
}

func TestAnOldLossDoesNotOutlastALaterHeal(t *testing.T) {
	w := newTown(t, 1, time.Minute)
	s := w.found(largeTown)[largeTown*cutShare-leavers:]
	for range 64 {
		w.replace(s)
		w.expect("after a loss too small for the label", 1, false, s)
	}
	w.expect("cut", 2, true, s[90:])
	for away := 60; away >= 0; away -= 30 {
		for range leavers {
			w.replace(s[90:])
		}
		w.pass(s[away:])
	}
	w.expect("healed in steps", 4, false, s)
}

func TestChurnThatReturnsDoesNotEndALabel(t *testing.T) {
	const off, cut = 3 * largeTown * cutShare / 4, 9 * largeTown * cutShare / 8
	w := newTown(t, 1, time.Minute)
	s := w.found(largeTown)
	for i := range int(off) {
		w.expect("ordinary churn", 1, false, s[i+1:])
	}
	w.expect("cut", 2, true, s[off:largeTown-cut])
	for i := int(off) - 1; i >= 0; i-- {
		s[i] = w.reboot(s[i], s[i].Saved())
		w.expect("as the churn returns", 1, true, s[i:largeTown-cut])
	}
}
