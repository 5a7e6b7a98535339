package labeltest

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// knownBug expects a router to go on to give some label other than the right one, if there is a right one.
func (w *world) knownBug(bug, i int, right string) {
	w.Helper()
	w.routers[i].said = nil
	w.run(8)
	var failure error
	if said := w.routers[i].said; len(said) > 0 && said[len(said)-1] != right {
		failure = fmt.Errorf("router %d said %q", i, said)
	}
	testenv.KnownBug(w, bug, failure)
}

func TestALoneRoutersWordOutlastsARestartThoughItsDiskIsTheOldest(t *testing.T) {
	play(t, func(w *world) {
		w.launch(6)
		w.crash(0)
		w.await(1, shortOf(6))
		w.crash(span(1, 5)...)
		w.run(3)
		w.start(0)
		word := w.acceptLosses(0)
		w.start(span(0, 3)...)
		w.routers[0].node.ResumeWord(w.now, word)
		w.await(1, whole(4))
	})
}

func TestAWordWithoutAnAnswerCoversLostRoutersThatItsDiskNeverKnew(t *testing.T) {
	play(t, func(w *world) {
		w.launch(4)
		w.crash(1)
		w.start(span(4, 7)...)
		w.await(0, whole(7))
		w.crash(span(0, 7)...)
		w.run(3)
		w.start(span(0, 3)...)
		w.run(0.5)
		w.acceptLosses(1)
		w.knownBug(2284, 0, whole(4))
	})
}

func TestAPoliteStopAfterACrashKeepsTheMeshWhole(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.crash(3)
		w.await(0, shortOf(10))
		w.start(3)
		w.await(0, whole(10))
		w.stop(3)
		w.knownBug(2285, 0, whole(9))
	})
}

// The paths from four of eight to router 1 have failed, but the others reach them. No record gets through, so the side refuses.
func TestAWordAmidRefusalsCoversNoSilentContactThatOthersHear(t *testing.T) {
	play(t, func(w *world) {
		w.launch(8)
		for i := range 8 {
			w.routers[i].loses = allButPresence
			if i >= 4 {
				w.routers[i].shuns = []int{1}
			}
		}
		w.run(4)
		w.acceptLosses(1)
		w.crash(span(4, 7)...)
		for i := range 8 {
			w.routers[i].loses = nil
		}
		w.knownBug(2288, 0, shortOf(8))
	})
}

func allButPresence(kind wire.Kind) bool {
	return kind != wire.KindBeat && kind != wire.KindProbe && kind != wire.KindWelcome
}
