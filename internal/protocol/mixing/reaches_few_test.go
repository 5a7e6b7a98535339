package mixing_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

func TestARouterWhoseFewPeersFailUnnoticedIsNotLeftOut(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range uint64(8) {
		if err := crashFewPeers(t, seed, 3); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// No packet passes between it and the rest, who see the same as if it had crashed too.
func TestOpenARouterThatKnowsNoneOfThoseItCouldDialIsNotLeftOut(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, 369, crashFewPeers(t, 0, 0))
}

// crashFewPeers crashes the only two that a router has ever reached, which is no fall.
// Its paths to some contacts then open, or with none of those, to all the routers that it was never told of.
func crashFewPeers(t *testing.T, seed uint64, contacts int) error {
	const routers, crashAt = 100, end - epoch/2 - epoch/100
	w := newWorld(setting{Seed: seed, Routers: routers, Turn: 1, Latency: 20 * time.Millisecond})
	narrow, reached := w.routers[routers-1], w.routers[:2]
	var named, told []*router
	w.meddle = func(p packet) []time.Duration {
		if p.from == narrow && !slices.Contains(reached, p.to) || p.to == narrow && !slices.Contains(reached, p.from) {
			return nil
		}
		if p.to == narrow {
			named, told = append(named, p.contacts()...), append(told, p.otherAddresses()...)
		}
		return []time.Duration{0}
	}
	w.runUntil(crashAt)
	for _, r := range reached {
		r.kill()
	}
	if contacts == 0 {
		named = append(named, told...)
	}
	running := routers - len(reached)
	reached = slices.DeleteFunc(slices.Clone(w.routers[len(reached):routers-1]), func(r *router) bool { return slices.Contains(named, r) == (contacts == 0) })
	if len(reached) == 0 {
		t.Error("the router has nobody that it could dial")
	}
	if contacts > 0 {
		reached = reached[:contacts]
	}
	return w.undercount(t, running)
}

// contacts are those that a Welcome names.
func (p packet) contacts() (named []*router) {
	if m, ok := wire.Decode(p.payload).(*wire.Welcome); ok {
		for _, c := range m.Contacts {
			if c.Addr.Valid() {
				named = append(named, p.to.world.routerAt(c.Addr.AddrPort()))
			}
		}
	}
	return named
}

// otherAddresses are those of a beat's news, of any hint, and of the mixers that a pass names.
func (p packet) otherAddresses() (told []*router) {
	var named []wire.Contact
	switch m := wire.Decode(p.payload).(type) {
	case *wire.Beat:
		named = append([]wire.Contact{{Addr: m.Hint.Addr}}, m.News...)
	case *wire.Welcome:
		named = []wire.Contact{{Addr: m.Hint.Addr}}
	case wire.InPass:
		for _, addr := range wire.MixersIn(m) {
			named = append(named, wire.Contact{Addr: addr})
		}
	}
	for _, c := range named {
		if c.Addr.Valid() {
			told = append(told, p.to.world.routerAt(c.Addr.AddrPort()))
		}
	}
	return told
}

// undercount ends a pass that must have an answer, and says whether that allows for so many routers.
func (w *world) undercount(t *testing.T, routers int) error {
	t.Helper()
	if w.runUntil(end + time.Duration(w.later+1)*epoch/2 - time.Second); len(w.served) == 0 {
		t.Errorf("%+v has no answer", w.setting)
	}
	for _, s := range w.served {
		if count := tally.LayoutOf(s.Revision.Questions).Count(s.Totals); count.High < float64(routers) {
			return fmt.Errorf("%v counts %v of %d", s.by, count, routers)
		}
	}
	return nil
}
