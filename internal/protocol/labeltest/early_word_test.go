package labeltest

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/testenv"
)

// fastWord is one that a lone router has dated so many ids ahead.
func (w *world) fastWord(i int, ids int64) protocol.Word {
	word := w.routers[i].node.WordFor(w.now)
	word.Date, word.Count = word.Date+ids, 1
	return word
}

func TestAWordFromAheadIsDroppedThoughNoOtherIsGiven(t *testing.T) {
	play(t, func(w *world) {
		w.launch(7)
		w.routers[1].node.AcceptLosses(w.now, w.fastWord(1, 16))
		w.move(1, 0, 1)
		w.run(6)
		w.await(0, shortOf(7))
	})
}

func TestAWordFromAheadMasksNoOtherWhileItIsHeld(t *testing.T) {
	play(t, func(w *world) {
		w.launch(7)
		fast := w.fastWord(1, 400)
		w.crash(5, 6)
		w.await(0, shortOf(7))
		w.acceptLosses(0)
		hold := func() {
			for range 100 {
				w.routers[1].node.AcceptLosses(w.now, fast)
				w.run(0.02)
			}
		}
		hold()
		w.throughout(0, []string{whole(5)}, hold)
	})
}

func TestAWordIsNeededUntilTheDiskHoldsItsEffect(t *testing.T) {
	play(t, func(w *world) {
		w.launch(3)
		w.crash(2)
		w.await(0, shortOf(3))
		r := &w.routers[0]
		labeled, word := r.saver.OnDisk().Memory, w.acceptLosses(0)
		w.await(0, whole(2))
		if before, after := r.node.Needs(word, labeled), r.node.Needs(word, r.saver.OnDisk().Memory); !before || after {
			w.Errorf("it is needed beside the labeled disk: %v, and beside the whole one: %v", before, after)
		}
	})
}

func TestAWordWithoutAnAnswerActsThoughItsRoutersClockIsFast(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.crash(span(0, 9)...)
		w.run(3)
		w.ahead = 30 * epoch
		w.start(0)
		w.acceptLosses(0)
		w.ahead = 0
		w.start(span(1, 5)...)
		w.await(1, whole(6))
	})
}

func TestAWordWithoutAnAnswerActsThoughOtherDisksAreLater(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.crash(0)
		w.run(3)
		w.crash(span(1, 9)...)
		w.run(3)
		w.start(span(0, 5)...)
		w.run(0.5)
		w.acceptLosses(0)
		w.await(1, whole(6))
	})
}

func TestALoneRoutersWordActsThoughItsDiskIsTheOldest(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		// off is for how many epochs nobody runs, and alone for how many the first router does.
		off, alone float64
		ahead      time.Duration
	}{
		"the others come at once":      {3, 0.1, 0},
		"it answers first":             {3, 4, 0},
		"just after their last answer": {0.05, 4, 0},
		"its clock is slow":            {3, 0, -30 * epoch},
		"its clock is fast":            {3, 0, 30 * epoch},
	} {
		t.Run(name, func(t *testing.T) {
			for _, early := range []int{9, 3} {
				t.Run(fmt.Sprint("it knew of ", early), func(t *testing.T) {
					play(t, func(w *world) {
						w.launch(early)
						w.crash(1)
						w.start(span(early, 11)...)
						for w.routers[4].saver.OnDisk().Memory.Count != 11 {
							w.run(0.05)
						}
						w.crash(span(0, 11)...)
						w.run(c.off)
						w.ahead = c.ahead
						w.start(1)
						w.run(0.05)
						w.acceptLosses(1)
						w.run(c.alone)
						w.ahead = 0
						w.start(0, 2, 3, 4, 5)
						w.await(2, whole(6))
						w.crash(3, 4, 5)
						w.await(2, shortOf(6))
					})
				})
			}
		})
	}
}

func TestALoneRoutersWordActsAfterAnUnsetBoot(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.crash(span(0, 9)...)
		w.clocks(false)
		w.start(0)
		w.acceptLosses(0)
		w.start(span(1, 5)...)
		w.await(1, whole(6))
	})
}

func TestAWordWithoutAnAnswerCoversNoRouterThatItsDiskNeverKnew(t *testing.T) {
	play(t, func(w *world) {
		w.launch(4)
		w.stop(1)
		w.start(span(4, 11)...)
		w.await(0, whole(11))
		w.crash(span(0, 11)...)
		w.run(1)
		w.start(span(0, 11)...)
		w.run(0.4)
		w.acceptLosses(1)
		w.run(0.4)
		w.move(1, span(0, 4)...)
		w.run(2)
		w.await(0, shortOf(11))
	})
}

func TestAWordBeforeTheLineIsUpCoversNoLaterCutOfASideThatRanOn(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, cutAfter := range []float64{0.15, 0.3, 0.6} {
		t.Run(fmt.Sprint("a cut after ", cutAfter), func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(12)
				w.crash(11)
				w.await(0, shortOf(12))
				w.phase(0.4)
				w.move(2, 1)
				w.start(1)
				w.run(0.12)
				w.acceptLosses(1)
				w.move(0, 1)
				w.run(cutAfter)
				w.move(1, span(0, 3)...)
				w.run(3)
				w.throughout(0, []string{shortOf(10), shortOf(11), shortOf(12)}, func() { w.run(3) })
			})
		})
	}
}

func TestALoneRoutersWordActsThoughItAnswersByAnUnsetClockFirst(t *testing.T) {
	t.Parallel()
	for _, othersSet := range []bool{true, false} {
		for _, after := range []float64{0.1, 0.5, 1} {
			t.Run(fmt.Sprint("given after ", after, ", others set ", othersSet), func(t *testing.T) {
				play(t, func(w *world) {
					w.launch(7)
					w.crash(span(0, 6)...)
					w.run(3)
					w.clocks(othersSet)
					w.routers[1].unsetClock = true
					w.start(1)
					w.run(after)
					w.acceptLosses(1)
					w.run(3)
					w.start(0, 2, 3, 4)
					w.await(2, whole(5))
				})
			})
		}
	}
}

// hide puts routers behind NAT. They dial all others but those that they shun.
func (w *world) hide(routers []int, shunned ...int) {
	for _, i := range routers {
		w.routers[i].dialed, w.routers[i].shuns = map[int]bool{}, shunned
	}
}

// Four of eight are behind NAT. They are on the disk of the router that gets the word, and have booted, but have not dialled it.
func TestAWordWithoutAnAnswerCoversNoSilentContactThatOthersHear(t *testing.T) {
	play(t, func(w *world) {
		hidden := span(4, 7)
		w.hide(hidden)
		w.launch(8)
		w.crash(span(0, 7)...)
		w.run(3)
		w.hide(hidden, 1)
		w.start(span(0, 7)...)
		w.run(0.5)
		w.acceptLosses(1)
		w.crash(hidden...)
		w.await(0, shortOf(8))
	})
}

// The others are running, so they pass on no tags.
func TestAWordJustAfterARebootCoversNoLaterCut(t *testing.T) {
	play(t, func(w *world) {
		w.launch(12)
		w.phase(0.1)
		w.routers[1].misses = w.engine.result
		w.start(1)
		w.run(0.1)
		w.acceptLosses(1)
		w.routers[1].misses = nil
		w.move(1, span(0, 7)...)
		w.await(0, shortOf(12))
	})
}

func TestAWordAfterAPowerCutCoversRoutersThatBootedAndAreGoneAgain(t *testing.T) {
	play(t, func(w *world) {
		w.launch(8)
		w.crash(span(0, 7)...)
		w.run(3)
		w.start(span(0, 7)...)
		w.run(0.3)
		w.crash(span(3, 7)...)
		w.run(0.7)
		w.acceptLosses(1)
		w.await(0, whole(3))
	})
}
