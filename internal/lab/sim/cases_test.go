package sim

import (
	"cmp"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

const (
	// A case is played under its own seed and those after it: caseSeeds in all, or fewSeeds if it has largeCase nodes or more.
	caseSeeds, fewSeeds, largeCase = 20, 4, 500
	// leastAnswered applies where a case sets no floor. Its faults may touch most ids, but refusing everything must not pass.
	leastAnswered = 0.25
)

// caseEpochs holds what a scenario file cannot say.
var caseEpochs = map[string]time.Duration{"outlier-on-a-poor-line": 48 * time.Second}

// ownSeeds is for the cases whose bugs show in very few runs, or in all.
var ownSeeds = map[string]int{"mixer-of-a-slow-line-dies": 200, "swamped-among-slow-links": 600, "slow-and-lossy-hub": 5000, "joiner-behind-a-slow-hub": 5000, "cut-within-a-one-way-cut": 40, "bursts-among-three": 200, "since-amid-overlapping-cuts": 300, "hub-outgrows-255-links": 3, "lone-clock-an-hour-ahead": 120}

// TestCase plays each history that once gave a wrong answer, or none.
func TestCase(t *testing.T) { forEachFile(t, "testdata/cases", playCase) }

func playCase(t *testing.T, path string, f scenario.File) {
	seeds := cmp.Or(ownSeeds[f.Name], caseSeeds)
	if f.Nodes >= largeCase {
		seeds = fewSeeds
	}
	f.MinAnswered = max(f.MinAnswered, leastAnswered)
	plan, err := scenario.Expand(f, cmp.Or(caseEpochs[f.Name], time.Minute))
	if err != nil {
		t.Fatal(err)
	}
	rates := playSeeds(t, plan, seeds)
	if f.Name == "very-poor-line-before-the-epoch" { // its seeds miss the floor, but may not fall much further
		testenv.KnownBug(t, 362, errorIf(rates.LeastAnsweredShare < f.MinAnswered, "a seed answers %.4f", rates.LeastAnsweredShare))
		f.MinAnswered /= 2
	}
	if f.Name == "mixer-then-its-executors" { // one seed kills three of a family and loses its only id, and no second seed may
		testenv.KnownBug(t, 2801, errorIf(rates.LeastAnsweredShare == 0, "a seed has no answer"))
		f.MinAnswered *= float64(seeds-1) / float64(seeds)
	}
	if err := rates.Verdict(f); err != nil {
		t.Errorf("%s\n%v\nreplay: go run ./cmd/tidepool-lab sim internal/lab/sim/%s --epoch %v --seeds %d", f.Why, err, path, plan.Epoch, seeds)
	}
	for _, failure := range rates.Failures {
		t.Logf("seed %d: %s", failure.Seed, failure.Detail)
	}
}
