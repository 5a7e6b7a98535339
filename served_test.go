package tidepool

import (
	"testing"
	"time"
)

func TestAnIDThatWasServedIsLeftBehindOnceItLiesHalfAnEpochAhead(t *testing.T) {
	end := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	for _, steps := range []int64{2, 16} {
		step := time.Minute / time.Duration(steps)
		a := Answer{Heading: Heading{Epoch: Epoch{end.UnixNano() / int64(step), end.Add(-time.Minute), end}}, Age: time.Second}
		near, far := a.Epoch.ID+steps/2, a.Epoch.ID+steps/2+1
		if a.Epoch.Step() != step || a.follows(far) {
			t.Errorf("%d steps: the step is %v, or an id that was never served is left behind", steps, a.Epoch.Step())
		}
		servedIDs.add(near)
		servedIDs.add(far)
		if a.follows(near) || !a.follows(far) {
			t.Errorf("%d steps: it follows the near one: %t, and the far one: %t", steps, a.follows(near), a.follows(far))
		}
	}
}
