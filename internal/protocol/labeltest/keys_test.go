package labeltest

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// rekey restarts routers with a new key in their mesh files, and with some router for their seed.
func (w *world) rekey(hub int, routers ...int) {
	for _, i := range routers {
		w.routers[i].key, w.routers[i].hub = 1, hub
	}
	w.start(routers...)
}

// reinit is rekey with a file that `tidepool init` has made anew.
func (w *world) reinit(hub int, routers ...int) {
	for _, i := range routers {
		w.routers[i].meshID = "new"
	}
	w.rekey(hub, routers...)
}

func TestMovedRoutersLabelNoYoungMeshOfTheSameName(t *testing.T) {
	t.Parallel()
	for _, movers := range [][]int{{7}, {5, 6, 7}} {
		for _, age := range []float64{0, 3} {
			t.Run(fmt.Sprint(movers, " to a hub of ", age, " epochs"), func(t *testing.T) {
				play(t, func(w *world) {
					w.launch(8)
					w.reinit(10, 10)
					w.run(age)
					w.reinit(10, movers...)
					w.await(10, whole(1+len(movers)))
				})
			})
		}
	}
}

func TestARouterThatIsMovedBeforeItsHubIsUpLabelsNothingThere(t *testing.T) {
	play(t, func(w *world) {
		w.launch(8)
		for range 2 {
			w.reinit(10, 7)
			w.refuse(7)
		}
		w.reinit(10, 10)
		w.await(10, whole(2))
	})
}

func TestANewKeyEndsNoLabel(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, hub := range map[string]func(*world) int{
		"the same hub":   func(*world) int { return 0 },
		"another member": func(*world) int { return 1 },
		"a wiped hub":    func(w *world) int { w.routers[0].disk = nil; return 0 },
		"a new hub":      func(*world) int { return 10 },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(10)
				w.crash(7, 8, 9)
				w.await(0, shortOf(10))
				w.crash(span(0, 6)...)
				first := hub(w)
				w.rekey(first, first)
				w.run(3)
				w.rekey(first, span(2, 6)...)
				w.await(2, shortOf(10))
			})
		})
	}
}

func TestRoutersThatReturnUnderANewKeyAreNotNew(t *testing.T) {
	play(t, func(w *world) {
		w.launch(8)
		w.crash(span(2, 7)...)
		w.rekey(0, 0, 1, 10)
		w.await(0, shortOf(8))
		for i := 2; i <= 7; i++ {
			w.rekey(10, i)
			w.run(3)
		}
		w.await(0, whole(9))
	})
}

func TestAMinorityWithANewKeyAndANewHubIsLabeled(t *testing.T) {
	t.Parallel()
	for _, age := range []float64{0, 3} {
		t.Run(fmt.Sprint("a hub of ", age, " epochs"), func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(10)
				w.crash(span(0, 9)...)
				w.rekey(10, 10)
				w.run(age)
				w.rekey(10, 1, 2, 3)
				w.await(1, shortOf(10))
				w.rekey(10, span(4, 9)...)
				w.await(1, whole(10))
			})
		})
	}
}
