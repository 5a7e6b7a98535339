package saving

import (
	"fmt"
	"testing"
	"time"
)

// A router knows no mesh time while it is isolated. What it writes then must not be paid for again by its next link.
// Each offer has another --join, so the router takes all that the ration gives: a full budget, and what the time earns.
func TestWritesMadeWhileIsolatedEarnNothingTwice(t *testing.T) {
	const writesADay = 384 // 768 KiB in pages of 2 KiB
	const span, step = 20 * time.Hour, 10 * time.Second
	for name, c := range map[string]struct {
		isolated func(elapsed time.Duration) bool
		// runsFor is the life of each process.
		runsFor time.Duration
		// earns is the time that pays for writes. A router that has never saved the mesh's time earns only by running.
		earns time.Duration
	}{
		"a crash loop, with the line down at first": {func(e time.Duration) bool { return e < 2*time.Hour }, step, 0},
		"a crash loop after one link":               {func(e time.Duration) bool { return e > 0 && e < 2*time.Hour }, step, span},
		"a line that drops every 110 minutes":       {func(e time.Duration) bool { return e%(110*time.Minute) >= 10*time.Minute }, span, span},
		"both":                                      {func(e time.Duration) bool { return e%(110*time.Minute) < 100*time.Minute }, 7 * time.Minute, span},
	} {
		t.Run(name, func(t *testing.T) {
			var onDisk State
			var saver *Saver
			writes := 0
			for elapsed := time.Duration(0); elapsed < span; elapsed += step {
				uptime := elapsed % c.runsFor
				if uptime == 0 {
					saver = New(onDisk, false, 0, func(s State) error {
						onDisk, writes = s, writes+1
						return nil
					})
				}
				current, meshTime := stateOf(0, 2, 3), someDay.Add(elapsed)
				if current.Join = []string{fmt.Sprint(elapsed)}; c.isolated(elapsed) {
					meshTime = time.Time{}
				}
				saver.Consider(current, uptime, meshTime)
			}
			if most := int(writesADay * (1 + c.earns.Hours()/24)); writes > most || writes < most*9/10 {
				t.Errorf("%d writes in %v, of %d", writes, span, most)
			}
		})
	}
}
