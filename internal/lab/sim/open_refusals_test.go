package sim

import (
	"testing"
)

// TestOpenRefusalsAfterAFault expects ids to be refused that the fault does not excuse, but no wrong answer.
func TestOpenRefusalsAfterAFault(t *testing.T) {
	expectBugs(t, []openBug{
		{number: 11, file: "testdata/cases/joiners-just-before-a-cut", seeds: 4, shows: aSideRefusesFrom(3)},
		{number: 806, file: "testdata/cases/joiners-amid-loss-lose-the-rest", seeds: 4, shows: aSideRefusesFrom(3)},
		{number: 291, file: "testdata/cases/sole-mixer-blacked-out", seeds: 500, shows: aSideRefusesFrom(4.5)},
		{number: 642, file: "testdata/cases/quick-restart-behind-nat", seeds: 60, shows: aSideRefusesFrom(2)},
		{number: 891, file: "testdata/races/joiners-outlive-the-open", seeds: 500, shows: aSideRefusesFrom(3)},
	}, (*testing.T).Errorf)
}
