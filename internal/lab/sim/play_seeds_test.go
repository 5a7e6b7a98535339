package sim

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

var errNotSelected = errors.New("-run left it out, and the verdict needs every seed")

func unsabotaged(p *scenario.Plan) (Protocol, error) { return Shipped(p, NoSabotage) }

// playSeeds is RunSeeds with a parallel subtest for each seed, so that the seeds of all tests share the cores evenly.
func playSeeds(t *testing.T, first *scenario.Plan, seeds int) *Rates {
	t.Helper()
	reports, errs := make([]Report, seeds), slices.Repeat([]error{errNotSelected}, seeds)
	t.Run("seed", func(t *testing.T) {
		for i := range seeds {
			seed := first.File.Seed + uint64(i)
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				reports[i], errs[i] = runSeed(t.Context(), first, seed, unsabotaged, 1)
			})
		}
	})
	rates, err := ratesOf(first.File, reports, errs)
	if err != nil {
		t.Fatal(err)
	}
	return rates
}

// reportsOf yields the runs of a file under its own seed and those after it, in order.
// It plays ever more at once, so a search that ends early wastes little, and a long one does not outlast all other tests.
func reportsOf(t *testing.T, f scenario.File, epoch time.Duration, seeds uint64) iter.Seq[Report] {
	t.Helper()
	testenv.Long(t)
	const mostAtOnce = 8
	first, err := scenario.Expand(f, epoch)
	if err != nil {
		t.Fatal(err)
	}
	return func(yield func(Report) bool) {
		for played := uint64(0); played < seeds; {
			batch := min(played+1, mostAtOnce, seeds-played)
			reports, errs := make([]Report, batch), make([]error, batch)
			var runs sync.WaitGroup
			for i := range batch {
				runs.Go(func() { reports[i], errs[i] = runSeed(t.Context(), first, f.Seed+played+i, unsabotaged, 1) })
			}
			runs.Wait()
			for i := range batch {
				if errs[i] != nil {
					t.Fatalf("seed %d: %v", f.Seed+played+i, errs[i])
				}
				if !yield(reports[i]) {
					return
				}
			}
			played += batch
		}
	}
}
