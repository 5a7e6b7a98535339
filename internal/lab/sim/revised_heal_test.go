package sim

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
)

func TestARevisionThatCrossesAHealLeavesNoRouterOut(t *testing.T) {
	t.Parallel()
	f, err := scenario.Load("testdata/revision-crosses-a-heal.json")
	if err != nil {
		t.Fatal(err)
	}
	if r := simulate(t, f, NoSabotage, 1); r.Wrong != 0 {
		t.Error(r.Findings)
	}
}
