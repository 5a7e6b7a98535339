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
