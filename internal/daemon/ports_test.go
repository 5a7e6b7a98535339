package daemon

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAStallUsesUpNoneOfTheWaitForAPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stall = 5 * portPatience
		began, stalled := time.Now(), false
		awaitEnd(func() bool {
			if !stalled {
				time.Sleep(stall)
				stalled = true
			}
			return true
		})
		if waited := time.Since(began) - stall; waited != portPatience {
			t.Errorf("it waited for %v besides the stall", waited)
		}
	})
}
