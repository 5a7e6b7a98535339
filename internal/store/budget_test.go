package store

import (
	"math/rand/v2"
	"testing"
	"time"
)

var someDay = time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)

// spend makes a write of a twelfth of a ration, if that is allowed.
func spend(b Budget, ran time.Duration, meshTime time.Time) (Budget, bool) {
	if now, allows := b.At(ran, meshTime); allows {
		return now.Charged(1000, 12_000), true
	}
	return b, false
}

func TestNoDayHoldsMoreThanTwoRationsAndAWrite(t *testing.T) {
	for name, c := range map[string]struct {
		crashEvery int // in attempts, which are up to two minutes apart
		clock      func(attempt int, elapsed time.Duration) time.Time
		atLeast    int // writes in ten days
	}{
		"steady":     {1 << 30, func(_ int, d time.Duration) time.Time { return someDay.Add(d) }, 120},
		"crash loop": {1, func(_ int, d time.Duration) time.Time { return someDay.Add(d) }, 120},
		"no clock":   {1 << 30, func(int, time.Duration) time.Time { return time.Time{} }, 120},
		"cut off for hours at a time": {1 << 30, func(_ int, d time.Duration) time.Time {
			if d/(7*time.Hour)%2 == 0 {
				return time.Time{}
			}
			return someDay.Add(d)
		}, 120},
		"crash loop after one write a year ahead": {1, func(i int, d time.Duration) time.Time {
			return someDay.AddDate(1-min(i, 1), 0, 0).Add(d)
		}, 120},
		"crash loop with a clock that swings by years": {1, func(i int, d time.Duration) time.Time {
			return someDay.AddDate(-10*(i%2), 0, 0).Add(d)
		}, 100},
	} {
		t.Run(name, func(t *testing.T) {
			rng := rand.New(rand.NewPCG(1, 2))
			var budget Budget
			var writes []time.Duration
			var ran, elapsed time.Duration
			for attempt := 0; elapsed < 240*time.Hour; attempt++ {
				if attempt%c.crashEvery == 0 {
					ran = 0
				}
				step := time.Duration(rng.Int64N(int64(2 * time.Minute)))
				ran, elapsed = ran+step, elapsed+step
				if next, ok := spend(budget, ran, c.clock(attempt, elapsed)); ok {
					budget, ran, writes = next, 0, append(writes, elapsed)
				}
			}
			for i := 25; i < len(writes); i++ {
				if span := writes[i] - writes[i-25]; span <= 24*time.Hour {
					t.Fatalf("26 writes in %v", span)
				}
			}
			if len(writes) < c.atLeast {
				t.Errorf("only %d writes in ten days", len(writes))
			}
		})
	}
}

func TestDowntimeRefillsABudgetThatWasSpentAYearAhead(t *testing.T) {
	var budget Budget
	for allowed := true; allowed; {
		budget, allowed = spend(budget, 0, someDay.AddDate(1, 0, 0))
	}
	for day := range 30 {
		var allowed bool
		if budget, allowed = spend(budget, time.Hour, someDay.AddDate(0, 0, day)); !allowed {
			t.Fatalf("no write on day %d of running an hour a day", day)
		}
	}
}

func TestAClockThatKeepsLeapingBackOverdrawsOnce(t *testing.T) {
	var budget Budget
	writes := 0
	for i := range 100 {
		var allowed bool
		if budget, allowed = spend(budget, 0, someDay.AddDate(0, 0, -2*i)); allowed {
			writes++
		}
	}
	if writes != 12+1 {
		t.Errorf("%d writes", writes)
	}
}
