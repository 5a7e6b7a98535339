package envelope

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

func TestAWrongClockGetsThroughAmidStaleDatagramsFromEverywhere(t *testing.T) {
	joiner, contact := pair()
	for _, source := range contact.crowd(savedEpochs*int(inAll), "10.0.%d.%d:9") {
		source.skew = -time.Hour
		if _, err := contact.Open(contact.at(), Arrival{source.seal(contact, probe), source.public, contact.local}); err != nil {
			break
		}
	}
	joiner.skew = time.Hour
	joiner.send(contact, probe)
	var failure error
	if !slices.Contains(contact.got, "probe") {
		failure = errors.New("the joiner's probe was not delivered")
	}
	testenv.KnownBug(t, 66, failure)
}
