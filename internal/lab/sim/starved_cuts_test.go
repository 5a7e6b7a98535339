package sim

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/check"
)

func TestOpenNobodyIsCountedAcrossAOneWayCutAmongStarvedRouters(t *testing.T) {
	expectBugs(t, []openBug{
		{number: 1622, file: open + "one-way-cut-beside-a-queue", seeds: 70, shows: finding(check.KindCoverage)},
		{number: 1623, file: open + "late-pass-outlasts-a-one-way-cut", seeds: 300, shows: finding(check.KindCoverage)},
	}, (*testing.T).Logf)
}
