package labeltest

import "testing"

func TestOpenRoutersFromABenchOutweighNoOldMinority(t *testing.T) {
	play(t, func(w *world) {
		bench := span(12, 14)
		w.launch(12)
		w.crash(span(0, 9)...)
		w.await(11, shortOf(12))
		w.run(40)
		w.bench(bench)
		w.install(11, bench)
		w.start(10, 11)
		w.knownBug(601, 11, shortOf(12))
	})
}

func TestOpenALoneRoutersWordOutlastsItsRestart(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.crash(1)
		w.run(6)
		w.crash(span(0, 9)...)
		w.run(3)
		w.start(1)
		w.run(0.05)
		word := w.acceptLosses(1)
		w.start(1)
		w.routers[1].node.ResumeWord(w.now, word)
		w.start(0, 2, 3, 4, 5)
		w.knownBug(602, 2, whole(6))
	})
}
