package sim

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/check"
)

func TestOpenARouterAmidOverlappingCutsServesOnlyItsOwnSide(t *testing.T) {
	bug := openBug{number: 1300, file: open + "few-amid-overlapping-cuts", seeds: 400, shows: finding(check.KindOtherSide)}
	expectBugs(t, []openBug{bug}, (*testing.T).Logf)
}
