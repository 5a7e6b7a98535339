package mixing_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/envelope"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// No envelope binds a packet so late. The site may answer for itself only until the first replies come.
func TestRoutersWhoseRepliesTakeEpochsDoNotAnswerForThemselves(t *testing.T) {
	testenv.Long(t)
	const routers, ids = 12, 30
	for _, c := range []struct{ site, epochs int }{{1, 2}, {1, 7}, {3, 2}, {3, 4}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w, rest := newWorld(setting{Seed: uint64(c.epochs), Routers: routers, Latency: 10 * time.Millisecond}), routers-c.site
			w.runUntil(end)
			w.slowDownlink(rest, time.Duration(c.epochs)*epoch)
			for id := trialEpoch + meshtime.EpochID(2*c.epochs+1); id <= trialEpoch+ids; id++ {
				if count := w.countAt(id); count < float64(rest) {
					t.Errorf("the rest count %v at id %d", count, id-trialEpoch)
				}
				for _, r := range w.routers[rest:] {
					if s, _, _ := r.node.ResultFor(w.now, id); s != nil && tally.LayoutOf(s.Revision.Questions).Count(s.Totals).High < float64(rest) {
						t.Errorf("%v answers for its site at id %d", r, id-trialEpoch)
					}
				}
			}
		})
	}
}

// slowDownlink holds what the rest send to the last routers, for so long that only a reply counts, and only as late.
func (w *world) slowDownlink(rest int, hold time.Duration) {
	w.meddle = func(p packet) []time.Duration {
		if p.from.index >= rest || p.to.index < rest {
			return []time.Duration{0}
		}
		if p.kind() == wire.KindWelcome {
			w.after(hold, func() { p.to.call(func() { p.to.node.ReceiveLate(w.now, p.sentFrom, p.payload) }) })
		}
		return nil
	}
}

// slowUplink holds what the last routers send to the rest. Past the envelope's window a probe draws only a greeting, and a reply counts only as late.
// If unable is set, the rest's replies say that they cannot mix, as a hub's do whose peers are all behind NAT.
func (w *world) slowUplink(rest int, hold time.Duration, unable bool) {
	receiveLate := func(p packet) { p.to.call(func() { p.to.node.ReceiveLate(w.now, p.sentFrom, p.payload) }) }
	w.meddle = func(p packet) []time.Duration {
		m, isWelcome := wire.Decode(p.payload).(*wire.Welcome)
		switch up, down := p.from.index >= rest && p.to.index < rest, p.from.index < rest && p.to.index >= rest; {
		case down && isWelcome:
			m.Able = m.Able && !unable
			wire.Encode(m, func(payload []byte) { p.payload = bytes.Clone(payload) })
			if hold < epoch {
				w.after(w.Latency, p.deliver)
			} else {
				w.after(w.Latency, func() { receiveLate(p) })
			}
		case !up:
			return []time.Duration{0}
		case hold < epoch:
			return []time.Duration{hold}
		case isWelcome:
			w.after(hold, func() { receiveLate(p) })
		case p.kind() == wire.KindProbe:
			w.after(hold, func() { p.to.call(func() { p.to.node.ReceiveUnbound(w.now, p.sentFrom, p.from.id(), p.payload) }) })
		}
		return nil
	}
}

// onlyTheRestAnswers plays some ids, in which the last routers must serve no count of their own.
func (w *world) onlyTheRestAnswers(rest int, from, to meshtime.EpochID) error {
	for id := from; id <= to; id++ {
		if count := w.countAt(id); count < float64(rest) {
			return fmt.Errorf("the rest count %v at id %d", count, id-trialEpoch)
		}
		for _, r := range w.routers[rest:] {
			if s, _, _ := r.node.ResultFor(w.now, id); s != nil && tally.LayoutOf(s.Revision.Questions).Count(s.Totals).High < float64(rest) {
				return fmt.Errorf("%v answers for its site at id %d", r, id-trialEpoch)
			}
		}
	}
	return nil
}

func TestRoutersBehindASlowUplinkDoNotAnswerForThemselves(t *testing.T) {
	testenv.Long(t)
	for seed, c := range []struct {
		routers, site int
		hold          time.Duration
		unable        bool
	}{
		{3, 1, 2 * epoch, false}, {6, 1, 2 * epoch, true},
		{7, 2, 2 * epoch, false}, {7, 3, 4 * epoch, false}, {7, 2, 2 * epoch, true}, {12, 3, 7 * epoch, false},
		{7, 2, epoch * 3 / 4, true}, {7, 2, epoch * 36 / 100, true},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			w, rest := newWorld(setting{Seed: uint64(seed), Routers: c.routers, Latency: 10 * time.Millisecond}), c.routers-c.site
			w.runUntil(end)
			w.slowUplink(rest, c.hold, c.unable)
			from := trialEpoch + meshtime.EpochID(2*c.hold/epoch+4)
			if err := w.onlyTheRestAnswers(rest, from, from+40); err != nil {
				t.Error(err)
			}
		})
	}
}

// withSteppableClocks starts a mesh whose wall clocks are all ahead by what the test sets.
func withSteppableClocks(routers int) (*world, *time.Duration) {
	w, by := unstarted(setting{Routers: routers, Latency: 10 * time.Millisecond}), new(time.Duration)
	for _, r := range w.routers {
		cfg := protocol.Config{ID: r.id(), Epoch: epoch, Revisions: []*mesh.Revision{questions()}, Seeds: []netip.AddrPort{w.routers[0].addr()}, Founding: r.founding()}
		r.node, r.dead = protocol.New(cfg, steppable{r, by}, 0), false
		r.call(func() {})
	}
	return w, by
}

func TestASlowSiteDoesNotAnswerForItselfAfterMeshTimeLeapsBack(t *testing.T) {
	t.Parallel()
	const routers, rest, leap, ids = 7, 5, -120, 40
	w, by := withSteppableClocks(routers)
	w.runUntil(end)
	w.slowUplink(rest, epoch*3/4, false)
	w.runUntil(end + 4*epoch)
	*by = leap * epoch / 2
	leapt := false
	for range ids {
		w.runUntil(w.now + epoch/2)
		for _, r := range w.routers {
			s, _ := r.node.Latest(w.now)
			if s == nil {
				continue
			}
			leapt = leapt || s.Epoch < trialEpoch
			if tally.LayoutOf(s.Revision.Questions).Count(s.Totals).High < rest {
				t.Fatalf("%v answers for its site at id %d", r, s.Epoch-trialEpoch)
			}
		}
	}
	if !leapt {
		t.Error("the rest have no answer on the new time")
	}
}

// A recorded probe draws a greeting, so that must stay short whatever the clock says.
func TestAGreetingWithACountIsNoLongerThan64Bytes(t *testing.T) {
	t.Parallel()
	w, by := withSteppableClocks(3)
	w.runUntil(end)
	*by = 200 * 365 * 24 * time.Hour
	greetings, greeter, prober := 0, w.routers[0], w.routers[1]
	w.meddle = func(p packet) []time.Duration {
		if m, ok := wire.Decode(p.payload).(*wire.Welcome); ok && m.Nonce == 77 {
			greetings++
			if size := envelope.LongBytes + len(p.payload); m.Count != 3 || size > 64 {
				t.Errorf("a greeting of %d bytes has the count %d", size, m.Count)
			}
		}
		return nil
	}
	wire.Encode(&wire.Probe{Nonce: 77, Late: true}, func(payload []byte) {
		payload = bytes.Clone(payload)
		greeter.call(func() { greeter.node.ReceiveUnbound(w.now, prober.addr(), prober.id(), payload) })
	})
	if greetings != 1 {
		t.Errorf("the probe drew %d greetings", greetings)
	}
}
