package labeltest

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// lag is how far behind the clocks come back from a power cut.
type lag time.Duration

const (
	unset lag = 0
	stale     = lag(72 * time.Hour)
)

var lags = map[string]lag{"unset": unset, "stale": stale}

// bootWith cuts the power of all, and starts some with wrong clocks.
func (w *world) bootWith(clocks lag, routers ...int) {
	w.crash(span(0, len(w.routers)-1)...)
	w.run(1)
	w.ahead = -time.Duration(clocks)
	w.clocks(clocks != unset)
	w.start(routers...)
}

func (w *world) timeComes() {
	w.ahead = 0
	w.clocks(true)
}

// growUnder has 3 of a mesh that grew from 4 to 12 on wrong clocks. Router 3 has been off since before that.
func (w *world) growUnder(clocks lag) {
	w.Helper()
	w.launch(4)
	w.bootWith(clocks, 0, 1, 2)
	w.await(0, shortOf(4))
	w.start(span(4, 12)...)
	w.await(0, whole(12))
	w.crash(span(4, 12)...)
	w.await(0, shortOf(12))
}

func TestADiskThatComesWithTheTimeErasesNoPastOfWrongClocks(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, history := range map[string]func(*world, lag) (late int, want string){
		"it is from when the mesh was small": func(w *world, clocks lag) (int, string) {
			w.launch(4)
			w.stop(3)
			w.start(span(4, 12)...)
			w.await(0, whole(12))
			for range 2 {
				w.bootWith(clocks, 0, 1, 2)
				w.await(0, shortOf(12))
			}
			return 3, shortOf(12)
		},
		"the mesh has grown since": func(w *world, clocks lag) (int, string) {
			w.growUnder(clocks)
			return 3, shortOf(12)
		},
		"a word was given since": func(w *world, clocks lag) (int, string) {
			w.launch(12)
			w.bootWith(clocks, span(0, 6)...)
			w.await(0, shortOf(12))
			w.acceptLosses(0)
			w.await(0, whole(7))
			return 11, whole(8)
		},
	} {
		for kind, clocks := range lags {
			t.Run(name+", "+kind, func(t *testing.T) {
				play(t, func(w *world) {
					late, want := history(w, clocks)
					w.timeComes()
					w.start(late)
					w.await(0, want)
				})
			})
		}
	}
}

func TestDisksFromUnsetClocksPrevailOverAnEarlierOne(t *testing.T) {
	play(t, func(w *world) {
		w.growUnder(unset)
		w.timeComes()
		w.start(span(0, 3)...)
		w.await(0, shortOf(12))
	})
}

func TestDisksFromStaleClocksPrevailOverAnEarlierOne(t *testing.T) {
	play(t, func(w *world) {
		w.growUnder(stale)
		w.timeComes()
		w.start(span(0, 3)...)
		w.await(0, shortOf(12))
	})
}

func TestTheFirstRouterUpOverridesNoLaterDiskThoughItsClockIsBehind(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for kind, clocks := range lags {
		for _, timed := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, ", set before the others come: ", timed), func(t *testing.T) {
				play(t, func(w *world) {
					w.launch(4)
					w.stop(0)
					w.startAt(1, span(4, 12)...)
					w.await(1, whole(12))
					w.bootWith(clocks, 0)
					if w.await(0, shortOf(4)); timed {
						w.timeComes()
						w.await(0, shortOf(4))
					}
					w.start(1)
					w.await(0, shortOf(12))
					w.start(span(2, 12)...)
					w.await(0, whole(13))
				})
			})
		}
	}
}

func TestOldDisksOutvoteNoSideThatRunsOnWrongClocks(t *testing.T) {
	t.Parallel()
	for kind, clocks := range lags {
		t.Run(kind, func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(7)
				w.stop(2, 3, 4)
				w.start(span(7, 14)...)
				w.await(0, whole(12))
				w.bootWith(clocks, 0, 1)
				w.await(0, shortOf(12))
				w.start(2, 3, 4)
				w.await(0, shortOf(12))
			})
		})
	}
}

func TestAWordOnUnsetClocksOutlastsASecondSuchBoot(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.crash(span(0, 4)...)
		w.run(30)
		w.start(8)
		w.run(4)
		w.bootWith(unset, span(0, 4)...)
		w.await(0, shortOf(10))
		w.acceptLosses(0)
		w.await(0, whole(5))
		w.bootWith(unset, span(0, 3)...)
		w.await(0, shortOf(5))
		w.timeComes()
		w.await(0, shortOf(5))
		w.start(9)
		w.run(3)
		w.start(4)
		w.await(0, whole(6))
	})
}

func TestALeaveOnUnsetClocksOverridesNoLaterDisk(t *testing.T) {
	t.Parallel()
	for _, reboots := range []bool{false, true} {
		t.Run(fmt.Sprint("a second such boot: ", reboots), func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(4)
				w.stop(0, 3)
				w.startAt(1, span(4, 13)...)
				w.await(1, whole(12))
				w.bootWith(unset, 0, 3)
				w.await(0, shortOf(4))
				w.stop(3)
				if w.run(3); reboots {
					w.bootWith(unset, 0)
					w.run(4)
				}
				w.timeComes()
				w.run(5)
				w.start(1, 2, 4)
				w.await(0, shortOf(12))
			})
		})
	}
}

// The disks were last written 30 hours ago, as in any steady mesh. Five of eight boot, and soon lose power again.
func TestALabelThatBeganOnWrongClocksOutlastsABootWithRightOnes(t *testing.T) {
	t.Parallel()
	const steady = 30 * time.Hour
	for name, c := range map[string]struct {
		clocks lag
		timed  bool
	}{"unset, then set": {unset, true}, "slow, then set": {lag(steady), true}, "never set": {unset, false}, "slow, and never set": {lag(steady + time.Hour), false}} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(8)
				w.crash(span(0, 7)...)
				w.now += steady
				w.bootWith(c.clocks, span(0, 4)...)
				if w.await(0, shortOf(8)); c.timed {
					w.timeComes()
					w.run(3)
					w.await(0, shortOf(8))
				}
				w.crash(span(0, 4)...)
				w.timeComes()
				w.start(span(0, 4)...)
				w.await(0, shortOf(8))
			})
		})
	}
}

func TestADayWithoutPowerEndsAFallThoughTheClocksWereOnceSetBack(t *testing.T) {
	play(t, func(w *world) {
		w.ahead = 15 * epoch
		w.launch(8)
		w.ahead = 0
		w.run(3)
		w.await(0, whole(8))
		w.crash(5, 6, 7)
		w.await(0, shortOf(8))
		w.crash(span(0, 4)...)
		w.now += 25 * time.Hour
		w.start(span(0, 4)...)
		w.await(0, whole(5))
	})
}
