package labeltest

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

func TestTheFirstOfFiveFallsEndsAfterItsOwnDay(t *testing.T) {
	testenv.Long(t)
	play(t, func(w *world) {
		w.launch(30)
		// All are without power between the falls. The first two are the nearest, and are joined.
		for i, hours := range []int{3, 5, 5, 5, 7} {
			left := 27 - 3*i
			w.crash(span(left, left+2)...)
			w.run(2.5)
			w.crash(span(0, left-1)...)
			w.now, w.packets = w.now+time.Duration(hours)*time.Hour, nil
			w.start(span(0, left-1)...)
			w.run(2)
		}
		w.throughout(0, []string{shortOf(27)}, func() { w.run(1) })
	})
}
