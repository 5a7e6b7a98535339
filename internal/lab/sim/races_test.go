package sim

import (
	"fmt"
	"path/filepath"
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

// raceSeeds is enough to meet a race that one run in thirty loses.
const raceSeeds = 64

// TestRace runs each fault that only some links or timings make dangerous under many seeds.
func TestRace(t *testing.T) {
	forEachFile(t, "testdata/races", func(t *testing.T, path string, f scenario.File) {
		needFloor(t, f)
		for f.Seed = 1; f.Seed <= raceSeeds; f.Seed++ {
			seeded := f
			t.Run(fmt.Sprint(f.Seed), func(t *testing.T) {
				t.Parallel()
				report := simulate(t, seeded, NoSabotage, 1)
				if report.Eligible == 0 { // all that are left may be cut off alone, and no share counts their answers
					if seeded.MinAnswered = 0; report.Epochs[len(report.Epochs)-1].Partition < 2 {
						t.Error("fewer than two routers have served the last id")
					}
				}
				if err := report.Verdict(seeded); err != nil || report.AnswersChecked == 0 {
					t.Errorf("%s\n%v\nreplay: go run ./cmd/tidepool-lab sim internal/lab/sim/%s --seed %d", seeded.Why, err, path, seeded.Seed)
				}
			})
		}
	})
}

// forEachFile plays each scenario file of a folder as a parallel subtest.
func forEachFile(t *testing.T, dir string, play func(t *testing.T, path string, f scenario.File)) {
	testenv.Long(t)
	t.Parallel()
	paths, err := filepath.Glob(dir + "/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatal("no scenario files were found", err)
	}
	for _, path := range paths {
		f, err := scenario.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		t.Run(f.Name, func(t *testing.T) {
			t.Parallel()
			play(t, path, f)
		})
	}
}
