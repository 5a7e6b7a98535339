package labeltest

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

func TestPoliteRestartsEndNoLabel(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.move(1, 8, 9)
		w.await(0, shortOf(10))
		w.throughout(0, []string{shortOf(9), shortOf(10)}, func() {
			for _, i := range []int{1, 1, 2, 3, 1} {
				w.stop(i)
				w.start(i)
				w.run(2.3)
			}
		})
		w.await(0, shortOf(10))
	})
}

func TestAVisitorsLeaveEndsNoLabel(t *testing.T) {
	testenv.Long(t)
	play(t, func(w *world) {
		w.launch(10)
		w.move(1, 9)
		for i, stay := range []float64{0.2, 0.8, 4, 4, 4, 4} {
			w.await(0, shortOf(10))
			w.start(10 + i)
			w.run(stay)
			w.stop(10 + i)
		}
		w.await(0, shortOf(10))
	})
}

func TestALeaveIsTakenOffOnlyUntilThatRouterIsBack(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.stop(1)
		w.await(0, whole(9))
		w.crash(2)
		w.await(0, shortOf(9))
		w.start(2)
		w.await(0, whole(9))
		w.move(1, 3)
		w.await(0, shortOf(9))
		w.start(1)
		w.await(0, shortOf(10))
	})
}

func TestAPoliteLeaveAtAnyMomentKeepsTheMeshWhole(t *testing.T) {
	testenv.Long(t)
	play(t, func(w *world) {
		w.launch(10)
		w.throughout(0, []string{whole(9), whole(10)}, func() {
			for _, after := range []float64{-0.001, 0.0001, 0.0005, 0.001, 0.002, 0.004, 0.02, 0.1, 0.3} {
				w.phase(after - 1.0/40)
				w.stop(9)
				w.run(1.8)
				w.start(9)
				w.run(2)
			}
		})
	})
}

func TestRoutersLeaveOneByOneWhereFewMix(t *testing.T) {
	play(t, func(w *world) {
		w.turn = 32
		w.launch(20)
		for i := 19; i > 4; i-- {
			w.stop(i)
			w.throughout(0, []string{whole(i), whole(i + 1)}, func() { w.run(2) })
		}
	})
}

func TestARollingRestartHidesNoCrash(t *testing.T) {
	play(t, func(w *world) {
		w.launch(14)
		for i := range 14 {
			w.stop(i)
			w.start(i)
			w.run(0.08)
		}
		w.crash(3)
		w.await(0, shortOf(14))
	})
}

func TestASecondLeaveOfAJoinerHidesNoCrash(t *testing.T) {
	t.Parallel()
	for _, phase := range []float64{0.03, 0.05} {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(10)
				w.phase(0.2)
				w.stop(1)
				w.start(1)
				w.run(0.7)
				w.crash(2)
				wait := 0.1 + phase
				if w.engine == seats { // an id that ended about then still counts router 2
					w.throughout(0, []string{shortOf(9), whole(9)}, func() { w.run(0.1) })
					wait = phase
				}
				w.throughout(0, []string{shortOf(9)}, func() {
					w.run(wait)
					w.stop(1)
					w.run(3)
				})
			})
		})
	}
}

func TestALateBootersLeaveComesOffNoSizeThatLackedIt(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.crash(9)
		w.await(0, shortOf(10))
		w.phase(0.3)
		w.acceptLosses(0)
		w.await(0, whole(9))
		w.crash(span(0, 8)...)
		w.run(3)
		w.start(span(0, 7)...)
		w.await(0, shortOf(9))
		w.start(9)
		w.await(0, whole(9))
		w.stop(9)
		w.await(0, shortOf(9))
	})
}

func TestAReplacedRoutersVisitAfterAPowerCutEndsNoLabel(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	madeUp := func(w *world) {
		w.await(0, shortOf(9))
		w.crash(8)
		w.start(9)
	}
	for name, replace := range map[string]func(*world){
		"it crashed":            func(w *world) { w.crash(8); madeUp(w) },
		"it was cut off":        func(w *world) { w.move(1, 8); madeUp(w) },
		"the count never moved": func(w *world) { w.replace([]int{8}, []int{9}) },
		"all were off": func(w *world) {
			w.crash(span(0, 8)...)
			w.run(3)
			w.start(append(span(0, 7), 9)...)
		},
		"it was wiped and tried on a bench": func(w *world) {
			w.crash(8)
			madeUp(w)
			w.routers[8].disk = nil
			w.bench([]int{8})
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(9)
				replace(w)
				w.await(0, whole(9))
				if w.phase(0.3); name != "all were off" { // without a word, the books keep the size that had the router
					w.acceptLosses(0)
				}
				w.start(10)
				w.await(0, whole(10))
				w.crash(span(0, 10)...)
				w.run(3)
				w.start(append(span(0, 7), 9)...)
				w.await(0, shortOf(10))
				w.install(0, []int{8})
				w.await(0, whole(10))
				w.stop(8)
				w.await(0, shortOf(10))
				w.throughout(0, []string{shortOf(10)}, func() { w.run(3) })
			})
		})
	}
}

func TestAPoliteStopJustAfterTheClocksWereSetBackKeepsTheMeshWhole(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, back := range []time.Duration{15 * epoch, 2*epoch + epoch/5} {
		for tenths := 2; tenths <= 24; tenths += 2 {
			t.Run(fmt.Sprint("by ", back, ", after ", tenths), func(t *testing.T) {
				play(t, func(w *world) {
					w.ahead = back
					w.launch(7)
					w.ahead = 0
					w.run(float64(tenths) / 10)
					w.stop(3)
					w.await(0, whole(6))
				})
			})
		}
	}
}

// restartAfterAStep sets all clocks back, and restarts router 2 of five politely. Its times are in epochs.
func (w *world) restartAfterAStep(after, off float64) {
	w.ahead = 15 * epoch
	w.launch(5)
	w.ahead = 0
	w.run(after)
	w.stop(2)
	w.run(off)
	w.start(2)
}

func TestAPoliteRestartJustAfterTheClocksWereSetBackKeepsTheMeshWhole(t *testing.T) {
	t.Parallel()
	for _, after := range []float64{0.4, 0.7, 1.2, 1.6} {
		t.Run(fmt.Sprint("after ", after), func(t *testing.T) {
			play(t, func(w *world) {
				w.restartAfterAStep(after, 0.2)
				w.throughout(0, []string{whole(4), whole(5)}, func() { w.run(3) })
			})
		})
	}
}

func TestAPoliteRestartJustAfterTheClocksWereSetBackHidesNoCrash(t *testing.T) {
	t.Parallel()
	for _, after := range []float64{0.1, 0.4, 0.7, 1, 1.3} {
		t.Run(fmt.Sprint("after ", after), func(t *testing.T) {
			play(t, func(w *world) {
				w.restartAfterAStep(after, 0.2)
				w.crash(3)
				w.run(1)
				w.throughout(0, []string{shortOf(4), shortOf(5)}, func() { w.run(3) })
			})
		})
	}
}

func TestAPoliteStopAfterAllHaveBootedTogetherKeepsTheMeshWhole(t *testing.T) {
	play(t, func(w *world) {
		w.launch(6)
		w.crash(span(0, 5)...)
		w.run(3)
		w.launch(6)
		w.stop(1)
		w.await(0, whole(5))
	})
}

func TestAWrittenOffRouterThatBootsInAnothersPlaceHidesNoLossByLeaving(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.crash(9)
		w.await(0, shortOf(10))
		w.phase(0.3)
		w.acceptLosses(0)
		w.await(0, whole(9))
		w.crash(span(0, 8)...)
		w.run(3)
		w.start(append(span(0, 7), 9)...)
		w.await(0, whole(9))
		w.stop(9)
		w.await(0, shortOf(9))
	})
}
