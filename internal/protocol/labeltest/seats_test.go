package labeltest

import (
	"flag"
	"fmt"
	"testing"
)

// journal/label-at-every-step.md says which histories fail then, and why.
var allOnSeats = flag.Bool("seats", false, "play every history on the engine seats")

func playOnSeats(t *testing.T, history func(*world)) {
	t.Helper()
	play(t, func(w *world) {
		w.seats = true
		history(w)
	})
}

// windowPhases lie around an epoch's end, while entries are on their way.
var windowPhases = []float64{-0.03, -0.02, -0.005, 0.005, 0.02, 0.04}

func TestOnSeatsAPoliteRestartAtAnyMomentKeepsTheMeshWhole(t *testing.T) {
	playOnSeats(t, func(w *world) {
		w.launch(10)
		w.throughout(0, []string{whole(9), whole(10)}, func() {
			for _, phase := range windowPhases {
				w.phase(phase)
				w.stop(9)
				w.start(9)
				w.run(2)
			}
		})
	})
}

func TestOnSeatsAGoodbyeHidesNoCrash(t *testing.T) {
	t.Parallel()
	for _, phase := range windowPhases {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			playOnSeats(t, func(w *world) {
				w.launch(10)
				w.phase(-0.04)
				w.crash(8)
				w.throughout(0, []string{shortOf(10), shortOf(9)}, func() {
					w.run(0.04 + phase)
					w.stop(9)
					w.run(2)
				})
				w.await(0, shortOf(9))
			})
		})
	}
}

func TestOnSeatsAMinorityKeepsItsLabelThroughAPowerCutUntilAWord(t *testing.T) {
	playOnSeats(t, func(w *world) {
		w.launch(10)
		w.move(1, span(3, 9)...)
		w.await(0, shortOf(10))
		w.start(span(10, 16)...)
		w.await(0, shortOf(10))
		w.bootWith(unset, append(span(0, 2), span(10, 16)...)...)
		w.await(0, shortOf(10))
		w.acceptLosses(12)
		w.await(0, whole(10))
	})
}

func TestOnSeatsAMeshKeepsTheLabelThatMixersLeftOnItsDisks(t *testing.T) {
	play(t, func(w *world) {
		w.seats = false
		w.launch(10)
		w.crash(7, 8, 9)
		w.await(0, shortOf(10))
		for _, w.seats = range []bool{true, false} {
			w.crash(span(0, 6)...)
			w.run(1)
			w.start(span(0, 6)...)
			w.await(0, shortOf(10))
		}
	})
}

func TestOpenOnSeatsCopiesOfAWholeDiskMakeUpNoMinoritysHalf(t *testing.T) {
	playOnSeats(t, func(w *world) {
		w.fillWithCopies(10, 3, 1)
		w.knownBug(4104, 0, shortOf(10))
	})
}
