package submit

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/coverage"
	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestABlackoutFromBeforeThePassLeavesOnlyASilentDoubt(t *testing.T) {
	const early, tick = epochLength / 15, 10 * time.Millisecond
	for name, c := range map[string]struct {
		from, to time.Duration // after the pass's start
		silent   bool
	}{
		"long":               {-early, epochLength / 32, true},
		"short":              {0, epochLength / 32, true},
		"too short to prove": {0, epochLength / 100, false},
		"before the pass":    {-early, 0, false},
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
			if r.answers = nil; e.Now <= start+c.from || e.Now > start+c.to {
				r.heardAt = r.Env.Now
				r.answers = always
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
// It gives no last word, so nothing else would make up for two packets that a full queue has dropped.
func TestAnOverloadedRouterRepeatsItsEarlyDoubt(t *testing.T) {
	r := newRouter(time.Second)
	r.overloaded = true
	if to := recipients(r.run(time.Second), isEarly); len(to) == 0 {
		t.Fatal("it gives no early doubt")
	}
	if to := recipients(r.run(epochLength/8), isEarly); len(to) != 2 {
		t.Errorf("it has gone again to %v", to)
	}
}

func TestALastWordIsRepeatedUntilItsOwnPassHasNotedIt(t *testing.T) {
	isLastWord := func(m *wire.Doubt) bool { return !m.Early && !m.Withdrawn }
	for _, lag := range []time.Duration{0, epochLength / 100} {
		r := newRouter(lag)
		r.answers = always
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

func always(int, int) bool { return true }

func TestADoubtIsSilentOnlyWithProof(t *testing.T) {
	for name, c := range map[string]struct {
		answers               func(ask, probes int) bool
		wasDark, mute, silent bool
	}{
		"no reply":                             {silent: true},
		"one reply in a hundred":               {answers: func(ask, _ int) bool { return ask%100 == 0 }, silent: true},
		"75 asks lost by chance":               {answers: func(ask, probes int) bool { return ask+probes >= coverage.SureAsks-beatEvery }},
		"no ask goes out":                      {mute: true},
		"only a quarter of the links' replies": {answers: func(ask, _ int) bool { return ask%4 == 0 }},
		"a blackout during the epoch":          {answers: always, wasDark: true, silent: true},
	} {
		r := newRouter(0)
		r.answers, r.wasDark, r.mute = c.answers, c.wasDark, c.mute
		r.OnInvitation(mixer, &wire.Invitation{})
		sent := r.run(epochLength / 8)
		for _, silent := range []bool{false, true} {
			if to := recipients(sent, func(m *wire.Doubt) bool { return m.Silent == silent }); len(to) > 0 != (silent == c.silent) {
				t.Errorf("%s: a doubt with Silent set to %v went to %v", name, silent, to)
			}
		}
	}
}

func TestLateRepliesTakeAProofAway(t *testing.T) {
	r := newRouter(0)
	r.OnInvitation(mixer, &wire.Invitation{})
	if r.run(epochLength / 20); !r.blurred() {
		t.Fatalf("%d probes in vain are no proof", len(r.probedAt))
	}
	for _, at := range r.probedAt {
		r.OnWelcome(peer(30).Addr, 0, r.Env.Now-at)
	}
	r.answers = always
	if to := recipients(r.run(epochLength/12), func(m *wire.Doubt) bool { return m.Ask && !m.Silent }); len(to) == 0 || r.blurred() {
		t.Errorf("with all of them answered, its last word went aloud to %v", to)
	}
}

func TestAnOverloadedRouterGoesOnUntilItsDoubtIsNoted(t *testing.T) {
	r := newRouter(time.Second)
	r.overloaded = true
	r.run(epochLength / 6)
	if len(recipients(r.run(epochLength/6), func(m *wire.Doubt) bool { return !m.Withdrawn })) == 0 {
		t.Error("it has stopped, though nobody is known to have its record or its doubt")
	}
}
