package sim

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/check"
)

func TestOpenABlackoutAfterAFallCostsLittle(t *testing.T) {
	bug := openBug{number: 291, file: "testdata/cases/sole-mixer-blacked-out", seeds: 2000, shows: finding(check.KindUnrecovered)}
	expectBugs(t, []openBug{bug}, (*testing.T).Errorf)
}
