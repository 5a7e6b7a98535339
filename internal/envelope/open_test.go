package envelope

import (
	"errors"
	"fmt"
	"math"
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

func TestNoNumberOfDatagramsMakesANewOneARepeat(t *testing.T) {
	a, b := pair()
	var failure error
	for i := 0; i < 200_000 && failure == nil; i++ {
		if a.send(b, beat); len(b.got) == 0 {
			failure = fmt.Errorf("datagram %d was taken for a repeat", i)
		}
		b.got = nil
	}
	testenv.KnownBug(t, 66, failure)
}

func TestAProcessOutOfNoncesStillReachesStrangers(t *testing.T) {
	a, b := pair()
	a.longs = math.MaxUint32
	var failure error
	if len(a.seal(b, probe)) == 0 {
		failure = errors.New("nothing was sealed")
	}
	testenv.KnownBug(t, 66, failure)
}
