package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestOpenBusyMachinesAnswerNearlyAll(t *testing.T) {
	expectBugs(t, []openBug{
		{number: 48, file: underLoad + "turn-1-on-shared-machines", nodes: 400, epochs: 2, turn: 1, epoch: 110 * time.Second, seeds: 8, shows: answersUnder(0.97)},
		{number: 44, file: open + "all-mix-on-a-slow-machine", epoch: 8 * time.Second, seeds: 12, shows: answersUnder(0.97)},
		{number: 56, file: open + "mixers-on-slower-machines", seeds: 12, shows: answersUnder(0.97)},
		{number: 1412, file: underLoad + "squeezed-hand-in", nodes: 400, epochs: 1, epoch: rigEpoch, seeds: 8, shows: answersUnder(0.97)},
	}, (*testing.T).Errorf)
}

func TestAllMixOnSharedMachines(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := openBug{file: underLoad + "turn-1-on-shared-machines", nodes: 400, turn: 1}.load(t)
			f.Seed += seed
			if report := simulateAt(t, f, 4*time.Minute, NoSabotage, 1); report.Wrong > 0 || report.AnsweredShare < 0.97 {
				t.Errorf("%d answers are wrong, and the answered share is %.4f", report.Wrong, report.AnsweredShare)
			}
		})
	}
}
