package sim

import (
	"testing"
	"time"
)

// TestAnsweredShare holds this to what it answers today.
func TestOpenBusyMachinesAnswerNearlyAll(t *testing.T) {
	expectBugs(t, []openBug{
		{number: 48, file: underLoad + "turn-1-on-shared-machines", nodes: 400, turn: 1, epoch: 4 * time.Minute, seeds: 24, shows: answersUnder(0.97)},
		{number: 1701, file: open + "close-election", epoch: rigEpoch, seeds: 80, shows: answersUnder(0.85)},
	}, (*testing.T).Errorf)
}
