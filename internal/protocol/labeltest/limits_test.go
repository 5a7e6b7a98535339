package labeltest

import (
	"testing"
	"time"
)

// Each of these has a twin history with the same packets and disks, in which the label that is given is right.

func TestOpenAnOldMinorityKeepsItsLabelBesideALargerBench(t *testing.T) {
	play(t, func(w *world) {
		w.oldMinority()
		w.bench(span(12, 14))
		w.startAt(11, span(12, 14)...)
		w.run(3)
		w.move(0, span(12, 14)...)
		w.knownBug(601, 11, shortOf(12))
	})
}

func TestOpenAMeshThatNoCutHasSplitIsWhole(t *testing.T) {
	play(t, func(w *world) {
		w.launch(10)
		w.crash(9)
		w.knownBug(2307, 0, whole(9))
	})
}

// The clocks stand still for 30 hours without power, and are set during a second, short power cut.
func TestOpenAFallOutlastsClocksThatAreSetWithoutPower(t *testing.T) {
	play(t, func(w *world) {
		const off = 30 * time.Hour
		w.launch(8)
		w.crash(span(0, 7)...)
		w.now += off
		w.bootWith(lag(off), span(0, 4)...)
		w.await(0, shortOf(8))
		w.crash(span(0, 4)...)
		w.timeComes()
		w.start(span(0, 4)...)
		w.knownBug(2400, 0, shortOf(8))
	})
}
