package submit

import (
	"math"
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
		r.Client = New(e, overlay{r}, epoch, &Client{})
		r.Hints.Nearest = mixer.Addr
		for ; e.Now < start+epochLength/10; e.Now += tick {
			if e.GrantAtLeast(10); e.Now == start {
				r.Start(submission)
			}
			if e.Now <= start+c.from || e.Now > start+c.to {
				r.heardAt = r.Env.Now
				r.line.welcomed = r.line.probed
			}
			r.Step()
		}
		r.sent = nil
		r.OnCanvass(peer(20).Addr)
		if to := recipients(r.sent, func(m *wire.Doubt) bool { return m.Silent == c.silent }); len(to) != 1 {
			t.Errorf("%s: no doubt with Silent set to %v was given: %+v", name, c.silent, r.doubt.last)
		}
	}
}

// A line that seemed queued gets few copies, and may lose them all.
func TestALastWordIsRepeatedUntilItsOwnPassHasNotedIt(t *testing.T) {
	isLastWord := func(m *wire.Doubt) bool { return !m.Early && !m.Withdrawn }
	for _, lag := range []time.Duration{0, epochLength / 100} {
		r := newRouter(lag)
		r.line.welcomed = math.MaxUint8 // its probes are answered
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

// A line that is in no blur may lose all of 16 probes.
func TestASilentDoubtThatIsSoonNotedIsGivenAloud(t *testing.T) {
	for copies, aloud := range map[int]bool{refutingCopies: true, refutingCopies + 1: false} {
		r := newRouter(0)
		r.OnInvitation(mixer, &wire.Invitation{})
		isAloud := func(m *wire.Doubt) bool { return !m.Silent }
		if to := recipients(r.run(epochLength/10), isAloud); len(to) > 0 || r.doubt.last.rounds < lastWordRounds {
			t.Fatalf("after %d probes in vain, %d rounds gave a doubt aloud to %v", r.line.probed, r.doubt.last.rounds, to)
		}
		r.doubt.last.copies = copies
		for range enoughNotes {
			r.OnNoted(&wire.Noted{Basis: 1})
		}
		sent := r.run(epochLength / 20)
		if to := recipients(sent, func(m *wire.Doubt) bool { return m.Silent }); len(to) > 0 {
			t.Errorf("with two of %d copies noted, the silent doubt went to %v", copies, to)
		}
		if to := recipients(sent, isAloud); len(to) > 0 != aloud {
			t.Errorf("with two of %d copies noted, it gave a doubt aloud to %v", copies, to)
		}
	}
}
