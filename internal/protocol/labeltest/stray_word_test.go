package labeltest

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// strand has one of 12 routers dead, and router 1 answering alone behind a line that is down.
func (w *world) strand() {
	w.Helper()
	w.launch(12)
	w.crash(11)
	w.await(0, shortOf(12))
	w.move(2, 1)
	w.await(1, shortOf(12))
}

// staysShort wants a label for the routers that router 0 has lost since strand.
func (w *world) staysShort() {
	w.Helper()
	w.run(2)
	w.throughout(0, []string{shortOf(10), shortOf(11), shortOf(12)}, func() { w.run(4) })
}

func TestALoneAnswersWordCoversNoCutThatComesBeforeItsLineIsBack(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, last := range []int{1, 3, 7} {
		for _, phase := range []float64{0.1, 0.3} {
			t.Run(fmt.Sprint(last+1, " are cut off at ", phase), func(t *testing.T) {
				play(t, func(w *world) {
					w.strand()
					w.phase(phase)
					w.acceptLosses(1)
					w.run(0.05)
					w.move(1, span(0, last)...)
					w.staysShort()
					w.throughout(0, []string{shortOf(10)}, func() { w.run(3) }) // the word does cover the two that this side lacked
				})
			})
		}
	}
}

func TestALoneAnswersWordCoversNoCutThatComesWhileItsRouterIsOff(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, off := range []float64{0, 5} {
		t.Run(fmt.Sprint("for ", off), func(t *testing.T) {
			play(t, func(w *world) {
				w.strand()
				w.phase(0.3)
				word := w.acceptLosses(1)
				w.crash(1)
				w.move(1, span(0, 3)...)
				w.run(off)
				w.start(1)
				w.routers[1].node.ResumeWord(w.now, word)
				w.staysShort()
			})
		})
	}
}

func TestARebootedRoutersWordCoversNoCutThatComesBeforeItsLineIsUp(t *testing.T) {
	play(t, func(w *world) {
		w.launch(12)
		w.crash(11)
		w.await(0, shortOf(12))
		w.phase(0.3)
		w.move(2, 1)
		w.start(1)
		w.acceptLosses(1)
		w.run(0.05)
		w.move(1, 0, 2, 3)
		w.run(0.7)
		w.move(1, 1)
		w.staysShort()
	})
}

func TestALoneAnswersWordCoversWhatTheOthersLackedToo(t *testing.T) {
	play(t, func(w *world) {
		w.strand()
		w.phase(0.2)
		w.acceptLosses(1)
		w.move(0, 1)
		w.await(0, whole(11))
	})
}

func TestALoneRoutersWordActsThoughTheDisksWereJustWritten(t *testing.T) {
	play(t, func(w *world) {
		w.launch(12)
		w.crash(1)
		for w.routers[4].saver.OnDisk().Memory.Count != 11 {
			w.run(0.05)
		}
		w.crash(span(0, 11)...)
		w.start(1)
		w.acceptLosses(1)
		w.start(0, 2, 3, 4, 5)
		w.await(2, whole(6))
	})
}
