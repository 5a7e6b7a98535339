package sim

import (
	"cmp"
	"errors"
	"testing"
	"time"
)

// TestNoCalmIDIsRefused is for lines that are awkward, but sound.
func TestNoCalmIDIsRefused(t *testing.T) {
	t.Parallel()
	for _, c := range []openBug{
		{file: "testdata/round-trips-of-600ms", epoch: 48 * time.Second, seeds: 2, shows: answersUnder(0.97)},
		{file: "testdata/few-open-routers-left", seeds: 200, shows: aSideRefusesFrom(4)},
	} {
		f := c.load(t)
		t.Run(f.Name, func(t *testing.T) {
			t.Parallel()
			for end := f.Seed + c.seeds; f.Seed < end; f.Seed++ {
				report := simulateAt(t, f, cmp.Or(c.epoch, time.Minute), NoSabotage, 1)
				if err := errors.Join(c.shows(report), report.Verdict(f)); err != nil {
					t.Errorf("seed %d: %v", f.Seed, err)
				}
			}
		})
	}
}
