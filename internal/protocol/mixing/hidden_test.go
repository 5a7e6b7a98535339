package mixing_test

import (
	"math"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// Most routers are behind NAT, and one of them reaches nobody for two slots after many of the open ones have crashed.
// Its judge happens to be linked only with open routers, which does not tell it how little 120 probes in vain show.
func TestAJudgeWithOpenLinksKnowsThatFewCanBeDialed(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	judged := false
	for seed := range uint64(6) {
		w := newWorld(setting{Seed: seed, Routers: 160, Turn: 1, Latency: 20 * time.Millisecond})
		s := &scarceOpen{world: w, seeker: w.routers[w.Routers-1], dialed: map[[2]*router]bool{}}
		w.meddle = s.meddle
		w.runUntil(openCrashAt)
		for _, r := range w.routers[1 : 1+openCrashed] {
			r.kill()
		}
		err := w.undercount(t, w.Routers-openCrashed)
		if judged = judged || s.handedIn; s.handedIn && err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	if !judged {
		t.Error("the router never found such a judge")
	}
}

const (
	// The first routers are open, and the last of those are the judges.
	openRouters, openCrashed, openJudges = 30, 12, 6
	openCrashAt, openFoundAt             = end - epoch*3/4 - epoch/100, end - epoch/2 - epoch/50
)

type scarceOpen struct {
	*world
	seeker   *router
	dialed   map[[2]*router]bool
	handedIn bool
}

func isOpenJudge(r *router) bool { return r.index >= openRouters-openJudges && r.index < openRouters }

func (s *scarceOpen) meddle(p packet) []time.Duration {
	s.dialed[[2]*router{p.from, p.to}] = true
	kind := p.kind()
	unasked := p.to.index >= openRouters && (kind == wire.KindProbe || !s.dialed[[2]*router{p.to, p.from}])
	hiddenLink := kind == wire.KindBeat && (isOpenJudge(p.from) || isOpenJudge(p.to)) && max(p.from.index, p.to.index) >= openRouters
	seeking := (p.from == s.seeker || p.to == s.seeker) && (s.now > openCrashAt && s.now < openFoundAt || kind == wire.KindDoubt)
	if unasked || hiddenLink || seeking {
		return nil
	}
	switch m := wire.Decode(p.payload).(type) {
	case *wire.Reservation:
		if m.Granted && p.to == s.seeker && !isOpenJudge(p.from) {
			return nil
		}
	case *wire.HandIn:
		if p.from == s.seeker && m.Unanswered > 0 && m.Pass() == uint16(trialEpoch&math.MaxUint16) {
			m.Unanswered, s.handedIn = 120, true
			wire.Encode(m, func(payload []byte) { copy(p.payload, payload) })
		}
	}
	return []time.Duration{0}
}
