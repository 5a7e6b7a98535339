package mixing_test

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

func TestOpenASiteOfTenCostsAThousandNothing(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	// It shows in most seeds.
	var failure error
	for seed := uint64(49302); failure == nil && seed < 49305; seed++ {
		failure = refusalBesideASite(newWorld(setting{Seed: seed, Routers: besideTheSite + atTheSite, Latency: 40 * time.Millisecond}))
	}
	testenv.KnownBug(t, 1641, failure)
}

// Only the receipts of the site's mixers then name their circle.
func TestRecordsAtASmallSiteThatLosesItsCanvassesAreNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := uint64(49302); seed < 49305; seed++ {
		if err := recordsLeftAtASite(t, newWorld(setting{Seed: seed, Routers: besideTheSite + atTheSite, Latency: 40 * time.Millisecond}), true); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// The rest miss under 2%, so they send no canvass. The site's mixers are strained, and issue no candidate.
func TestRecordsThatAreLeftAtASmallSiteAreNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := uint64(49300); seed < 49303; seed++ {
		if err := recordsLeftAtASite(t, newWorld(setting{Seed: seed, Routers: besideTheSite + atTheSite, Latency: 40 * time.Millisecond}), false); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

const besideTheSite, atTheSite = 990, 10

// refusalBesideASite leaves each router of the site one path to the rest.
func refusalBesideASite(w *world) error {
	const ids = 5
	w.runUntil(end)
	w.meddle = leavePaths(besideTheSite, atTheSite)
	for id := trialEpoch + 3; id <= trialEpoch+ids; id++ {
		if err := w.refuses(id); err != nil {
			return err
		}
	}
	return nil
}

// recordsLeftAtASite gives the site six mixers. Each keeps a path to one of its links, which finds no other mixer.
func recordsLeftAtASite(t *testing.T, w *world, canvassesLost bool) error {
	t.Helper()
	const mixers = 6
	linked := map[[2]*router]bool{}
	w.runUntil(end - epoch/2 - epoch/12)
	w.delivered = func(p packet) {
		if p.kind() == wire.KindBeat {
			linked[[2]*router{p.from, p.to}] = true
		}
	}
	w.runUntil(end - epoch/2 + epoch/24)
	w.delivered = nil

	site, mixerOf, others := map[*router]bool{}, map[*router]*router{}, w.routers[atTheSite:] // the first are seeds
	free := func(r *router) bool { return r.mixer() == nil && mixerOf[r] == nil }
	for _, m := range others {
		if m.mixer() == nil || len(site) == mixers {
			continue
		}
		if i := slices.IndexFunc(others, func(r *router) bool { return linked[[2]*router{m, r}] && free(r) }); i >= 0 {
			site[m], mixerOf[others[i]] = true, m
		}
	}
	for _, r := range others {
		if free(r) && len(site) < atTheSite {
			site[r] = true
		}
	}
	w.meddle = func(p packet) []time.Duration {
		crosses, onPath := site[p.from] != site[p.to], mixerOf[p.from] == p.to || mixerOf[p.to] == p.from
		if crosses && (!onPath || canvassesLost && p.kind() == wire.KindCanvass) || !crosses && mixerOf[p.from] != nil && p.kind() == wire.KindReserve {
			return nil
		}
		return []time.Duration{0}
	}
	w.runUntil(end + epoch/2 - time.Second)
	if !w.answeredBefore {
		t.Error("the mesh did not answer while it had all paths")
	}
	w.served = slices.DeleteFunc(w.served, func(s serving) bool { return s.by != w.routers[0] })
	if len(w.served) == 0 {
		return nil
	}
	return w.undercount(t, besideTheSite)
}
