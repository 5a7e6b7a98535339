package labeltest

import (
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// As in replaceUnderAFall, but the six are cut off, and three of those come back in place of the three that were lost first.
// Each census is that of bug 2741's history, so a rule over counts that ends the label there ends it here.
func TestTheReturnOfLaterLossesMakesUpNoHalfWhileTheFirstAreAway(t *testing.T) {
	testenv.Long(t)
	play(t, func(w *world) {
		w.launch(10)
		w.move(1, 7, 8, 9)
		w.await(0, shortOf(10))
		for i := 1; i <= 6; i++ {
			w.move(2+i, i)
			w.start(i + 9)
			w.run(2.5)
		}
		w.move(2, 13, 14, 15)
		w.await(0, shortOf(10))
		w.move(0, 1, 2, 3, 13, 14, 15)
		w.await(0, shortOf(10))
		if m := w.routers[0].node.Saved().Memory; m.Count != 10 || !m.Minority() || w.engine != seats && m.Newcomers != 6 {
			w.Errorf("it counts %d, of which %d are new", m.Count, m.Newcomers)
		}
	})
}

// As in bug 2285's history, but router 3 crashes just as one that was written off is counted again. The size that router 4 is missed from never had it.
func TestAPoliteStopAfterACrashThatNoCountShowedHidesNoLaterLoss(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.move(1, 9)
		w.await(0, shortOf(10))
		w.phase(0.3)
		w.acceptLosses(0)
		w.await(0, whole(9))
		w.phase(0.3)
		w.move(0, 9)
		w.throughout(0, []string{whole(9)}, func() {
			w.run(1)
			w.crash(3)
			w.run(3)
		})
		w.crash(4)
		w.await(0, shortOf(9))
		w.start(3)
		w.await(0, whole(9))
		w.stop(3)
		w.await(0, shortOf(9))
	})
}
