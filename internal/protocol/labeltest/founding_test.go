package labeltest

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/protocol"
)

func (w *world) found(i int, expected uint32) {
	w.Helper()
	if !w.routers[i].node.Found(w.now, protocol.Founding{Expected: expected}) {
		w.Fatalf("router %d is in a mesh already", i)
	}
}

// refuse wants routers to go on refusing, as ones that have not joined.
func (w *world) refuse(routers ...int) {
	w.Helper()
	w.run(6)
	for _, i := range routers {
		if result, refusal := w.routers[i].node.Latest(w.now); result != nil || refusal.Reason != protocol.ReasonNotJoined {
			w.Fatalf("router %d serves %+v, or refuses because %v", i, result, refusal.Reason)
		}
	}
}

func TestRoutersThatWaitedAreAllInTheFirstAnswer(t *testing.T) {
	for _, phase := range []float64{0.01, 0.1, 0.2, 0.3, 0.4, 0.45, 0.49} {
		t.Run(fmt.Sprint("founded at ", phase), func(t *testing.T) {
			play(t, func(w *world) {
				w.listed = true
				w.routers[7].hub, w.routers[8].hub = 6, 7
				w.start(span(0, 8)...)
				w.refuse(span(0, 8)...)
				w.phase(phase)
				w.found(0, 0)
				w.throughout(0, []string{whole(9)}, func() { w.run(2) })
				if w.routers[8].node.Found(w.now, protocol.Founding{}) {
					w.Error("a member has founded a mesh")
				}
			})
		})
	}
}

func TestARouterThatIsNobodysContactMayFound(t *testing.T) {
	play(t, func(w *world) {
		w.listed, w.routers[3].dialed = true, map[int]bool{}
		w.start(span(0, 20)...)
		w.refuse(0)
		w.found(3, 0)
		w.throughout(3, []string{whole(21)}, func() { w.run(3) })
	})
}

func TestAWipedHubBehindACutFoundsNoSecondMesh(t *testing.T) {
	play(t, func(w *world) {
		w.launch(5)
		w.crash(0)
		w.move(1, 0, 5)
		w.listed, w.routers[0].disk = true, nil
		w.start(0, 5)
		w.refuse(0, 5)
		w.move(0, 0, 5)
		w.await(0, whole(6))
	})
}

func TestRoutersThatNameOnlyEachOtherFoundNoMesh(t *testing.T) {
	play(t, func(w *world) {
		w.routers[0].hub, w.routers[1].hub = 1, 2
		w.start(0, 1, 2)
		w.refuse(0, 1, 2)
	})
}

func TestARouterThatRanAloneOnlyJoinsOnceItHasAContact(t *testing.T) {
	play(t, func(w *world) {
		w.launch(1)
		w.routers[0].hub, w.routers[1].hub = 1, 1
		for range 2 {
			w.start(0)
			w.refuse(0)
		}
		w.start(1)
		w.await(0, whole(2))
	})
}

func TestAMeshGoesOnThoughAllRestartBeforeItsFirstAnswer(t *testing.T) {
	play(t, func(w *world) {
		w.start(span(0, 5)...)
		w.run(0.5)
		w.move(1, 4, 5)
		w.start(span(0, 5)...)
		if w.engine == seats { // a pass has made them members
			w.await(4, shortOf(6))
		} else {
			w.refuse(4, 5)
		}
		w.await(1, whole(4))
	})
}

func TestAMeshIsShortOfItsExpectedSizeUntilOverHalfHaveCome(t *testing.T) {
	play(t, func(w *world) {
		w.listed = true
		w.start(span(0, 3)...)
		w.found(0, 20)
		w.run(0.6)
		w.crash(0)
		w.throughout(3, []string{shortOf(20)}, func() { w.run(8) })
		for i := range w.routers {
			w.routers[i].hub = 1
		}
		w.start(span(4, 8)...)
		w.await(8, shortOf(20))
		w.start(span(9, 14)...)
		w.await(8, whole(14))
	})
}

func TestRoutersThatStartDuringTheFirstEpochAreNotMissed(t *testing.T) {
	for _, late := range []float64{0.5, 1.1, 1.25, 1.35, 1.44} {
		t.Run(fmt.Sprint(late, " epochs late"), func(t *testing.T) {
			play(t, func(w *world) {
				w.start(0, 1)
				w.run(late)
				w.start(span(2, 9)...)
				w.throughout(0, []string{whole(2), whole(10)}, func() { w.run(4) })
			})
		})
	}
}

func TestARouterThatMovesBeforeTheFirstAnswerIsHeardOfOnce(t *testing.T) {
	t.Parallel()
	const beforeAPass, afterAPass = 0.3, 0.7
	for _, cutAfter := range []float64{beforeAPass, afterAPass} {
		t.Run(fmt.Sprint(cutAfter), func(t *testing.T) {
			play(t, func(w *world) {
				w.start(span(0, 5)...)
				w.run(0.2)
				w.crash(3, 4, 5)
				for i := 3; i <= 5; i++ {
					w.routers[i+10].disk = w.routers[i].disk
					w.start(i + 10)
				}
				w.run(cutAfter)
				w.move(1, 1)
				if w.engine == seats && cutAfter == beforeAPass { // it knows only of a founder
					w.run(4)
					w.throughout(1, []string{shortOf(2), shortOf(6)}, func() { w.run(1) })
					return
				}
				w.await(1, shortOf(6))
			})
		})
	}
}

func TestTwoFoundingsThatMeetAreReportedAndTwoSidesAreNot(t *testing.T) {
	play(t, func(w *world) {
		w.listed = true
		w.move(1, 10, 11)
		w.routers[11].hub = 10
		w.start(append(span(0, 5), 10, 11)...)
		w.found(0, 0)
		w.found(10, 0)
		w.await(11, whole(2))
		w.move(2, 4, 5)
		w.await(5, shortOf(6))
		w.move(0, 4, 5, 10, 11)
		w.await(11, whole(8))
		for i, want := range map[int]uint32{0: 0, 5: 0, 10: 2, 11: 2} {
			if got := w.routers[i].node.Status(w.now).MergedFrom; got != want {
				t.Errorf("router %d reports a former mesh of %d, want %d", i, got, want)
			}
		}
	})
}

func TestAWordBeforeTheFirstAnswerEndsTheWaitForTheExpected(t *testing.T) {
	t.Parallel()
	for _, after := range []float64{0, 0.3, 0.8, 1.2, 1.44} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint("given after ", after, ", restart ", restart), func(t *testing.T) {
				play(t, func(w *world) {
					w.listed = true
					w.start(span(0, 3)...)
					w.found(0, 40)
					w.run(after)
					word := w.acceptLosses(0)
					if restart && after > 0 {
						w.start(0)
						w.routers[0].node.ResumeWord(w.now, word)
					}
					w.await(1, whole(4))
					w.move(1, 1)
					w.await(1, shortOf(4))
				})
			})
		}
	}
}

func TestAWordBeforeTheFirstAnswerCoversNoRouterThatHasComeByThen(t *testing.T) {
	t.Parallel()
	for _, after := range []float64{0, 0.3} {
		t.Run(fmt.Sprint("given after ", after), func(t *testing.T) {
			play(t, func(w *world) {
				w.listed = true
				w.start(0)
				w.found(0, 40)
				w.start(span(1, 8)...)
				w.run(after)
				w.acceptLosses(0)
				w.run(0.6 - after)
				w.move(1, 0, 1, 2)
				w.await(0, shortOf(9))
			})
		})
	}
}

func TestAWordWithoutAnAnswerEndsTheWaitForTheExpected(t *testing.T) {
	play(t, func(w *world) {
		w.listed = true
		w.start(span(0, 3)...)
		w.found(0, 40)
		w.await(0, shortOf(40))
		w.start(span(0, 3)...)
		w.run(0.3)
		w.acceptLosses(0)
		w.await(1, whole(4))
	})
}

func TestBothSidesOfANewMeshAreLabeled(t *testing.T) {
	play(t, func(w *world) {
		for i := range 14 {
			w.startAt(max(i-1, 0), i)
			w.run(0.01)
		}
		w.run(0.3)
		w.move(1, span(8, 13)...)
		w.await(0, shortOf(14))
		w.await(13, shortOf(14))
		if w.routers[0].node.Saved().Memory.Minority() {
			w.Error("8 of 14 are a minority, whose label never ends")
		}
		w.move(0, span(8, 13)...)
		w.await(0, whole(14))
	})
}

func TestARouterThatIsSetUpAnewBeforeTheFirstAnswerIsNotMissed(t *testing.T) {
	play(t, func(w *world) {
		w.start(0, 1, 2)
		w.run(0.3)
		w.routers[2].disk = nil
		w.start(2)
		w.await(0, whole(3))
	})
}

func TestAMinorityOfANewMeshIsLabeledThoughAllOfItRestarts(t *testing.T) {
	play(t, func(w *world) {
		w.start(span(0, 8)...)
		w.run(0.6)
		w.move(1, 0, 1, 2)
		w.start(0, 1, 2)
		w.await(1, shortOf(9))
		w.move(0, 0, 1, 2)
		w.await(1, whole(9))
	})
}

func TestAWordBeforeTheFirstAnswerCoversRoutersThatCameAndAreGone(t *testing.T) {
	t.Parallel()
	for _, left := range []int{3, 7} {
		for _, expected := range []uint32{0, 30} {
			for _, restart := range []bool{false, true} {
				t.Run(fmt.Sprint(left, " of 10 are left, ", expected, " expected, restart ", restart), func(t *testing.T) {
					play(t, func(w *world) {
						w.listed = true
						w.start(0)
						w.found(0, expected)
						w.start(span(1, 9)...)
						w.run(0.3)
						w.crash(span(left, 9)...)
						w.run(0.7)
						if word := w.acceptLosses(2); restart {
							w.start(2)
							w.routers[2].node.ResumeWord(w.now, word)
						}
						w.await(0, whole(left))
					})
				})
			}
		}
	}
}
