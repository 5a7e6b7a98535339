package mixing_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/presence"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// A sounding needs many that have answered before, which takes some ids.
const idsLater, laterEnd = 8, end + 4*epoch

func (r *router) presence() *presence.Presence {
	return (*presence.Presence)(reflect.ValueOf(r.node).Elem().FieldByName("presence").Addr().UnsafePointer())
}

// seemsCutOff reports whether a sounding has shown a cut, though the router's history has it in the mesh.
func (r *router) seemsCutOff() bool {
	p := r.presence()
	own := p.Testimony(trialEpoch+idsLater, false)
	measure, _ := p.Measure(trialEpoch + idsLater)
	return r.mixer() == nil && p.CutOff(trialEpoch+idsLater) && presence.Judge(&own, &measure, presence.Hearing{}) == presence.In
}

// Nearly all that a router can dial crash, and the winner with them. It takes that for a cut, and later finds no mixer.
func TestARouterThatTakesACrashOfOthersForACutIsDoubted(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const routers, crashed, friends, crashAt = 90, 30, 4, laterEnd - epoch + epoch/30
	const wanted, mostSeeds, searchAt = 3, 40, laterEnd - epoch/11
	forged := 0
	for seed := uint64(0); forged < wanted && seed < mostSeeds; seed++ {
		w := newWorld(setting{Seed: seed, Routers: routers, Turn: 2, Latency: 20 * time.Millisecond})
		last := w.routers[routers-1]
		w.later = idsLater
		w.meddle = func(p packet) []time.Duration {
			hidden := (p.from == last || p.to == last) && min(p.from.index, p.to.index) >= crashed+friends
			handsIn := p.from == last && slices.Contains([]wire.Kind{wire.KindReserve, wire.KindHandIn, wire.KindCarried}, p.kind())
			if hidden && w.now < crashAt+epoch*28/100 || handsIn && w.now > laterEnd-epoch/4 {
				return nil
			}
			return []time.Duration{0}
		}
		w.runUntil(crashAt)
		for _, r := range w.routers[:crashed] {
			r.kill()
		}
		w.runUntil(searchAt)
		if !last.seemsCutOff() {
			continue
		}
		if w.runUntil(laterEnd + epoch/2 - time.Second); len(w.served) == 0 {
			continue // its word that it found no mixer can stop the pass, which shows nothing
		}
		forged++
		if err := w.undercount(t, routers-crashed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	if forged < wanted {
		t.Errorf("only %d seeds forge a sounding and answer", forged)
	}
}
