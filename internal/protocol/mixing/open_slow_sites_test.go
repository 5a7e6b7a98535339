package mixing_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// slowSite is the last routers of a mesh, behind a line that holds packets for two epochs one way. Only the hub's replies reach them.
type slowSite struct {
	routers, site int
	downlink      bool
}

// answersOnce waits until the site refuses. Then it loses the packets that passes rejects, which may also change them, and reports an answer of the site.
func (s slowSite) answersOnce(t *testing.T, passes func(p *packet, fromRest bool) bool) error {
	t.Helper()
	const settled, ids = trialEpoch + 16, 20
	w, rest := newWorld(setting{Routers: s.routers, Latency: 10 * time.Millisecond}), s.routers-s.site
	w.runUntil(end)
	if w.slowUplink(rest, 2*epoch, false); s.downlink {
		w.slowDownlink(rest, 2*epoch)
	}
	slow, begun := w.meddle, false
	w.meddle = func(p packet) []time.Duration {
		fromRest := p.from.index < rest
		if fromRest && p.from.index != 0 && p.to.index >= rest || begun && !passes(&p, fromRest) {
			return nil
		}
		return slow(p)
	}
	if err := w.onlyTheRestAnswers(rest, settled-4, settled); err != nil {
		t.Fatal(err)
	}
	begun = true
	for id := settled + 1; id <= settled+ids; id++ {
		w.countAt(id)
		if r, _, _ := w.routers[rest].node.ResultFor(w.now, id); r != nil {
			return fmt.Errorf("the site counts %v, %d ids later", tally.LayoutOf(r.Revision.Questions).Count(r.Totals).High, id-settled)
		}
	}
	return nil
}

// answersWhileTheRestRefuse first shows that the site refuses for as long as the rest answer.
func (s slowSite) answersWhileTheRestRefuse(t *testing.T) error {
	t.Helper()
	if err := s.answersOnce(t, func(*packet, bool) bool { return true }); err != nil {
		t.Fatalf("%+v, while the rest answer: %v", s, err)
	}
	return s.answersOnce(t, func(p *packet, fromRest bool) bool {
		return !fromRest || p.kind() != wire.KindOffer && p.kind() != wire.KindHandIn
	})
}

func TestASlowSiteDoesNotAnswerForItselfWhileTheRestRefuse(t *testing.T) {
	t.Parallel()
	for _, s := range []slowSite{{7, 2, false}, {7, 2, true}} {
		if err := s.answersWhileTheRestRefuse(t); err != nil {
			t.Errorf("%+v: %v", s, err)
		}
	}
}

// The hub has fewer links than the site has routers.
func TestOpenALargeSlowSiteDoesNotAnswerForItselfWhileTheRestRefuse(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	testenv.KnownBug(t, 3160, slowSite{routers: 30, site: 12}.answersWhileTheRestRefuse(t))
}

// Release b1624841 greets without a count.
func TestOpenASlowSiteDoesNotAnswerForItselfBesideAnEarlierRelease(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, 3160, slowSite{routers: 7, site: 2}.answersOnce(t, func(p *packet, _ bool) bool {
		if m, ok := wire.Decode(p.payload).(*wire.Welcome); ok {
			m.Count = 0
			wire.Encode(m, func(payload []byte) { p.payload = bytes.Clone(payload) })
		}
		return true
	}))
}

// refusedAfterAFall crashes two of five routers, and counts the ids that two others refuse. The fifth is behind a slow uplink, or crashes too.
func refusedAfterAFall(slowOneRuns bool) (refused int) {
	const routers, rest, left, fall, ids = 5, 4, 2, trialEpoch + 4, 16
	w := newWorld(setting{Routers: routers, Latency: 10 * time.Millisecond})
	w.runUntil(end)
	w.slowUplink(rest, 2*epoch, false)
	if !slowOneRuns {
		w.routers[rest].kill()
	}
	w.countAt(fall)
	for _, r := range w.routers[left:rest] {
		r.kill()
	}
	for id := range meshtime.EpochID(ids) {
		if w.countAt(fall+1+id) == 0 {
			refused++
		}
	}
	return refused
}

func TestOpenASlowRouterCostsTheRestNoIDsAfterAFall(t *testing.T) {
	t.Parallel()
	var failure error
	if with, without := refusedAfterAFall(true), refusedAfterAFall(false); with > without+1 {
		failure = fmt.Errorf("they refuse %d ids, and %d without it", with, without)
	}
	testenv.KnownBug(t, 3161, failure)
}
