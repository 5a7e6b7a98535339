package sim

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// TestHistory plays faults that the default engine's own tests have, restated so that any engine can be given them.
func TestHistory(t *testing.T) {
	forEachFile(t, "testdata/histories", func(t *testing.T, path string, f scenario.File) {
		needFloor(t, f)
		report := simulate(t, f, NoSabotage, 1)
		if err := report.Verdict(f); err != nil {
			t.Errorf("%s\n%v\nreplay: go run ./cmd/tidepool-lab sim internal/lab/sim/%s", f.Why, err, path)
		}
	})
}
