package daemon

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAChoreComesWhenAskedForAndThenEachPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, start := newChore(12*time.Second), time.Now()
		c.in(0)
		c.in(5 * time.Second)
		for _, want := range []time.Duration{0, 5 * time.Second, 17 * time.Second, 29 * time.Second} {
			if !c.await(t.Context()) || time.Since(start) != want {
				t.Fatalf("a turn came after %v, want %v", time.Since(start), want)
			}
		}
	})
}
