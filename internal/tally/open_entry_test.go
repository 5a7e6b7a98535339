package tally

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// An entry is what a router gives its mixer and that one's executors.
func TestOpenAnEntryHidesItsRoutersValues(t *testing.T) {
	l := layoutFor(t, `fields.x = {type = "number"}`)
	readings, _ := l.readEntry(l.Entry(record(18.5, "a"), time.Time{}), nil)
	var failure error
	if slices.ContainsFunc(readings, func(r reading) bool { return r.x == 18.5 }) {
		failure = errors.New("any member that is given it can read them")
	}
	testenv.KnownBug(t, 2310, failure)
}
