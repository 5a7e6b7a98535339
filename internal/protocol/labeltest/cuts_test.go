package labeltest

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

func TestALeaveAroundAShortCutIsTakenOffOnce(t *testing.T) {
	testenv.Long(t)
	for _, leaver := range []int{5, 8} {
		for step := range 5 {
			t.Run(fmt.Sprint("router ", leaver, " at step ", step), func(t *testing.T) {
				play(t, func(w *world) {
					w.launch(9)
					w.phase(0.2)
					// The cut covers an epoch's end, so the three hear of an answer that they may not serve.
					for i, side := range []int{0, 1, 1, 0, 0} {
						if w.move(side, 6, 7, 8); i == step {
							w.stop(leaver)
							w.crash(1)
						}
						w.run(0.11)
					}
					w.run(2)
					w.throughout(6, []string{shortOf(8), shortOf(9)}, func() { w.run(2) })
				})
			})
		}
	}
}
