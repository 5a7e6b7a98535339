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
	return c[minuteOf(at)][region]
}

// longestReturn is how long a loss's region was back at a stretch, before some time.
func (c chronicle) longestReturn(l tidepool.Loss, until time.Time) (longest time.Duration) {
	for at, short := l.Since, l.Since; minuteOf(at) < minuteOf(until); at = at.Add(time.Minute) {
		if c.size(l.Group, at) < l.Before.Value {
			short = at
		}
		longest = max(longest, at.Sub(short))
	}
	return longest
}

// refute says what a loss states that did not happen, or returns "".
func (c chronicle) refute(l tidepool.Loss, now time.Time) string {
	parts := 0.0
	for _, f := range append([]tidepool.Fall{{Missing: *l.Fell, After: l.After, Since: l.Since}}, l.Later...) {
		if parts += f.Missing.Low; f.Missing.Low < 1 || c.size(l.Group, f.After)-c.size(l.Group, f.Since) < f.Missing.Low {
			return "a fall's time"
		}
	}
	left, held := 0.0, l.Until.IsZero() && c.size(l.Group, now) == l.Count.Value
	if l.StillMissing != nil {
		left = l.StillMissing.Low
	}
	for at := l.Since; !l.Until.IsZero() && minuteOf(at) < minuteOf(l.Until); at = at.Add(time.Minute) {
		held = held || c.size(l.Group, at) == l.Count.Value
	}
	switch {
	case !l.Undated && c.longestReturn(l, cmp.Or(l.LastSeen, l.Until, now)) > blurEpochs*2*time.Minute:
		return "that it is one outage"
	case c.size(l.Group, l.BeforeAt) != l.Before.Value:
		return "the size before"
	case !held || l.Missing.Low != l.Before.Value-l.Count.Value || parts > l.Missing.Low:
		return "the number missing"
	case !l.Until.IsZero() && max(0, l.Before.Value-c.size(l.Group, l.Until)) != left:
		return "the end"
	}
	return ""
}

// drawEvent may change the regions' sizes.
func drawEvent(rng *rand.Rand, sizes, full []float64) {
	switch region, draw := rng.IntN(len(full)), rng.IntN(20); {
	case draw == 0:
		sizes[region] = float64(rng.IntN(int(sizes[region]) + 1))
	case draw <= 3:
		sizes[region] = min(full[region], sizes[region]+float64(1+rng.IntN(30)))
	case draw == 4 && slices.Equal(sizes, full):
		copy(sizes, []float64{18, 14, 10})
	}
	sizes[0] = max(sizes[0], 2)
}

// Two routers have gaps, restarts and cuts of their own, and ask each other. In every other run mesh time leaps.
func TestLossesStateOnlyWhatHappened(t *testing.T) {
	full, checked := []float64{20, 16, 12}, 0
	for seed := range uint64(200) {
		rng, truth := rand.New(rand.NewPCG(seed, 160)), chronicle{full}
		routers := []*absentee{{feed: newFeed(t, 2*time.Minute, 3)}, {feed: newFeed(t, 2*time.Minute, 3)}}
		net := connect(seed, routers[0].feed, routers[1].feed)
		for range 200 {
			sizes, by := slices.Clone(truth[len(truth)-1]), time.Duration(0)
			drawEvent(rng, sizes, full)
			if truth = append(truth, sizes); seed%2 == 1 && rng.IntN(20) == 0 {
				by = time.Duration(rng.IntN(5)-2) * day
			}
			for _, r := range routers {
				r.leap(by)
				r.live(rng, sizes, slices.Equal(sizes, full))
			}
			net.run(time.Minute)
			if r := routers[0]; r.away <= 0 {
				checked += truth.check(r.feed, seed)
			}
		}
	}
	if checked < 20_000 {
		t.Errorf("only %d losses were stated", checked)
	}
}

func (c chronicle) check(f *feed, seed uint64) (checked int) {
	losses, open := f.Losses(), map[string]bool{}
	for _, loss := range slices.Concat(losses.Past, losses.OutOfReach, losses.Current) {
		if wrong := c.refute(loss, f.now); wrong != "" || open[loss.Group] {
			f.t.Fatalf("seed %d at %v: %s is listed twice, or wrong in %s\n%v", seed, f.now, brief(loss), wrong, c)
		}
		open[loss.Group], checked = loss.Until.IsZero(), checked+1
	}
	return checked
}

// absentee is a router that misses the next so many answers.
type absentee struct {
	*feed
	away  int
	alone bool
}

func (r *absentee) live(rng *rand.Rand, sizes []float64, full bool) {
	switch draw := rng.IntN(60); {
	case draw == 0:
		r.restart(r.saved())
	case draw <= 3:
		r.away, r.alone = rng.IntN(25), draw == 1
	}
	if r.away--; r.away > 0 && r.alone {
		sizes, full = []float64{1, 0, 0}, false
	}
	if full {
		r.heal()
	} else if r.scope.Kind != tidepool.ScopePartition {
		r.fall(48)
	}
	if r.away > 0 && !r.alone {
		r.skip(time.Minute)
	} else {
		r.run(time.Minute, sizes...)
	}
}
