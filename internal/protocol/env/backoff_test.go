package env

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	usualTrip = 100 * time.Millisecond
	perSlot   = packetsPerEpoch / 12
)

func calmEnv(routers int) *Env {
	e := New(1, epoch, new(counter), time.Hour)
	e.Routers = routers
	e.Grant(100 * full)
	e.NoteTrip(usualTrip)
	e.BeginSlot(0, false, false)
	return &e
}

// insist retries as often as it may for a slot, up to 500 times, and returns how often that was.
func insist(e *Env) (sent int) {
	for range 500 {
		if e.Now += e.Schedule.SlotLength() / 500; e.MayRetry() {
			sent += flood(e, &wire.Reserve{}, 1)
		}
	}
	return sent
}

func TestOnlyALateReplyPacesTheRetries(t *testing.T) {
	for _, c := range []struct {
		routers     int
		trip        time.Duration
		least, most int
	}{
		{1000, 2 * usualTrip, 500, 500},
		{1000, 4 * usualTrip, perSlot, perSlot + retryBurst + 1},
		{mostSharing / 10, 4 * usualTrip, 10 * perSlot, 11 * perSlot},
	} {
		e := calmEnv(c.routers)
		e.NoteDelay(c.trip)
		e.Now += 2 * c.trip
		if sent := insist(e); sent < c.least || sent > c.most {
			t.Errorf("%+v: %d retries in a slot", c, sent)
		}
	}
}

func TestTheRateHalvesWhileASharedQueueStandsAndThenRecovers(t *testing.T) {
	e := calmEnv(1000)
	e.NoteQueue()
	insist(e)
	for slot, want := range []int{perSlot / 2, perSlot / 4, perSlot / 4, perSlot / 2, perSlot} {
		e.BeginSlot(0, slot < 3, true)
		if got := int(e.Schedule.SlotLength() / e.gap()); got != want || insist(e) > want+retryBurst {
			t.Errorf("slot %d has a rate of %d, want %d, or more than that went out", slot, got, want)
		}
	}
	if e.BeginSlot(0, false, true); insist(e) != 500 {
		t.Error("a calm router is still paced")
	}
}

func TestSilenceDoesNotEndABackoffAsSoonAsAPromptReply(t *testing.T) {
	for _, prompt := range []bool{false, true} {
		e := calmEnv(1000)
		e.NoteQueue()
		if insist(e); prompt {
			e.NoteDelay(usualTrip)
		}
		if e.BeginSlot(0, false, false); e.BackedOff() == prompt {
			t.Errorf("with a prompt reply: %v; backed off: %v", prompt, e.BackedOff())
		}
	}
}

func TestASwampedRouterCountsWhatItWithholdsAndStillBeats(t *testing.T) {
	e := New(1, epoch, nil, time.Hour)
	flood(&e, &wire.Fetch{}, full)
	e.BeginSlot(0, true, true)
	e.Grant(spareBurst + 1)
	if sent := flood(&e, &wire.Fetch{}, 100); sent != spareBurst+1 || e.Withheld != uint64(100-sent) {
		t.Errorf("%d sent and %d withheld", sent, e.Withheld)
	}
	if link := (wire.Address{Port: 1}); !e.SendOwed(link, &wire.Beat{}) || e.SendOwed(link, &wire.Beat{Again: true}) {
		t.Error("with no budget left, a slot's first beat must go out, and no other")
	}
}

func TestBeatsAndProbesLeaveARecordItsRetries(t *testing.T) {
	e := calmEnv(1000)
	e.NoteQueue()
	flood(e, &wire.Probe{}, 20)
	flood(e, &wire.Beat{Again: true}, 20)
	if e.MayAsk() || e.Spare() || !e.MayRetry() {
		t.Errorf("it may ask: %v, probe: %v, retry: %v", e.MayAsk(), e.Spare(), e.MayRetry())
	}
}

func TestWhileRepliesComeLateOneRequestGoesOutInEachRoundTrip(t *testing.T) {
	const trip = time.Second
	e, sent := calmEnv(1000), 0
	for range 1000 {
		e.NoteDelay(trip)
		if e.Now += trip / 100; e.MayRetry() {
			sent += flood(e, &wire.Reserve{}, 1)
		}
	}
	if sent < 10 || sent > 12 {
		t.Errorf("%d went out in ten", sent)
	}
}

func TestAQueueThatARouterHasAlwaysKnownStillPacesIt(t *testing.T) {
	const queued = epoch / 50
	e := New(1, epoch, new(counter), time.Hour)
	e.Grant(100 * full)
	for range 24 {
		e.NoteTrip(queued)
		e.BeginSlot(0, false, false)
		e.Now += e.Schedule.SlotLength()
	}
	if e.NoteTrip(queued); insist(&e) > perSlot+retryBurst+1 {
		t.Error("it retries as on a line that only loses packets")
	}
}
