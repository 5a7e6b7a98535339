package labeltest

import (
	"testing"
	"time"
)

func TestOpenAFallOnStaleClocksOutlastsABootWithRightOnes(t *testing.T) {
	play(t, func(w *world) {
		const steady = 30 * time.Hour
		w.launch(8)
		w.crash(span(0, 7)...)
		w.now += steady
		w.bootWith(lag(steady+time.Hour), span(0, 7)...)
		w.await(0, whole(8))
		w.crash(5, 6, 7)
		w.await(0, shortOf(8))
		w.crash(span(0, 4)...)
		w.timeComes()
		w.start(span(0, 4)...)
		w.knownBug(2640, 0, shortOf(8))
	})
}

func TestOpenADayWithoutPowerEndsAFallThatBeganAtABootThoughTheClocksWereOnceSetBack(t *testing.T) {
	play(t, func(w *world) {
		w.ahead = 15 * epoch
		w.launch(8)
		w.ahead = 0
		w.run(3)
		w.await(0, whole(8))
		w.crash(span(0, 7)...)
		w.run(1)
		w.start(span(0, 4)...)
		w.await(0, shortOf(8))
		w.crash(span(0, 4)...)
		w.now += 25 * time.Hour
		w.start(span(0, 4)...)
		w.knownBug(2641, 0, whole(5))
	})
}
