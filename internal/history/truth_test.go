package history

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tidepool.example/tidepool"
)

// chronicle holds the regions' true sizes for each minute since the start, seen or not.
type chronicle [][]float64

func (c chronicle) size(group string, at time.Time) float64 {
	region, _ := strconv.Atoi(group[1:])
	return c[max(0, min(int(at.Sub(start)/time.Minute), len(c)-1))][region]
}

// changeNear adds up a region's falls, or with a sign of -1 its rises, within reach of a time.
func (c chronicle) changeNear(group string, at time.Time, reach time.Duration, sign float64) (routers float64) {
	for when := at.Add(-reach); !when.After(at.Add(reach)); when = when.Add(time.Minute) {
		routers += max(0, sign*(c.size(group, when.Add(-time.Minute))-c.size(group, when)))
	}
	return routers
}

// refute says what a loss states that did not happen, or returns "".
func (c chronicle) refute(l tidepool.Loss, now time.Time, blur time.Duration) string {
	first := l.Missing.Low
	for _, f := range l.Later {
		if first -= f.Missing.Low; !f.Since.IsZero() && c.changeNear(l.Group, f.Since, blur, 1) < f.Missing.Low {
			return "a later fall's time"
		}
	}
	seenBack := !l.Until.IsZero() && l.StillMissing == nil && l.LastSeen.IsZero()
	switch {
	case c.size(l.Group, l.BeforeAt) != l.Before.Value:
		return "the size before"
	case l.Until.IsZero() && l.Missing.Low != l.Before.Value-c.size(l.Group, now):
		return "the number missing"
	case first < 0 || !l.Undated && c.changeNear(l.Group, l.Since, blur, 1) < first:
		return "the first fall's time"
	case l.StillMissing != nil && l.StillMissing.Low != l.Before.Value-c.size(l.Group, l.Until):
		return "the number still missing"
	case seenBack && (c.size(l.Group, l.Until) < l.Before.Value || c.changeNear(l.Group, l.Until, blur, -1) == 0):
		return "the return"
	}
	return ""
}

func TestLossesStateOnlyWhatHappened(t *testing.T) {
	full, checked := []float64{20, 16, 12}, 0
	for seed := range uint64(200) {
		rng, f := rand.New(rand.NewPCG(seed, 160)), newFeed(t, 2*time.Minute, len(full))
		truth, away := chronicle{full}, 0
		for range 200 {
			sizes := slices.Clone(truth[len(truth)-1])
			switch region, draw := rng.IntN(len(full)), rng.IntN(20); {
			case draw == 0:
				sizes[region] = float64(rng.IntN(int(sizes[region]) + 1))
			case draw <= 3:
				sizes[region] = min(full[region], sizes[region]+float64(1+rng.IntN(30)))
			}
			sizes[0] = max(sizes[0], 2)
			if truth = append(truth, sizes); slices.Equal(sizes, full) {
				f.heal()
			} else if f.scope.Kind != tidepool.ScopePartition {
				f.fall(48)
			}
			switch draw := rng.IntN(60); {
			case draw == 0:
				f.restart(f.saved(f.month.points))
			case draw <= 3:
				away = rng.IntN(25)
			}
			if away--; away > 0 {
				f.skip(time.Minute)
				continue
			}
			f.run(time.Minute, sizes...)
			losses := f.Losses()
			for _, loss := range slices.Concat(losses.Current, losses.Past) {
				if wrong := truth.refute(loss, f.now, blurEpochs*f.epoch); wrong != "" {
					t.Fatalf("seed %d at %v: %s is wrong in %+v\n%v", seed, f.now, wrong, loss, truth)
				}
				checked++
			}
		}
	}
	if checked < 20_000 {
		t.Errorf("only %d losses were stated", checked)
	}
}
