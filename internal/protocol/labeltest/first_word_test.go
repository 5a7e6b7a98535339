package labeltest

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// firstWord is given at the first router up after a power cut. Its disk is the oldest, and from when the mesh had knew routers.
type firstWord struct {
	clock             lag
	knew              int
	answers, restarts bool
}

// play ends as three more of the mesh's seven boot, with the right time.
func (c firstWord) play(w *world) {
	w.launch(c.knew)
	w.crash(1)
	w.start(span(c.knew, 6)...)
	w.run(4)
	w.bootWith(c.clock, 1)
	w.run(0.05)
	first, word := &w.routers[1], w.acceptLosses(1)
	if c.answers {
		w.await(1, whole(1))
	}
	if needed := first.node.Needs(word, first.saver.OnDisk().Memory); c.restarts {
		if w.start(1); needed {
			first.node.ResumeWord(w.now, word)
		}
	}
	w.timeComes()
	w.start(0, 2, 3)
}

func TestTheFirstRoutersWordActsWhateverItsClockSays(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const fast = lag(-5 * time.Hour)
	for _, clock := range []lag{unset, stale, fast} {
		for form := range 8 {
			c := firstWord{clock, 3 + 4*(form&1), form&2 != 0, form&4 != 0}
			t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
				play(t, func(w *world) {
					// Nothing on the disks shows whether the mesh grew before the word or after it.
					if c.play(w); c.knew == 3 && c.restarts && clock != fast {
						w.knownBug(620, 2, whole(4))
						return
					}
					if c.knew == 3 && c.restarts {
						w.openOn(seats, 620)
					}
					w.await(2, whole(4))
					w.crash(3)
					w.await(2, shortOf(4))
				})
			})
		}
	}
}

func TestTheFirstRoutersWordCoversNoneThatJoinedAfterIt(t *testing.T) {
	t.Parallel()
	for name, clock := range lags {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(3)
				w.bootWith(clock, 1)
				word := w.acceptLosses(1)
				w.crash(1)
				w.timeComes()
				w.start(0, 2, 3, 4, 5, 6)
				w.await(0, whole(6))
				w.crash(span(0, 6)...)
				w.start(span(0, 3)...)
				w.routers[1].node.ResumeWord(w.now, word)
				w.await(2, shortOf(6))
			})
		})
	}
}

func TestWithinOneBootTheUptimeTellsWhetherTheMeshGrewBeforeTheWord(t *testing.T) {
	t.Parallel()
	for name, clock := range lags {
		for grewBefore, want := range map[bool]string{true: whole(4), false: shortOf(6)} {
			t.Run(fmt.Sprint(name, " ", want), func(t *testing.T) {
				play(t, func(w *world) {
					growWithout1 := func() {
						w.crash(1)
						w.timeComes()
						w.start(0, 2, 3, 4, 5, 6)
						w.await(0, whole(6))
						w.crash(span(0, 6)...)
					}
					if w.launch(3); grewBefore {
						growWithout1()
					}
					w.bootWith(clock, 1)
					word, given := w.acceptLosses(1), w.now
					if !grewBefore {
						growWithout1()
					}
					w.start(1)
					w.routers[1].node.ResumeWordOfAge(w.now, word, w.now-given)
					w.timeComes()
					w.start(0, 2, 3)
					w.await(2, want)
				})
			})
		}
	}
}

func TestTheWordOfARouterThatRunsOnAloneCoversNoneThatJoinedAfterIt(t *testing.T) {
	t.Parallel()
	for name, clock := range lags {
		for _, later := range []float64{0, 1, 5} {
			t.Run(fmt.Sprint(name, later), func(t *testing.T) {
				play(t, func(w *world) {
					w.launch(3)
					w.bootWith(clock, 1)
					w.move(1, 1)
					w.acceptLosses(1)
					w.timeComes()
					w.run(later)
					w.start(0, 2, 3, 4, 5, 6)
					w.await(0, whole(6))
					w.crash(0, 2, 3, 4, 5, 6)
					w.move(0, 1)
					w.start(0, 2, 3)
					w.await(2, shortOf(6))
				})
			})
		}
	}
}

func TestTheFirstRoutersWordActsThoughTheTimeNeverComes(t *testing.T) {
	t.Parallel()
	for name, clock := range lags {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(3)
				w.crash(1)
				w.start(span(3, 6)...)
				w.run(4)
				w.bootWith(clock, 1)
				w.acceptLosses(1)
				w.await(1, whole(1))
				w.start(0, 2, 3)
				w.openOn(seats, 620)
				w.await(2, whole(4))
			})
		})
	}
}
