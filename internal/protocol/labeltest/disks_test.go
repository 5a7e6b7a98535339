package labeltest

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// replace takes routers out and new ones in so that the count never moves.
func (w *world) replace(old, fresh []int) {
	w.phase(0.1)
	w.start(fresh...)
	if w.engine == seats { // whose next id ends sooner
		w.run(1.02)
	} else {
		w.run(1.25)
	}
	w.stop(old...)
}

func TestReplacementsAreNotNewAfterARestartOfAll(t *testing.T) {
	play(t, func(w *world) {
		w.launch(5)
		w.replace(span(2, 4), span(5, 7))
		w.await(0, whole(5))
		w.stop(0, 1, 5, 6, 7)
		w.run(1)
		w.start(0, 1, 5, 6, 7)
		w.await(0, whole(5))
	})
}

func TestReplacementsAreNotNewWhoeverBootsFirst(t *testing.T) {
	t.Parallel()
	for name, set := range map[string]bool{"clocks set": true, "clocks unset": false} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(5)
				for i := 1; i <= 4; i++ {
					w.replace([]int{i}, []int{i + 4})
					w.await(0, whole(5))
				}
				w.crash(0, 5, 6, 7, 8)
				w.clocks(set)
				for _, i := range []int{0, 5, 6, 7, 8} {
					w.run(4)
					w.start(i)
				}
				w.await(0, whole(5))
			})
		})
	}
}

func TestNewRoutersMakeUpNoHalfThroughAnyRestart(t *testing.T) {
	testenv.Long(t)
	play(t, func(w *world) {
		side := slices.Concat(span(0, 2), span(10, 16))
		w.launch(10)
		w.move(1, span(3, 9)...)
		w.await(0, shortOf(10))
		w.start(span(10, 16)...)
		w.await(0, shortOf(10))
		for _, set := range []bool{true, false} {
			w.crash(side...)
			w.clocks(set)
			w.start(side...)
			w.await(0, shortOf(10))
		}
		w.clocks(true)
		w.await(0, shortOf(10))
		w.move(0, span(3, 9)...)
		w.await(0, whole(17))
	})
}

func TestTheFirstRouterUpOverridesNoLaterDisk(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, apart := range map[string]float64{"the rest together": 0, "the rest one by one": 3} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				for i := range 10 {
					w.start(i)
					w.await(0, whole(i+1))
				}
				w.crash(span(0, 9)...)
				w.run(60)
				w.start(0)
				w.run(5)
				for _, i := range []int{9, 1, 2, 6, 7, 8} {
					w.start(i)
					w.run(apart)
				}
				w.await(0, shortOf(10))
				w.start(3, 4, 5)
				w.await(0, whole(10))
				w.stop(4)
				w.await(0, whole(9))
			})
		})
	}
}

func TestAPowerCutWithUnsetClocksLeavesTheMeshWhole(t *testing.T) {
	play(t, func(w *world) {
		w.launch(5)
		w.crash(span(0, 4)...)
		w.clocks(false)
		w.launch(5)
		w.clocks(true)
		w.run(4)
		w.await(0, whole(5))
	})
}

func TestUnsetClocksEndNoLabel(t *testing.T) {
	t.Parallel()
	for name, set := range map[string]bool{"cut with the time known": true, "cut before it was": false} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.clocks(false)
				w.launch(8)
				w.crash(span(0, 7)...)
				w.clocks(set)
				w.launch(8)
				w.crash(5, 6, 7)
				w.await(0, shortOf(8))
				w.throughout(0, []string{shortOf(8)}, func() {
					w.crash(span(0, 4)...)
					w.clocks(false)
					w.start(span(0, 4)...)
					w.await(0, shortOf(8))
					w.clocks(true)
					w.run(8)
				})
			})
		})
	}
}

func TestALoneUnsetBootIsLabeledFromItsFirstAnswer(t *testing.T) {
	play(t, func(w *world) {
		w.launch(3)
		w.crash(2)
		w.move(1, 2)
		w.routers[2].unsetClock = true
		w.start(2)
		w.throughout(2, []string{shortOf(3)}, func() { w.run(8) })
	})
}

func TestALeapOfAllClocksEndsNoLabel(t *testing.T) {
	play(t, func(w *world) {
		w.launch(8)
		w.crash(5, 6, 7)
		w.await(0, shortOf(8))
		for _, w.ahead = range []time.Duration{72 * time.Hour, 0, -72 * time.Hour, 0} {
			w.throughout(0, []string{shortOf(8)}, func() { w.run(8) })
		}
		w.start(5, 6, 7)
		w.await(0, whole(8))
	})
}

func TestADiskThatMissedAHealLabelsNothing(t *testing.T) {
	play(t, func(w *world) {
		w.launch(6)
		w.move(1, 2, 3)
		w.move(2, 4, 5)
		w.await(0, shortOf(6))
		w.run(1)
		if !w.routers[0].saver.OnDisk().Memory.Minority() {
			w.Fatal("the cut is not on the disk")
		}
		var stale [6][]byte
		for i := range stale {
			stale[i] = w.routers[i].disk
		}
		w.move(0, span(2, 5)...)
		w.await(0, whole(6))
		w.crash(span(0, 5)...)
		for i, disk := range stale {
			w.routers[i].disk = disk
		}
		w.throughout(0, []string{whole(6)}, func() { w.launch(6) })
	})
}

func TestADiskThatHoldsNoAnswerHoldsItsBirth(t *testing.T) {
	play(t, func(w *world) {
		w.start(0, 1, 2)
		w.run(0.5)
		early := [][]byte{w.routers[1].disk, w.routers[2].disk}
		w.await(0, whole(3))
		w.crash(1, 2)
		w.await(0, shortOf(3))
		w.routers[1].disk, w.routers[2].disk = early[0], early[1]
		w.start(1, 2)
		w.await(0, whole(3))
	})
}

// replaceUnderAFall replaces six of seven while three are cut off. The side dips under half, and then all meet again.
func (w *world) replaceUnderAFall(end func(...int)) {
	w.launch(10)
	w.move(1, 7, 8, 9)
	w.await(0, shortOf(10))
	for i := 1; i <= 6; i++ {
		end(i)
		w.start(i + 9)
		w.run(2.5)
	}
	w.move(2, 13, 14, 15)
	w.await(0, shortOf(10))
	w.move(0, span(7, 15)...)
}

func TestRoutersReplacedUnderAFallAreNotNewToALaterMinority(t *testing.T) {
	testenv.Long(t)
	play(t, func(w *world) {
		w.replaceUnderAFall(w.stop)
		w.openOn(seats, 2741)
		w.await(0, whole(10))
	})
}

func TestAWipedHubThatIsUpFirstOverridesNoDisks(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.crash(span(0, 9)...)
		w.routers[0].disk = nil
		w.launch(1)
		w.start(span(1, 6)...)
		w.await(0, shortOf(10))
		w.start(7, 8, 9)
		w.await(0, whole(10))
	})
}

func TestADiskHoldsTheCountHoweverOftenThatChanged(t *testing.T) {
	play(t, func(w *world) {
		for i := range 10 {
			w.start(i)
			w.await(0, whole(i+1))
		}
		w.crash(span(0, 9)...)
		w.start(0)
		w.await(0, shortOf(10))
	})
}
