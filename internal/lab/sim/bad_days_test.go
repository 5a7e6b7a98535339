package sim

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

const badDays = "bad-days"

// TestBadDay plays each outage among 1,000 routers, the fewest of whom some line is always down. The files' floors are for
// ten times as many, where one doubt costs no id. A silent tenth would pass any floor, so each side is held to promise 7.
func TestBadDay(t *testing.T) {
	const least = 0.7
	forEachFile(t, filepath.Join(scenarios, badDays), func(t *testing.T, _ string, f scenario.File) {
		f.Nodes, f.MinAnswered = scaledNodes, least
		seeds := 3
		if f.Events[0].Do == scenario.DoPartition { // a minority loses half of what it may, so its mean needs more
			seeds = 6
		}
		plan, err := scenario.Expand(f, 40*time.Second)
		if err != nil {
			t.Fatal(err)
		}
		rates := playSeeds(t, plan, seeds)
		if err := errors.Join(rates.Verdict(f), rates.Outages.Verdict()); err != nil {
			t.Errorf("%s\n%v", f.Why, err)
		}
	})
}

// Half of the seeds once did. One doubt still costs so small a side an id now and then.
func TestASideSeldomRefusesLongAfterItsCut(t *testing.T) {
	t.Parallel()
	const seeds, mostRefusing = 8, 2
	f, refusing := openBug{file: "testdata/large-cut-on-uneven-lines"}.load(t), 0
	for range seeds {
		report := simulateAt(t, f, 26*time.Second, NoSabotage, 1)
		if gravest, _ := report.Gravest(); report.Unsound() {
			t.Errorf("seed %d: %v", f.Seed, gravest)
		}
		if aSideRefusesFrom(3)(report) != nil {
			refusing++
		}
		f.Seed++
	}
	if refusing > mostRefusing {
		t.Errorf("a side refused in %d of %d seeds", refusing, seeds)
	}
}
