package handin

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestABlackoutFromBeforeThePassLeavesOnlyASilentDoubt(t *testing.T) {
	const early, tick = epochLength / 15, 10 * time.Millisecond
	for name, c := range map[string]struct {
		from, to time.Duration // after the pass's start
		silent   bool
	}{
		"long":            {-early, epochLength / 32, true},
		"short":           {0, epochLength / 32, false},
		"before the pass": {-early, 0, false},
	} {
		r := newRouter(0)
		e, start := r.Env, r.Env.Now
		e.Now -= early
		r.Client = New(e, epoch, &Client{})
		r.Hints.Nearest = mixer.Addr
		for ; e.Now < start+epochLength/10; e.Now += tick {
			if e.GrantAtLeast(10); e.Now == start {
				r.Start(e, &wire.Record{Name: e.ID, Entry: []byte{1}}, 0, 1)
			}
			if e.Now <= start+c.from || e.Now > start+c.to {
				r.Sampler.Heard(&wire.Beat{})
				r.welcomed = r.pinged
			}
			r.Step(r.Parts)
		}
		r.sent = nil
		r.OnCanvass(r.Parts, peer(20).Addr)
		if to := recipients(r.sent, func(m *wire.Doubt) bool { return m.Silent == c.silent }); len(to) != 1 {
			t.Errorf("%s: no doubt with Silent set to %v was given: %+v", name, c.silent, r.lastWord)
		}
	}
}

// A line that seemed queued gets few copies, and may lose them all.
func TestALastWordIsRepeatedUntilItsOwnPassHasNotedIt(t *testing.T) {
	isLastWord := func(m *wire.Doubt) bool { return !m.Early && !m.Withdrawn }
	for _, lag := range []time.Duration{0, epochLength / 100} {
		r := newRouter(lag)
		r.run(epochLength / 8)
		for range enoughNotes {
			r.OnNoted(&wire.Noted{Basis: 3})
		}
		for notes := range enoughNotes + 1 {
			if to := recipients(r.run(epochLength/20), isLastWord); len(to) > 0 != (notes < enoughNotes) {
				t.Errorf("with a lag of %v and %d notes, the doubt went to %v", lag, notes, to)
			}
			r.OnNoted(&wire.Noted{Basis: 1})
		}
	}
}
