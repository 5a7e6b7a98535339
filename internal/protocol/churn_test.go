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
