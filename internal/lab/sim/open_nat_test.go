package sim

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/check"
)

func TestOpenQuickRestartBehindNAT(t *testing.T) {
	bug := openBug{number: 642, file: open + "quick-restart-behind-nat", seeds: 80, shows: finding(check.KindUnrecovered)}
	expectBugs(t, []openBug{bug}, (*testing.T).Errorf)
}
