package store

import (
	"errors"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

func TestDowntimeRefillsABudgetThatWasSpentAYearAhead(t *testing.T) {
	var budget Budget
	for allowed := true; allowed; {
		budget, allowed = budget.Spend(ForPartition, 0, someDay.AddDate(1, 0, 0))
	}
	failure := errors.New("a month of runs of an hour a day earned no write")
	for day := range 30 {
		if _, allowed := budget.Spend(ForPartition, time.Hour, someDay.AddDate(0, 0, day)); allowed {
			failure = nil
		}
	}
	testenv.KnownBug(t, 179, failure)
}
