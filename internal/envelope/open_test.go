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

func TestOpenOneRoutersKeyCannotSpeakForAnother(t *testing.T) {
	a, b := pair()
	thief := a.router("192.0.2.3:1", "192.0.2.3:1")
	thief.id = a.id
	opened, err := b.Open(b.at(), Arrival{thief.seal(b, beat), a.public, b.local})
	var failure error
	if err == nil && len(opened.Deliveries) == 1 && opened.Deliveries[0].Sender == a.id {
		failure = errors.New("its datagram is taken for the other's")
	}
	testenv.KnownBug(t, 2308, failure)
}

func TestOpenCopiesOfARunningMachineRepeatNoNonce(t *testing.T) {
	a, b := pair()
	clone := *a.Box
	var failure error
	if slices.Equal(a.seal(b, beat)[:longHeader], clone.Seal(nil, a.at(), b.public, []byte{0x7e})[:longHeader]) {
		failure = errors.New("two payloads have one nonce")
	}
	testenv.KnownBug(t, 2311, failure)
}

func TestOpenARecordingIsNotBoundWhenTheTimeGoesBackUnderARunningProcess(t *testing.T) {
	a, b := pair()
	b.send(a, beat)
	recording := a.seal(b, beat)
	b.take(a, recording)
	b.expect(t, "the original", "beat")
	for range maxPages {
		a.now += epoch
		b.send(a, beat)
		a.send(b, beat)
	}
	b.got, b.skew = nil, -maxPages*epoch
	var failure error
	if b.take(a, recording); len(b.got) > 0 {
		failure = errors.New("it was delivered again")
	}
	testenv.KnownBug(t, 65, failure)
}
