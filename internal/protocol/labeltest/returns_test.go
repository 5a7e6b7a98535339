package labeltest

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// phases lie all over the half of an epoch between two ids, and close to either end.
var phases = []float64{0.01, 0.12, 0.3, 0.4, 0.46, 0.485}

func playAtPhases(t *testing.T, name string, history func(w *world, phase float64)) {
	t.Helper()
	for _, phase := range phases {
		t.Run(fmt.Sprint(name, " at ", phase), func(t *testing.T) { play(t, func(w *world) { history(w, phase) }) })
	}
}

func TestARouterThatCrashesJustAfterAPoliteRestartIsMissed(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, off := range []float64{0, 2} {
		for _, ran := range []float64{0.02, 0.2} {
			playAtPhases(t, fmt.Sprint("off for ", off, ", on for ", ran), func(w *world, phase float64) {
				w.launch(8)
				w.phase(phase)
				w.stop(3)
				w.run(off)
				w.start(3)
				w.run(ran)
				if ran < 0.1 { // no pass has had the process
					w.openOn(seats, 4104)
				}
				w.crash(3)
				w.run(2)
				w.throughout(0, []string{shortOf(8)}, func() { w.run(2) })
			})
		}
	}
}

// No record gets through, so the side refuses every id that could have shown the new process.
func TestARefusalHidesNoReturnFromAPoliteLeave(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	playAtPhases(t, "restarted", func(w *world, phase float64) {
		w.launch(8)
		w.phase(phase)
		w.stop(3)
		w.await(0, whole(7))
		answers := len(w.routers[0].said)
		for i := range 8 {
			w.routers[i].loses = w.allButPresence
		}
		w.start(3)
		w.run(0.8)
		w.crash(3)
		if w.run(0.3); len(w.routers[0].said) > answers+1 {
			w.Fatalf("the side has answered: %q", w.routers[0].said[answers:])
		}
		for i := range 8 {
			w.routers[i].loses = nil
		}
		w.openOn(seats, 4104)
		w.await(0, shortOf(8))
	})
}

func TestASecondPoliteStopKeepsTheMeshWhole(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, c := range []struct{ off, late, ran float64 }{{0.01, 0, 0.05}, {0.01, 0, 0.55}, {2, 0, 0.05}, {2, 1.2, 0.55}, {0.01, 0.3, 2}, {2, 0.3, 2}} {
		playAtPhases(t, fmt.Sprint("off for ", c.off, ", line late by ", c.late, " and up for ", c.ran), func(w *world, phase float64) {
			w.launch(6)
			w.phase(phase)
			w.stop(3)
			w.run(c.off)
			w.move(1, 3)
			w.start(3)
			w.run(c.late)
			w.move(0, 3)
			w.run(c.ran)
			w.stop(3)
			w.run(2)
			w.throughout(0, []string{whole(5)}, func() { w.run(2) })
		})
	}
}

// One of six has crashed. Another restarts politely into a cut, and gets no result after the heal.
func TestALeaverIsBackThoughItGetsNoResult(t *testing.T) {
	t.Parallel()
	playAtPhases(t, "healed", func(w *world, phase float64) {
		w.turn = 8
		w.launch(6)
		w.crash(5)
		w.await(0, shortOf(6))
		w.stop(4)
		w.run(0.01)
		w.move(1, 4)
		w.start(4)
		w.await(0, shortOf(5))
		w.phase(phase)
		w.routers[4].misses = w.engine.result
		w.move(0, 4)
		w.throughout(0, []string{shortOf(5), shortOf(6)}, func() { w.run(5) })
		w.await(0, shortOf(6))
	})
}

func TestOnlyTheLastOfThreeProcessesWithinOneIDDecidesTheLabel(t *testing.T) {
	t.Parallel()
	for want, end := range map[string]func(*world, ...int){shortOf(8): (*world).crash, whole(7): (*world).stop} {
		t.Run(want, func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(8)
				w.phase(0.05)
				for range 2 {
					w.stop(3)
					w.start(3)
					w.run(0.1)
				}
				end(w, 3)
				w.await(0, want)
			})
		})
	}
}

// Its first pass after the heal does not count it, though it mixes there.
func TestALeaverThatComesBackFromBehindACutLabelsNoWholeSide(t *testing.T) {
	t.Parallel()
	for _, phase := range []float64{0.04, 0.3} {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(7)
				w.stop(6)
				w.run(0.05)
				w.move(1, 6)
				w.start(6)
				w.run(2.5)
				w.phase(phase)
				w.move(0, 6)
				w.throughout(0, []string{whole(6), whole(7)}, func() { w.run(2.5) })
				w.crash(3)
				w.await(0, shortOf(7))
			})
		})
	}
}
