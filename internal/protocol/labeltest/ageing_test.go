package labeltest

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// The disks were last written 30 hours ago, and the clocks come back a little before that.
func TestAFallOnStaleClocksOutlastsABootWithRightOnes(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const steady = 30 * time.Hour
	for _, before := range []time.Duration{time.Minute, time.Hour} {
		for _, boots := range []int{0, 1} {
			t.Run(fmt.Sprint(before, " before, further such boots: ", boots), func(t *testing.T) {
				play(t, func(w *world) {
					w.launch(8)
					w.crash(span(0, 7)...)
					w.now += steady
					w.bootWith(lag(steady+5*epoch+before), span(0, 7)...)
					w.await(0, whole(8))
					w.crash(5, 6, 7)
					w.await(0, shortOf(8))
					for range boots {
						w.bootWith(lag(-w.ahead), span(0, 4)...)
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
}

func TestADayWithoutPowerEndsAFallOnClocksThatWereSeenToBeSet(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, past := range map[string]func(*world){
		"they were fast": func(w *world) { w.ahead = 15 * epoch; w.launch(8) },
		"they were stale": func(w *world) {
			w.launch(8)
			w.bootWith(lag(time.Hour), span(0, 7)...)
			w.await(0, whole(8))
		},
		"they were stale, and a time service vouches for them after a further boot": func(w *world) {
			w.launch(8)
			w.bootWith(lag(time.Hour), span(0, 6)...)
			w.await(0, shortOf(8))
			w.bootWith(lag(-time.Second), span(0, 7)...)
			w.run(0.2)
			w.routers[3].node.ConfirmTime()
			w.await(0, whole(8))
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				past(w)
				w.timeComes()
				w.run(3)
				w.await(0, whole(8))
				w.bootWith(lag(-time.Second), span(0, 4)...)
				w.await(0, shortOf(8))
				w.crash(span(0, 4)...)
				w.now += 25 * time.Hour
				w.start(span(0, 4)...)
				w.await(0, whole(5))
			})
		})
	}
}

func TestARollingRestartOntoLaterClocksEndsNoFall(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, apart := range []float64{0.01, 0.05, 0.1, 0.25, 0.5, 1} {
		t.Run(fmt.Sprint(apart, " epochs apart"), func(t *testing.T) {
			play(t, func(w *world) {
				w.launch(8)
				w.crash(5, 6, 7)
				w.await(0, shortOf(8))
				for i := range 5 {
					w.stop(i)
					w.routers[i].fast = 30 * time.Hour
					w.start(i)
					w.run(apart)
				}
				w.await(0, shortOf(8))
			})
		})
	}
}

func TestADayWithoutPowerEndsAFallOnClocksThatWereSetUnseen(t *testing.T) {
	play(t, func(w *world) {
		w.launch(8)
		w.bootWith(lag(time.Hour), span(0, 4)...)
		w.await(0, shortOf(8))
		w.bootWith(lag(-time.Second), span(0, 4)...)
		w.await(0, shortOf(8))
		w.crash(span(0, 4)...)
		w.now += 25 * time.Hour
		w.start(span(0, 4)...)
		w.knownBug(2744, 0, whole(5))
	})
}
