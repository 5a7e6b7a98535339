package labeltest

import "testing"

// As in replaceUnderAFall, but the six are cut off, and three of those come back in place of the three that were lost first.
// Each census is that of bug 2741's history, so a rule over counts that ends the label there ends it here.
func TestTheReturnOfLaterLossesMakesUpNoHalfWhileTheFirstAreAway(t *testing.T) {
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
		if m := w.routers[0].node.Saved().Memory; m.Count != 10 || m.Newcomers != 6 {
			w.Errorf("it counts %d, of which %d are new", m.Count, m.Newcomers)
		}
	})
}
