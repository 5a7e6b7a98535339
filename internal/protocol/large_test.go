package protocol_test

import (
	"path/filepath"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/lab/sim"
	"tidepool.example/tidepool/internal/protocol"
)

// TestLargeMeshLabel simulates faults that need both stakes and a network. They hang on no race, so one seed is enough.
func TestLargeMeshLabel(t *testing.T) {
	paths, err := filepath.Glob("testdata/large/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatal("no scenario files were found", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			f, err := scenario.Load(path)
			if err != nil {
				t.Fatal(err)
			}
			plan, err := scenario.Expand(f, time.Minute)
			if err != nil {
				t.Fatal(err)
			}
			shipped, err := sim.Shipped(plan, protocol.SabotageNone)
			if err != nil {
				t.Fatal(err)
			}
			report, err := sim.Run(t.Context(), plan, shipped, sim.Options{Cores: 1})
			if err != nil {
				t.Fatal(err)
			}
			if err := report.Verdict(f); err != nil || report.AnswersChecked == 0 {
				t.Fatalf("%s\n%v\nreplay: go run ./cmd/tidepool-lab sim internal/protocol/%s", f.Why, err, path)
			}
		})
	}
}
