package submit

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func records(all []sent) (count int) {
	for _, s := range all {
		if m, ok := s.Message.(*wire.HandIn); ok && isRecord(m) {
			count++
		}
	}
	return count
}

func TestARecordWaitsForItsWave(t *testing.T) {
	r := newRouter(0)
	r.family.wave = wire.MostWaves - 1
	r.OnInvitation(mixer, &wire.Invitation{})
	if early := r.run(r.Env.Schedule.Waves(wire.MostWaves - 1)); len(early) > 0 {
		t.Errorf("%d packets went out before the wave", len(early))
	}
	if got := records(r.run(r.Env.Hop())); got != 1 {
		t.Errorf("%d copies went out in it", got)
	}
}

// A line that has just begun to lose 60% loses 32 copies once in 10 million passes. No seal comes within 32 hops.
func TestRetriesBeginSinglyAndComeToEnoughBeforeTheSeal(t *testing.T) {
	for _, turn := range []int{1, 64} {
		r := newRouter(0)
		r.Turn = turn
		r.OnInvitation(mixer, &wire.Invitation{})
		first := r.run(7 * r.Env.Hop())
		copies := records(first) + records(r.run(25*r.Env.Hop()))
		if len(first) > 4 || copies < 32 {
			t.Errorf("with a turn of %d, %d packets went out in seven hops, and %d copies in 32", turn, len(first), copies)
		}
	}
}

func TestAMixerBehindAQueueSlowsItsRoutersDown(t *testing.T) {
	packets := func(queued bool) int {
		r := newRouter(0)
		r.OnInvitation(mixer, &wire.Invitation{Queued: queued})
		return len(r.run(epochLength / 20))
	}
	if free, paced := packets(false), packets(true); paced > 20 || paced < 5 || free < 3*paced {
		t.Errorf("%d packets went out, and %d behind a queue", free, paced)
	}
}

func TestARepeatedInvitationBringsACopyAtOnce(t *testing.T) {
	r := newRouter(0)
	r.OnInvitation(mixer, &wire.Invitation{})
	r.run(2 * r.Env.Hop())
	for range 3 {
		r.OnInvitation(mixer, &wire.Invitation{})
	}
	if got := records(r.sent); got != 2 {
		t.Errorf("%d copies went out, want the first and one reply", got)
	}
}

func TestAfterClosingARouterWithADoubtOnlyAsksForItsAcknowledgement(t *testing.T) {
	r := newRouter(0)
	r.answers = always
	r.OnInvitation(mixer, &wire.Invitation{Queued: true})
	r.run(r.Env.Clock.Instant(r.Env.Schedule.Closing(epoch)) - r.Env.Now)
	r.run(epochLength / 20)
	if r.OnInvitation(mixer, &wire.Invitation{}); records(r.sent) > 0 || len(recipients(r.sent, func(m *wire.HandIn) bool { return m.Query })) == 0 {
		t.Errorf("of %d packets, %d were copies, or none a query", len(r.sent), records(r.sent))
	}
}

func TestAWeakLineIsNotPacedByAQueueOfItsOwn(t *testing.T) {
	for _, shared := range []bool{false, true} {
		r := newRouter(0)
		r.Env.NoteQueue()
		r.line.Line = Line{Lossy: true, Weak: true, Faulty: true, Shared: shared}
		if r.line.tempo = r.chooseTempo(); r.line.unpaced() == shared {
			t.Errorf("shared: %v, and the tempo is %d", shared, r.line.tempo)
		}
	}
}
