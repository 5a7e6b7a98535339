package sim

import (
	"errors"
	"testing"
)

func TestRoutersThatGiveUpTheirTurnsCostNoAnswer(t *testing.T) {
	t.Parallel()
	f := openBug{file: "testdata/mixers-resign-after-loss"}.load(t)
	for range 60 {
		report := simulate(t, f, NoSabotage, 1)
		if err := errors.Join(aSideRefusesFrom(3)(report), report.Verdict(f)); err != nil {
			t.Errorf("seed %d: %v", f.Seed, err)
		}
		f.Seed++
	}
}
