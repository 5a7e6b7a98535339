package history

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tidepool.example/tidepool"
)

// chronicle holds the regions' true sizes for each minute since the start, seen or not.
// It is shorter than a day, and mesh time leaps by whole days, so the time of day tells the minute.
type chronicle [][]float64

func minuteOf(at time.Time) int { return int((at.Sub(start)%day + day) % day / time.Minute) }

func (c chronicle) size(group string, at time.Time) float64 {
	region, _ := strconv.Atoi(group[1:])
	return c[min(minuteOf(at), len(c)-1)][region]
}

// changeNear adds up a region's falls, or with a sign of -1 its rises, within reach of a time.
func (c chronicle) changeNear(group string, at time.Time, reach time.Duration, sign float64) (routers float64) {
	for when := at.Add(-reach); !when.After(at.Add(reach)); when = when.Add(time.Minute) {
		routers += max(0, sign*(c.size(group, when.Add(-time.Minute))-c.size(group, when)))
	}
	return routers
}

// longestReturn is how long a loss's region was back at a stretch, before some time.
func (c chronicle) longestReturn(l tidepool.Loss, until time.Time) (longest time.Duration) {
	for when, short := l.Since, l.Since; when.Before(until); when = when.Add(time.Minute) {
		if c.size(l.Group, when) < l.Before.Value {
			short = when
		}
		longest = max(longest, when.Sub(short))
	}
	return longest
}

// returnedUnseen reports whether a loss's region was back at some time in the range that it gives for its end.
func (c chronicle) returnedUnseen(l tidepool.Loss) bool {
	for when := l.LastSeen; minuteOf(when) <= minuteOf(l.Until); when = when.Add(time.Minute) {
		if c.size(l.Group, when) >= l.Before.Value {
			return true
		}
	}
	return false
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
	end := cmp.Or(l.Until, now)
	if l.StillMissing == nil {
		end = cmp.Or(l.LastSeen, end)
	}
	switch {
	case !l.Undated && l.Since.Sub(l.BeforeAt).Abs() > day/2 || end.Sub(l.Since).Abs() > day/2: // a saved point keeps its time
		return "the length"
	case !l.Undated && c.longestReturn(l, end) > blur:
		return "that it is one outage"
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
	case !l.LastSeen.IsZero() && l.StillMissing == nil && !c.returnedUnseen(l):
		return "the unseen return"
	}
	return ""
}

func TestLossesStateOnlyWhatHappened(t *testing.T) {
	t.Run("with gaps and restarts", func(t *testing.T) { checkRandomHistories(t, false) })
	t.Run("with own cuts, leaps and scattered outages too", func(t *testing.T) { checkRandomHistories(t, true) })
}

// drawEvent may change the regions' sizes, or the time.
func (f *feed) drawEvent(rng *rand.Rand, sizes, full []float64, rough bool) {
	switch region, draw := rng.IntN(len(full)), rng.IntN(20); {
	case draw == 0:
		sizes[region] = float64(rng.IntN(int(sizes[region]) + 1))
	case draw <= 3:
		sizes[region] = min(full[region], sizes[region]+float64(1+rng.IntN(30)))
	case rough && draw == 4 && slices.Equal(sizes, full):
		sizes = []float64{18, 14, 10}
	case rough && draw == 5:
		f.leap(time.Duration(rng.IntN(5)-2) * day)
	}
	sizes[0] = max(sizes[0], 2)
}

func checkRandomHistories(t *testing.T, rough bool) {
	full, checked := []float64{20, 16, 12}, 0
	for seed := range uint64(200) {
		rng, f := rand.New(rand.NewPCG(seed, 160)), newFeed(t, 2*time.Minute, len(full))
		truth, away, cutOff := chronicle{full}, 0, false
		for range 200 {
			sizes := slices.Clone(truth[len(truth)-1])
			f.drawEvent(rng, sizes, full, rough)
			if truth = append(truth, sizes); slices.Equal(sizes, full) && (!cutOff || away <= 1) {
				f.heal()
			} else if f.scope.Kind != tidepool.ScopePartition {
				f.fall(48)
			}
			switch draw := rng.IntN(60); {
			case draw == 0:
				f.restart(f.saved(f.month.points))
			case draw <= 3:
				away, cutOff = rng.IntN(25), rough && draw == 1 // its own absence then keeps the label on
			}
			if away--; away > 0 && cutOff && f.scope.Kind == tidepool.ScopePartition {
				f.run(time.Minute, 1, 0, 0)
				continue
			} else if away > 0 {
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
