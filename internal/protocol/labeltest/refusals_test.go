package labeltest

import (
	"fmt"
	"testing"
)

// replaceAmidRefusals has two thirds of a mesh crash one by one, each some epochs after its replacement has started.
func (w *world) replaceAmidRefusals(routers int, overlap, apart float64) {
	w.launch(routers)
	for i := range w.routers {
		w.routers[i].loses = w.allButPresence
	}
	for i := routers / 3; i < routers; i++ {
		w.start(i + routers)
		w.run(overlap)
		w.crash(i)
		w.run(apart)
	}
	w.run(2)
	for i := range w.routers {
		w.routers[i].loses = nil
	}
}

func TestRoutersThatCrashOneByOneAmidRefusalsAndAreReplacedMakeNoMinority(t *testing.T) {
	t.Parallel()
	for _, routers := range []int{3, 6} {
		t.Run(fmt.Sprint(routers), func(t *testing.T) {
			play(t, func(w *world) {
				w.replaceAmidRefusals(routers, 2, 0)
				w.openOn(seats, 1210)
				w.await(0, whole(routers))
			})
		})
	}
}

func TestRoutersThatAreReplacedAllAtOnceAmidRefusalsMakeAMinority(t *testing.T) {
	t.Parallel()
	for _, apart := range []float64{0, 0.1} {
		t.Run(fmt.Sprint(apart), func(t *testing.T) {
			play(t, func(w *world) {
				w.replaceAmidRefusals(6, 0, apart)
				w.await(0, shortOf(6))
			})
		})
	}
}
