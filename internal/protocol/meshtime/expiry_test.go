package meshtime

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

func TestARouterOnASlowLineExpiresItsAnswersOnTime(t *testing.T) {
	var clock Clock
	for peer := range voters {
		s := sample(peer, right, right)
		s.Error = minute.Part(15)
		clock.Add(s)
	}
	steer(&clock, right, true, voters, 0)
	var failure error
	if early := time.Duration(clock.Latest(0) - right); early > minute.Part(30) {
		failure = fmt.Errorf("with every clock right, it expires them %v early", early)
	}
	testenv.KnownBug(t, 25, failure)
}
