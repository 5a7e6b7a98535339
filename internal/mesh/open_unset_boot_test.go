package mesh

import (
	"errors"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// A router that was off for five minutes has the same disk and reads the same clocks as one that was off for a month.
func TestOpenAFreshValueCountsBeforeTheClocksAreSet(t *testing.T) {
	a := setAt(t, noon).reboot(in1970)
	var failure error
	if why := a.lapse(); why != "" {
		failure = errors.New(why)
	}
	testenv.KnownBug(t, 210, failure)
	if why := a.leap(past(noon, 5)).lapse(); why != "" {
		t.Errorf("once the clocks are set: %s", why)
	}
}
