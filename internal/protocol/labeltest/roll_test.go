package labeltest

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/testenv"
)

// acceptAfterRoll is the whole of the command. It gives no word if that must wait.
func (w *world) acceptAfterRoll(i int) protocol.Word {
	node := w.routers[i].node
	for node.CallRoll(w.now); node.CallingRoll(w.now); {
		w.run(0.001)
	}
	word, answered := node.WordAfterRoll(w.now)
	if answered {
		node.AcceptLosses(w.now, word)
	}
	return word
}

func (w *world) mustAccept(i int) protocol.Word {
	w.Helper()
	word := w.acceptAfterRoll(i)
	if word.Count == 0 && w.engine == seats {
		return w.acceptLosses(i)
	}
	if word.Count == 0 {
		w.Fatalf("router %d has refused the word", i)
	}
	return word
}

// hideHalf fails the paths from half of a mesh to router 1, though the others reach them. No record gets through, so the side refuses.
// That half is lost after the word.
func (w *world) hideHalf(routers int, word func(*world, int) protocol.Word) {
	w.launch(routers)
	for i := range routers {
		w.routers[i].loses = w.allButPresence
		if i >= routers/2 {
			w.routers[i].shuns = []int{1}
		}
	}
	w.run(4)
	word(w, 1)
	w.crash(span(routers/2, routers-1)...)
	for i := range routers {
		w.routers[i].loses = nil
	}
}

func TestAWordAmidRefusalsCoversNoSilentContactThatOthersHear(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, routers := range []int{8, 30} {
		t.Run(fmt.Sprint(routers), func(t *testing.T) {
			play(t, func(w *world) {
				if w.engine == seats { // which take no word without a pass
					w.hideHalf(routers, (*world).acceptAfterRoll)
				} else {
					w.hideHalf(routers, (*world).mustAccept)
				}
				w.await(0, shortOf(routers))
			})
		})
	}
}

// growUnseen has router 1 off while the mesh grows from 4 to 8, and then cuts the power of all.
func (w *world) growUnseen() {
	w.launch(4)
	w.crash(1)
	w.start(span(4, 7)...)
	w.await(0, whole(7))
	w.crash(span(0, 7)...)
	w.run(3)
}

func TestAWordWithoutAnAnswerCoversTheLostThatItsDiskNeverKnewAndNoOthers(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		booted, lostLater []int
		want              string
	}{
		"only those that it knew boot": {span(0, 3), nil, whole(4)},
		"two more boot":                {span(0, 5), nil, whole(6)},
		"and are lost after it":        {span(0, 5), span(3, 5), shortOf(6)},
		"all boot, and some are lost":  {span(0, 7), span(4, 7), shortOf(7)},
	} {
		for _, after := range []float64{0.03, 0.5} {
			t.Run(fmt.Sprint(name, ", given after ", after), func(t *testing.T) {
				play(t, func(w *world) {
					w.growUnseen()
					w.start(c.booted...)
					w.run(after)
					w.mustAccept(1)
					w.crash(c.lostLater...)
					w.await(0, c.want)
				})
			})
		}
	}
}

func TestARollCallJustAfterARebootFindsThoseThatRanOn(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, after := range []float64{0.002, 0.01, 0.1} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(24)
				w.phase(0.1)
				w.routers[1].misses = w.engine.result
				w.start(1)
				w.run(after)
				w.mustAccept(1)
				w.routers[1].misses = nil
				w.move(1, span(0, 15)...)
				w.await(0, shortOf(24))
			})
		})
	}
}
