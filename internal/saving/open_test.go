package saving

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// The first two ask for more writes on a bad day, and the third for fewer. No ration meets them all.

func TestOpenACountIsSavedAtOnceHoweverOftenItHasChanged(t *testing.T) {
	s := New(State{}, false, 0, func(State) error { return nil })
	var failure error
	if state := spendOnCounts(t, s); s.OnDisk().Memory != state.Memory {
		failure = errors.New("a power cut would lose the last count")
	}
	testenv.KnownBug(t, 31, failure)
}

func TestOpenACutIsSavedAtOnceHoweverManyCameBefore(t *testing.T) {
	s := HistorySaver{Write: func(History) error { return nil }}
	var failure error
	for at := time.Duration(0); at < 24*time.Hour && failure == nil; at += time.Minute {
		if s.Consider(withCutAt(at), false, at, someDay.Add(at)); s.Delayed() {
			failure = fmt.Errorf("a power cut would lose the cut at %v", at)
		}
	}
	testenv.KnownBug(t, 63, failure)
}

func TestOpenABadDayWritesNoMoreThanEarlierReleasesDid(t *testing.T) {
	const formerLimit = 23
	writes := 0
	spendOnCounts(t, New(State{}, false, 0, func(State) error { writes++; return nil }))
	var failure error
	if writes > formerLimit {
		failure = fmt.Errorf("the counts alone took %d writes", writes)
	}
	testenv.KnownBug(t, 2318, failure)
}
