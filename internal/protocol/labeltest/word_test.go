package labeltest

import (
	"encoding/json"
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

func TestAWordCoversNoLaterCut(t *testing.T) {
	play(t, func(w *world) {
		w.launch(12)
		w.crash(9, 10, 11)
		w.await(1, shortOf(12))
		w.acceptLosses(1)
		w.move(1, 1, 2)
		w.await(1, shortOf(9))
		w.move(0, 1, 2)
		w.await(0, whole(9))
	})
}

func TestAnOldWordCoversNoNewLoss(t *testing.T) {
	play(t, func(w *world) {
		w.launch(12)
		w.crash(9, 10, 11)
		w.await(1, shortOf(12))
		word := w.acceptLosses(1)
		w.await(0, whole(9))
		w.start(9, 10, 11)
		w.await(0, whole(12))
		w.crash(1, 6, 7, 8)
		w.start(1)
		w.routers[1].node.ResumeWord(w.now, word)
		w.await(0, shortOf(12))
	})
}

func TestAWordEndsTheLabelOfAWipedMesh(t *testing.T) {
	play(t, func(w *world) {
		w.launch(8)
		w.crash(span(2, 7)...)
		w.start(span(8, 13)...)
		w.await(0, shortOf(8))
		w.acceptLosses(9)
		w.await(0, whole(8))
	})
}

func TestOneReturningRouterLabelsNoWholeSide(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, alone := range map[string]float64{"after answering alone": 3, "straight from the larger side": 0} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(16)
				w.move(1, span(5, 15)...)
				w.await(0, shortOf(16))
				w.acceptLosses(0)
				w.await(0, whole(5))
				w.crash(span(6, 15)...)
				w.run(alone)
				w.move(0, 5)
				w.throughout(0, []string{whole(5), whole(6)}, func() { w.await(5, whole(6)) })
			})
		})
	}
}

func TestOneReturningRouterEndsNoLabel(t *testing.T) {
	play(t, func(w *world) {
		w.launch(16)
		w.move(1, span(5, 15)...)
		w.await(0, shortOf(16))
		w.crash(span(6, 15)...)
		w.run(3)
		w.acceptLosses(5)
		w.run(1.5)
		w.move(0, 5)
		w.await(5, shortOf(16))
	})
}

func TestAWordThatAWrongClockDatedMasksNoOtherAndNeverComesDue(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		word := w.routers[1].node.WordFor(w.now)
		word.Date, word.Count = word.Date+40, 1
		w.routers[1].node.AcceptLosses(w.now, word)
		w.crash(7, 8, 9)
		w.await(0, shortOf(10))
		w.acceptLosses(0)
		w.await(0, whole(7))
		w.move(1, 0, 1)
		w.run(10)
		w.await(0, shortOf(7))
	})
}

func TestAWordActsThoughItsSideHasDoubledSince(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.crash(span(3, 9)...)
		w.await(1, shortOf(10))
		word := w.routers[1].node.WordFor(w.now)
		w.start(span(10, 16)...)
		w.run(3)
		w.routers[1].node.AcceptLosses(w.now, word)
		w.await(0, whole(10))
	})
}

func TestARouterThatMissedAWordDoesNotUndoIt(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	off, cut := func(w *world) { w.crash(6) }, func(w *world) { w.move(1, 6) }
	for name, c := range map[string]struct {
		away, back func(*world)
		pause      float64
	}{
		"up first":                   {off, func(w *world) { w.start(6) }, 0},
		"the rest return one by one": {off, func(w *world) { w.start(6) }, 2},
		"after a wiped hub":          {off, func(w *world) { w.routers[0].disk = nil; w.start(0); w.run(3); w.start(6) }, 0},
		"cut off, and never down":    {cut, func(w *world) { w.move(0, 6) }, 0},
	} {
		for ending, last := range map[string]int{"": 5, ", after a later loss": 4} {
			t.Run(name+ending, func(t *testing.T) {
				play(t, func(w *world) {
					w.launch(10)
					w.crash(7, 8, 9)
					w.await(6, shortOf(10))
					c.away(w)
					w.run(3)
					w.acceptLosses(1)
					w.await(1, whole(6))
					w.crash(span(last+1, 5)...)
					w.run(3)
					w.crash(span(0, 5)...)
					c.back(w)
					w.await(6, shortOf(10))
					for i := range 6 {
						if w.routers[i].node == nil {
							w.start(i)
							w.run(c.pause)
						}
					}
					w.await(6, whole(7))
				})
			})
		}
	}
}

func TestOneDiskFromAForgivenSideEndsNoRunningSidesLabel(t *testing.T) {
	play(t, func(w *world) {
		w.launch(11)
		w.move(1, span(5, 10)...)
		w.await(5, shortOf(11))
		w.acceptLosses(6)
		w.await(5, whole(6))
		w.crash(span(5, 10)...)
		w.run(3)
		w.move(0, 5)
		w.start(5)
		w.await(0, shortOf(11))
	})
}

func TestRoutersThatRanOnWithoutAWordYieldThoughTheRestReturnOneByOne(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, stayers := range [][]int{{7, 8}, {5, 6, 7, 8}} {
		t.Run(fmt.Sprint(stayers), func(t *testing.T) {
			play(t, func(w *world) {
				rest := span(0, stayers[0]-1)
				w.launch(12)
				w.crash(9, 10, 11)
				w.await(8, shortOf(12))
				w.move(1, stayers...)
				w.await(8, shortOf(12))
				w.acceptLosses(1)
				w.await(1, whole(len(rest)))
				w.crash(rest...)
				w.move(0, stayers...)
				for _, i := range rest {
					w.run(2.5)
					w.start(i)
				}
				w.await(8, whole(9))
			})
		})
	}
}

func TestAWordEndsTheLabelOfJoinersThatLostTheMesh(t *testing.T) {
	t.Parallel()
	for _, members := range []int{3, 12} {
		for _, after := range []float64{0.003, 0.01, 0.03} {
			t.Run(fmt.Sprint(members, " die after ", after), func(t *testing.T) {
				play(t, func(w *world) {
					w.launch(members)
					w.start(20, 21)
					w.run(after)
					w.crash(span(0, members-1)...)
					w.run(3)
					if w.engine == seats && w.routers[20].node.Saved().Outsider { // they have been in no pass, so they wait to be told
						w.found(20, 0)
						w.await(21, whole(2))
						return
					}
					w.acceptLosses(20)
					side := 1 + len(w.routers[20].node.Status(w.now).Links)
					w.await(20, whole(side))
					w.await(19+side, whole(side))
				})
			})
		}
	}
}

func TestAWordBeforeTheFirstAnswerCoversTheSilentAndNoOthers(t *testing.T) {
	t.Parallel()
	for want, later := range map[string][]int{whole(4): nil, shortOf(4): {2, 3}} {
		t.Run(want, func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(10)
				w.crash(span(0, 9)...)
				w.run(5)
				w.start(0, 1, 2, 3)
				w.run(0.5)
				w.acceptLosses(1)
				w.crash(later...)
				w.await(0, want)
			})
		})
	}
}

func TestAnOldWordLetsNoLaterRoutersMakeUpAHalf(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, missing := range [][]int{nil, {7, 8, 9}} {
		for _, late := range []float64{0, 4} {
			t.Run(fmt.Sprint("without ", missing, ", handed in after ", late), func(t *testing.T) {
				play(t, func(w *world) {
					w.launch(10)
					w.crash(missing...)
					w.run(5)
					word := w.acceptLosses(2)
					w.crash(span(0, 9)...)
					w.run(3)
					w.start(append(span(10, 16), 0, 1)...)
					w.run(late)
					w.start(2)
					w.routers[2].node.ResumeWord(w.now, word)
					w.await(0, shortOf(10-len(missing)))
				})
			})
		}
	}
}

func TestAWordCountsTheJoinersOfAnOlderDiskOnce(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.crash(span(5, 9)...)
		w.await(0, shortOf(10))
		w.start(5, 6)
		for w.routers[0].node.Saved().Memory.Joining == 0 {
			w.run(0.25)
		}
		var old [7][]byte
		for i := range old {
			old[i], _ = json.Marshal(w.routers[i].node.Saved())
		}
		w.await(0, shortOf(10))
		word := w.acceptLosses(1)
		for i, disk := range old {
			w.routers[i].disk = disk
			w.start(i)
		}
		w.routers[1].node.ResumeWord(w.now, word)
		w.await(0, whole(7))
	})
}

// The word comes just too late for a pass that a joiner makes whole, and that carries an earlier word.
func TestAWordActsThoughTheNextAnswerIsWholeWithoutIt(t *testing.T) {
	play(t, func(w *world) {
		w.launch(11)
		w.crash(10)
		w.await(0, shortOf(11))
		w.phase(0.3)
		w.crash(9)
		w.acceptLosses(1)
		w.await(0, shortOf(10))
		w.phase(0.4)
		w.start(11)
		w.run(1.1 + 0.02)
		w.acceptLosses(0)
		w.await(0, whole(10))
		w.stop(11)
		w.await(0, whole(9))
	})
}
