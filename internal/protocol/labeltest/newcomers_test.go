package labeltest

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// glimpse starts routers on side 0, and runs for some epochs but into no id's pass.
func (w *world) glimpse(epochs float64, routers ...int) {
	from := 0.14
	if w.engine == seats {
		from, epochs = 0.035, 0.02
	}
	w.phase(from)
	w.move(0, routers...)
	w.start(routers...)
	w.run(epochs)
}

// Nine routers are cut into three and six. Six more had been switched on before that, and no answer has had them.
func TestRoutersThatWaitedForTheirLinesMakeUpNoMinority(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	waiting := span(10, 15)
	cutOff := func(w *world) {
		for _, i := range waiting {
			w.move(i, i)
		}
	}
	glimpse := func(w *world) {
		w.glimpse(0.3, waiting...)
		cutOff(w)
		w.run(2)
	}
	for name, wait := range map[string]func(*world){
		"they never had a line": func(w *world) { w.start(waiting...); w.run(2) },
		"they had one briefly":  glimpse,
		"they lost it together": func(w *world) {
			w.glimpse(0.25, waiting...)
			w.move(2, waiting...)
			w.run(6)
		},
		"and came back one by one": func(w *world) {
			w.glimpse(0.25, waiting...)
			w.move(2, waiting...)
			w.run(6)
			cutOff(w)
			w.run(6)
		},
		"their lines came just before the cut, and failed again": func(w *world) {
			w.start(waiting...)
			w.run(2)
			w.phase(0.1)
			w.move(0, waiting...)
			w.run(0.55)
			cutOff(w)
			w.run(2)
		},
		"and were restarted": func(w *world) { glimpse(w); w.start(waiting...); w.run(2) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(9)
				cutOff(w)
				wait(w)
				w.move(1, span(3, 8)...)
				w.await(0, shortOf(9))
				w.move(0, waiting...)
				w.throughout(0, []string{shortOf(9)}, func() { w.run(8) })
				if count := w.count(0); count != 9 {
					w.Fatalf("the side counts %d, want 9", count)
				}
				w.move(0, span(3, 8)...)
				w.await(0, whole(15))
			})
		})
	}
}

// The joiners are in one answer's size, though they never get that answer. So they are among the lost.
func TestJoinersThatAreCutOffAtOnceMakeTheMeshWholeAgain(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	joiners := span(3, 9)
	for _, restart := range []bool{false, true} {
		for _, after := range []float64{0, 0.03, 0.2} {
			t.Run(fmt.Sprint("cut at ", after, ", restart ", restart), func(t *testing.T) {
				play(t, func(w *world) {
					w.launch(3)
					w.phase(0.14)
					w.start(joiners...)
					w.phase(after)
					if w.move(1, joiners...); restart {
						w.start(joiners...)
					}
					w.run(5)
					w.move(0, joiners...)
					w.await(0, whole(10))
				})
			})
		}
	}
}

func TestAFounderThatDiesBeforeItsJoinersAreCountedIsOneRouterLost(t *testing.T) {
	play(t, func(w *world) {
		w.launch(1)
		w.phase(0.1)
		w.start(span(1, 6)...)
		w.run(0.3)
		w.crash(0)
		w.await(1, shortOf(7))
		if w.routers[1].node.Saved().Memory.Minority() {
			w.Error("six of seven are a minority, whose label never ends")
		}
		w.start(0)
		w.await(1, whole(7))
	})
}

// The mixer that dies holds a share of the new routers' number, which its heir must make good.
func TestAMixerThatDiesInMidPassHidesNoNewRouter(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for moment := range 10 {
		t.Run(fmt.Sprint(moment), func(t *testing.T) {
			play(t, func(w *world) {
				w.wipeSeven()
				w.throughout(0, []string{shortOf(12)}, func() {
					w.crashInMidPass(moment, 4, 3)
					for range 20 {
						if w.run(0.1); w.engine != seats && w.routers[0].node.Saved().Memory.Newcomers != 7 {
							w.Fatalf("7 are new, and the side has %+v", w.routers[0].node.Saved().Memory)
						}
						if m := w.routers[0].node.Saved().Memory; !m.Minority() {
							w.Fatalf("five of twelve are no minority: %+v", m)
						}
					}
				})
			})
		})
	}
}

// Ten fall to five, and take in two. They then dip to four, and one is back. Only three of the ten are left when new routers make up the number.
func TestRoutersThatJoinedUnderAFallMakeUpNoLaterHalf(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, meanwhile := range map[string]func(*world){
		"plainly":               func(*world) {},
		"through a power cut":   func(w *world) { w.crash(0, 1, 2, 3, 4, 10, 11); w.run(2); w.start(0, 1, 2, 3, 4, 10, 11) },
		"after polite restarts": func(w *world) { w.restartInTurn(0, 1, 2, 3, 4, 10, 11) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(10)
				w.move(1, span(5, 9)...)
				w.await(0, shortOf(10))
				w.start(10, 11)
				w.await(0, shortOf(10))
				meanwhile(w)
				w.await(0, shortOf(10))
				w.move(1, 2, 3, 4)
				w.await(0, shortOf(10))
				w.move(0, 2)
				w.start(span(12, 16)...)
				w.await(0, shortOf(10))
				w.move(0, span(3, 9)...)
				w.await(0, whole(17))
			})
		})
	}
}

// Five of the seven are replaced politely, and the three that were cut off stay away.
func TestPoliteReplacementsUnderAFallMakeUpNoLaterHalf(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.move(1, 7, 8, 9)
		w.await(0, shortOf(10))
		for i := 1; i <= 5; i++ {
			w.stop(i)
			w.start(i + 9)
			w.run(2.5)
		}
		w.move(2, 12, 13, 14)
		w.await(0, shortOf(10))
		w.move(0, 12, 13, 14)
		w.start(15, 16, 17)
		w.await(0, shortOf(10))
	})
}

func (w *world) restartInTurn(routers ...int) {
	for _, i := range routers {
		w.stop(i)
		w.start(i)
		w.run(2)
	}
}

// wipeSeven leaves five of twelve, and seven new routers.
func (w *world) wipeSeven() {
	w.turn = 1
	w.launch(12)
	w.crash(span(5, 11)...)
	w.start(span(12, 18)...)
	w.await(0, shortOf(12))
	w.phase(0)
}

// crashInMidPass waits until the first of some routers has made so many more exchanges.
func (w *world) crashInMidPass(exchanges int, routers ...int) {
	node := w.routers[routers[0]].node
	for before := node.Exchanges(); node.Exchanges() <= before+uint32(exchanges); {
		w.run(0.0002)
	}
	w.crash(routers...)
}
