package labeltest

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// startAt starts routers with another for their seed.
func (w *world) startAt(hub int, routers ...int) {
	for _, i := range routers {
		w.routers[i].hub = hub
	}
	w.start(routers...)
}

// bench lets routers answer as a mesh of their own, where they reach no others.
func (w *world) bench(routers []int) {
	w.Helper()
	w.move(2, routers...)
	w.startAt(routers[0], routers...)
	w.await(routers[0], whole(len(routers)))
}

// install carries routers to the side of another.
func (w *world) install(beside int, routers []int) {
	w.crash(routers...)
	w.run(1)
	w.move(w.routers[beside].side, routers...)
	w.startAt(beside, routers...)
}

func TestRoutersFromABenchEndNoMinoritysLabel(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	cut := func(w *world) {
		w.move(1, 10, 11)
		w.await(11, shortOf(12))
	}
	for name, history := range map[string]func(*world, []int){
		"tried after the cut": func(w *world, bench []int) { cut(w); w.bench(bench) },
		"tried before it":     func(w *world, bench []int) { w.bench(bench); cut(w) },
		"with a word of their own": func(w *world, bench []int) {
			cut(w)
			w.bench(append(bench, 23))
			w.crash(23)
			w.await(12, shortOf(len(bench)+1))
			w.acceptLosses(12)
			w.await(12, whole(len(bench)))
		},
		"tried during a power cut": func(w *world, bench []int) {
			w.crash(span(0, 11)...)
			w.run(20)
			w.bench(bench)
			w.crash(bench...)
			w.start(10, 11)
			w.await(11, shortOf(12))
		},
	} {
		for _, last := range []int{14, 21} {
			t.Run(fmt.Sprint(last-11, " ", name), func(t *testing.T) {
				play(t, func(w *world) {
					w.launch(12)
					history(w, span(12, last))
					w.throughout(11, []string{shortOf(12)}, func() {
						for range 2 {
							w.install(11, span(12, last))
							w.run(5)
						}
					})
					w.move(w.routers[11].side, span(0, 9)...)
					w.start(span(0, 9)...)
					w.await(11, whole(last+1))
				})
			})
		}
	}
}

func TestDisksFromWhenTheMeshWasSmallEndNoMinoritysLabel(t *testing.T) {
	play(t, func(w *world) {
		first := span(0, 2)
		w.launch(3)
		early := w.routers
		w.start(span(3, 11)...)
		w.await(11, whole(12))
		w.crash(span(0, 9)...)
		w.await(11, shortOf(12))
		for _, i := range first {
			w.routers[i].disk = early[i].disk
		}
		w.bench(append(first, 12))
		w.install(11, append(first, 12))
		w.await(11, shortOf(12))
	})
}

func TestRoutersFromABenchBelongToTheMeshThatHasCountedThem(t *testing.T) {
	play(t, func(w *world) {
		bench := span(12, 15)
		w.launch(4)
		w.bench(bench)
		w.install(0, bench)
		w.await(0, whole(8))
		w.crash(append(bench, 1, 2, 3)...)
		w.await(0, shortOf(8))
		w.start(append(bench, 1, 2, 3)...)
		w.await(0, whole(8))
	})
}

// oldMinority leaves two of 12 routers, whose memory has by now less weight than that of any bench.
func (w *world) oldMinority() {
	w.Helper()
	w.launch(12)
	w.crash(span(0, 9)...)
	w.await(11, shortOf(12))
	w.run(40)
}

func TestAMinorityKeepsItsLabelWhenItBootsWithASmallerFounding(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, last := range []int{14, 16, 21} {
		t.Run(fmt.Sprint(last-11), func(t *testing.T) {
			play(t, func(w *world) {
				w.oldMinority()
				w.bench(span(12, last))
				w.throughout(11, []string{shortOf(12)}, func() {
					w.install(11, span(12, last))
					w.start(10, 11)
					w.await(12, shortOf(12))
				})
				w.start(span(0, 9)...)
				w.await(11, whole(last+1))
			})
		})
	}
}

// A smaller side never labels one that was whole without it, whichever of the two was the bench.
func TestOfTwoRunningFoundingsTheOneWithMoreRoutersPrevails(t *testing.T) {
	t.Parallel()
	for last, want := range map[int]string{12: shortOf(12), 14: whole(5)} {
		t.Run(want, func(t *testing.T) {
			play(t, func(w *world) {
				w.oldMinority()
				w.bench(span(12, last))
				w.startAt(11, span(12, last)...)
				w.run(3)
				w.move(0, span(12, last)...)
				w.await(12, want)
			})
		})
	}
}

func TestTheLastRouterOfALargerBenchLabelsNoMesh(t *testing.T) {
	t.Parallel()
	for name, meet := range map[string]func(*world){
		"it boots there":      func(w *world) { w.install(0, []int{20}) },
		"all boot together":   func(w *world) { w.install(0, []int{20}); w.start(span(0, 5)...) },
		"its line comes late": func(w *world) { w.startAt(0, 20); w.run(3); w.move(0, 20) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.bench(span(12, 20))
				w.crash(span(12, 19)...)
				w.await(20, shortOf(9))
				w.crash(20)
				w.run(10)
				w.launch(6)
				meet(w)
				w.await(0, whole(7))
			})
		})
	}
}

// Nothing tells which founding was the bench: see journal/bugs/601.
func TestTwoFoundingsFromOneMeshFileAreTakenForTwoSides(t *testing.T) {
	t.Parallel()
	t.Run("a smaller side labels none that runs whole", func(t *testing.T) {
		play(t, func(w *world) {
			w.oldMinority()
			w.crash(10, 11)
			w.bench(span(12, 14))
			w.install(11, span(12, 14))
			w.run(3)
			w.start(10, 11)
			w.await(11, whole(5))
		})
	})
	t.Run("disks err toward the label until a word", func(t *testing.T) {
		play(t, func(w *world) {
			w.bench(span(12, 20))
			w.crash(span(12, 17)...)
			w.await(20, shortOf(9))
			w.launch(6)
			w.install(0, span(18, 20))
			w.start(span(0, 5)...)
			w.await(0, shortOf(9))
			w.acceptLosses(0)
			w.await(0, whole(9))
		})
	})
}
