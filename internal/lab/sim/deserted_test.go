package sim

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/check"
)

func TestOpenARouterCountsItselfAloneOnlyIfItHasAskedEnoughInThatEpoch(t *testing.T) {
	expectBugs(t, []openBug{{number: 900, file: open + "cut-gives-way-to-loss", seeds: 2, shows: finding(check.KindCoverage)}}, (*testing.T).Logf)
}
