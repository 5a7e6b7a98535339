package store

import (
	"math/rand/v2"
	"testing"
	"time"
)

var someDay = time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)

func TestNoDayHoldsMoreThan22Writes(t *testing.T) {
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
				if next, ok := budget.Spend(ForPartition, ran, c.clock(attempt, elapsed)); ok {
					budget, ran, writes = next, 0, append(writes, elapsed)
				}
			}
			for i := 22; i < len(writes); i++ {
				if span := writes[i] - writes[i-22]; span <= 24*time.Hour {
					t.Fatalf("23 writes in %v", span)
				}
			}
			if len(writes) < c.atLeast {
				t.Errorf("only %d writes in ten days", len(writes))
			}
		})
	}
}

func TestEachUrgencyLeavesWritesForTheNext(t *testing.T) {
	var budget Budget
	for _, u := range []Urgency{ForContacts, ForCount, ForFirstContact, ForWhole, ForPartition} {
		writes := 0
		for ok := true; ok; writes++ {
			budget, ok = budget.Spend(u, 0, someDay)
		}
		if writes < 2 {
			t.Errorf("nothing was left for urgency %d", u)
		}
	}
}

func TestDowntimeRefillsABudgetThatWasSpentAYearAhead(t *testing.T) {
	for _, u := range []Urgency{ForPartition, ForCount, ForContacts} {
		var budget Budget
		for allowed := true; allowed; {
			budget, allowed = budget.Spend(ForPartition, 0, someDay.AddDate(1, 0, 0))
		}
		for day := range 30 {
			var allowed bool
			if budget, allowed = budget.Spend(u, time.Hour, someDay.AddDate(0, 0, day)); !allowed {
				t.Fatalf("urgency %d: no write on day %d of running an hour a day", u, day)
			}
		}
	}
}

func TestAClockThatKeepsLeapingBackOverdrawsOnce(t *testing.T) {
	var budget Budget
	writes := 0
	for i := range 100 {
		var allowed bool
		if budget, allowed = budget.Spend(ForContacts, 0, someDay.AddDate(0, 0, -2*i)); allowed {
			writes++
		}
	}
	if writes != burst+1 {
		t.Errorf("%d writes", writes)
	}
}
