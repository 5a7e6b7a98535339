package meshtime

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// The same votes come over a line with even delays, and over one whose replies take it all if the router's clock is slow by half of that.
func TestARouterOnASlowLineExpiresItsAnswersOnTime(t *testing.T) {
	var clock Clock
	halfTrip := minute.Part(15)
	for peer := range voters {
		s := sample(peer, right, right)
		s.Error = halfTrip
		clock.Add(s)
	}
	steer(&clock, right, true, voters, 0)
	early := time.Duration(clock.Latest(0) - right)
	if early < halfTrip {
		t.Errorf("with a slow clock, it serves them %v past their expiry", halfTrip-early)
	}
	var failure error
	if early > minute.Part(30) {
		failure = fmt.Errorf("with every clock right, it expires them %v early", early)
	}
	testenv.KnownBug(t, 25, failure)
}
