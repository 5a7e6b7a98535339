package labeltest

import (
	"fmt"
	"testing"
)

// windowPhases lie around an epoch's end, while entries are on their way.
var windowPhases = []float64{-0.03, -0.02, -0.005, 0.005, 0.02, 0.04}

func TestOnSeatsAPoliteRestartAtAnyMomentKeepsTheMeshWhole(t *testing.T) {
	playOn(t, seats, func(w *world) {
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
			playOn(t, seats, func(w *world) {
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
	playOn(t, seats, func(w *world) {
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
