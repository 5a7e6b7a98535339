package history

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// network lets the routers of some feeds ask each other.
type network struct {
	feeds   []*feed
	routers []*CatchUp
	queue   []func()
	now     time.Duration
	sent    []int // bytes, by router
	// mostAsks is the most in one step.
	mostAsks int
}

func addressOf(i int) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i)) }

func connect(seed uint64, feeds ...*feed) *network {
	n := &network{feeds: feeds, sent: make([]int, len(feeds))}
	for i := range feeds {
		n.routers = append(n.routers, &CatchUp{Rand: rand.New(rand.NewPCG(seed, uint64(i))), Send: func(to netip.AddrPort, _ wire.NodeID, payload []byte) {
			n.sent[i] += datagramBytes + len(payload)
			n.queue = append(n.queue, func() {
				if len(payload) > wire.MaxPayload || wire.Kind(payload[0]) < wire.KindCount || !n.routers[to.Port()].Receive(n.now, addressOf(i), 1, payload) {
					feeds[i].t.Errorf("a bad payload: %x", payload)
				}
			})
		}})
	}
	return n
}

func (n *network) run(length time.Duration) {
	for end := n.now + length; n.now < end; n.now += n.feeds[0].epoch / 4 {
		for i, c := range n.routers {
			c.History = n.feeds[i].History
			c.Step(n.now, func() (peers []netip.AddrPort) {
				for link := 1; link < min(len(n.feeds), 6); link++ {
					peers = append(peers, addressOf((i+link)%len(n.feeds)))
				}
				return peers
			})
		}
		for n.mostAsks = max(n.mostAsks, len(n.queue)); len(n.queue) > 0; n.queue = n.queue[1:] {
			n.queue[0]()
		}
	}
}

func (f *feed) agreesWith(peer *feed) bool {
	got, want := f.Losses(), peer.Losses()
	got.CutOff, got.OutOfReach = nil, nil
	return reflect.DeepEqual(got, want)
}

const twoOutages = whole + ", fall 48, 10: 20 16 0, heal, 10: 19 16 12, fall 47, 11: 19 16 0"

func TestARouterThatMissedAnswersGetsItsPeersLosses(t *testing.T) {
	for name, script := range map[string]string{
		"new":                "skip 30",
		"off throughout":     whole + ", restart, skip 20",
		"off between them":   whole + ", fall 48, 5: 20 16 0, restart, skip 15",
		"alone between them": whole + ", fall 48, 5: 20 16 0, 15: 1 0 0",
		"on a minority":      "5: 20 16 12, fall 48, 25: 2 0 0",
	} {
		f, peer := played(t, script+", fall 47, skip 10, 1: 19 16 0"), played(t, twoOutages)
		if f.agreesWith(peer) {
			t.Fatalf("%s: it has nothing to learn", name)
		}
		net := connect(1, f, peer)
		if net.run(2 * f.epoch); !f.agreesWith(peer) {
			t.Errorf("%s: it has %+v", name, f.Losses())
		}
		net.run(time.Hour)
		peer.expect("r2 12>0: 12 in 30-31; r2 12>0: 12 in 10-11, until 21")
	}
}

func TestARouterAsksAgainUntilAPeerReplies(t *testing.T) {
	f, peer := played(t, whole+", restart, skip 20, fall 47, skip 10, 1: 19 16 0"), played(t, twoOutages)
	net := connect(1, f, peer)
	send, lost := net.routers[0].Send, 0
	peer.coverage.asksLeft = 0
	net.routers[0].Send = func(netip.AddrPort, wire.NodeID, []byte) { lost++ }
	net.run(100 * f.epoch)
	net.routers[0].Send = send
	if net.run(400 * f.epoch); !f.agreesWith(peer) || lost > 8 {
		t.Errorf("after %d lost asks it has %+v", lost, f.Losses())
	}
}

// The clocks are set by an hour while one router is off.
func TestADateThatHasMissedALeapGivesWayAndDoesNotSpread(t *testing.T) {
	const outage = whole + ", fall 48, 10: 20 16 0"
	off, ran := played(t, outage+", restart"), played(t, outage)
	want := ran.Losses().Current[0].Since.Add(time.Hour)
	for _, f := range []*feed{off, ran} {
		f.ahead = time.Hour
		f.skip(time.Hour)
		f.play("skip 3, 2: 20 16 0")
	}
	connect(1, off, ran).run(time.Hour)
	for name, f := range map[string]*feed{"was off": off, "ran on": ran} {
		if since := f.Losses().Current[0].Since; !since.Equal(want) {
			t.Errorf("the router that %s dates it %v early", name, want.Sub(since))
		}
	}
}

func TestAPeerTellsNoRouterOfItsOwnCut(t *testing.T) {
	f, peer := played(t, whole+", fall 48, skip 3, 7: 0 0 12, heal, 1: 20 16 12"), played(t, whole+", fall 48, 10: 20 16 0, heal, 1: 20 16 12")
	connect(1, f, peer).run(time.Hour)
	if got := f.Losses(); len(got.Past) != 0 || len(got.CutOff) != 1 || len(peer.Losses().Past) != 1 {
		t.Errorf("it has %+v, and its peer %+v", got, peer.Losses())
	}
}

// In each script r0 falls, the rest drop under half one id later, and r0's return lifts them again.
func TestAnOutageThatNearlyCoincidesWithARoutersOwnCutStaysListed(t *testing.T) {
	const (
		small = whole + ", fall 48, 5: 20 3 7, 1: 15 3 7, 10: 15 3 0, 3: 20 6 0"
		large = whole + ", fall 48, 1: 2 16 12, 10: 2 16 0, 3: 20 16 0"
	)
	for name, c := range map[string]struct{ own, peers string }{
		"smaller than the side":     {small, small},
		"larger than the side":      {large, large},
		"known only through a peer": {strings.Replace(small, "1: 15 3 7", "skip 1", 1), small},
		"large, and through a peer": {strings.Replace(large, "1: 2 16 12", "skip 1", 1), large},
		"large, and missed twice":   {strings.Replace(large, "1: 2 16 12", "skip 2", 1), strings.Replace(large, "1: 2 16 12", "2: 2 16 12", 1)},
	} {
		f, peer, joiner := played(t, c.own), played(t, c.peers), played(t, "skip 10, fall 48")
		joiner.skip(f.now.Sub(joiner.now) - time.Minute)
		joiner.play("1:" + c.own[strings.LastIndex(c.own, ":")+1:])
		connect(1, f, peer, joiner).run(time.Hour)
		for _, router := range []*feed{f, peer, joiner} {
			router.play("restart")
			if past := router.Losses().Past; len(past) != 1 || past[0].Group != "r0" {
				t.Errorf("%s: a router lists %+v", name, past)
			}
		}
	}
}

func TestASidesTimesReachThoseWhoLiftItAndGiveWayToALargerSides(t *testing.T) {
	const fallen = whole + ", fall 48, "
	side, restarted := played(t, fallen+"10: 20 0 0, 5: 20 16 0"), played(t, whole+", restart, fall 48, skip 10, 5: 20 16 0")
	if !restarted.Losses().CatchingUp {
		t.Error("a router that has missed the fall does not say so")
	}
	connect(1, side, restarted).run(time.Hour)
	if restarted.expect("r2 12>0: 12 in 10-11"); restarted.Losses().CatchingUp {
		t.Error("it is still catching up")
	}

	side, larger := played(t, fallen+"10: 20 0 0, 5: 20 16 0"), played(t, fallen+"10: 0 16 12, 5: 20 16 0")
	connect(1, side, larger).run(time.Hour)
	for _, f := range []*feed{side, larger} {
		if got := brief(f.Losses().Current[0]); got != "r2 12>0: 12 in 20-21" {
			t.Errorf("after a true cut one lists %s", got)
		}
	}
}

func TestAYoungerPeerTakesNoLossAway(t *testing.T) {
	f, peer := played(t, twoOutages+", restart, skip 9, 1: 19 16 0"), played(t, "skip 30, fall 47, skip 15, 6: 19 16 0")
	connect(1, f, peer).run(time.Hour)
	f.expect("r2 12>0: 12 in 30-31, undated; r2 12>0: 12 in 10-11, until 21")
}

func TestAWaveOfRebootsMakesNoStormAndThenCostsNothing(t *testing.T) {
	const routers = 100
	var feeds []*feed
	for range routers / 2 {
		feeds = append(feeds, played(t, twoOutages), played(t, "skip 30, fall 47, skip 10, 1: 19 16 0"))
		feeds[len(feeds)-2].coverage.asksLeft = 0 // as long ago
	}
	net := connect(2, feeds...)
	net.run(20 * feeds[0].epoch)
	if i := slices.IndexFunc(feeds, func(f *feed) bool { return !f.agreesWith(feeds[0]) }); i >= 0 || slices.Max(net.sent) > 1500 || net.mostAsks > routers/3 {
		t.Errorf("router %d is behind, one sent %d bytes, and %d asked in a quarter of an epoch", i, slices.Max(net.sent), net.mostAsks)
	}
	t.Logf("the busiest sent %d bytes, and at most %d asked in a quarter of an epoch", slices.Max(net.sent), net.mostAsks)
	clear(net.sent)
	for range 60 {
		for _, f := range feeds {
			f.play("1: 19 16 0")
		}
		net.run(time.Minute)
	}
	if slices.Max(net.sent) > 0 {
		t.Errorf("a calm hour cost %v bytes", net.sent)
	}
}

func TestALongAccountIsCutToItsGreatestLossesAndKeepsTheBudget(t *testing.T) {
	const regions = 200
	before, after := make([]float64, regions), make([]float64, regions)
	for i := range before {
		before[i], after[i] = 16_000, 14_000-float64(i)
	}
	peer := newFeed(t, 2*time.Minute, regions)
	peer.doubt = 0.01
	peer.run(time.Minute, before...)
	peer.run(time.Minute, after...)
	feeds := []*feed{peer}
	for range 5 {
		f := newFeed(t, 2*time.Minute, regions).play("skip 1")
		f.doubt = peer.doubt
		f.run(time.Minute, after...)
		feeds = append(feeds, f)
	}
	net := connect(3, feeds...)
	net.run(time.Hour)
	if most := slices.Max(net.sent); most > bucketBytes+3600+maxPieces*(datagramBytes+wire.MaxPayload) {
		t.Errorf("one sent %d bytes", most)
	}
	if !slices.ContainsFunc(feeds[1:], func(f *feed) bool {
		got := f.Losses().Current
		return len(got) >= 100 && len(got) < regions && reflect.DeepEqual(got, peer.Losses().Current[:len(got)])
	}) {
		t.Error("none has the greatest losses")
	}
}

func FuzzCatchUp(f *testing.F) {
	f.Add([]byte{kindAsk, 1, 2, 3})
	out := coder{buf: []byte{kindPiece, 0, 0, 1}}
	(&reply{account: account{at: start.Add(10 * time.Minute), losses: []loss{{Group: "r9", Falls: make([]step, 2)}}}}).code(&out)
	f.Add(out.buf)
	f.Fuzz(func(t *testing.T, payload []byte) {
		router := threeRegions(t)
		c := CatchUp{History: router.History, Send: func(netip.AddrPort, wire.NodeID, []byte) {}, pieces: make([][]byte, maxPieces)}
		c.Receive(0, addressOf(1), 1, payload)
		router.Losses()
		if past := router.play("restart, 1: 20 16 0").Losses().Past; len(past) > maxPast {
			t.Errorf("%d past losses", len(past))
		}
	})
}

// All lose power in an outage and boot with slow clocks, or run on with clocks that were slow all along. A router joins, and the clocks are set.
func TestAJoinerMovesALossAtALeapOnlyIfItsPeerDoes(t *testing.T) {
	for script, moves := range map[string]time.Duration{"restart, skip 3": 0, "3: 20 16 0": time.Hour} {
		peer, joiner := played(t, whole+", fall 48, 10: 20 16 0, "+script), played(t, "skip 10, fall 48, skip 13")
		routers := map[string]*feed{"peer": peer.play("2: 20 16 0"), "joiner": joiner.play("2: 20 16 0")}
		want, net := peer.Losses().Current[0].Since.Add(moves), connect(1, peer, joiner)
		net.run(time.Hour)
		for _, f := range routers {
			f.ahead = time.Hour
			f.skip(time.Hour)
			f.play("2: 20 16 0")
		}
		for _, when := range []string{"before", "after"} {
			for name, f := range routers {
				if since := f.Losses().Current[0].Since; !since.Equal(want) {
					t.Errorf("%s: %s they ask again, the %s dates it %v late", script, when, name, since.Sub(want))
				}
			}
			net.run(time.Hour)
		}
	}
}

// One router was off at the fall. All boot with unset clocks, so it first sees the fall in 1970.
func TestAFallSeenAcrossAClockThatWentBackGivesWayAndDoesNotSpread(t *testing.T) {
	for seed := range uint64(8) {
		absent, saw := played(t, whole+", restart, fall 48"), played(t, whole+", skip 2, fall 48, 10: 20 16 0, restart")
		want := saw.Losses().Current[0].Since
		routers := map[string]*feed{"was off": absent, "saw it": saw}
		for _, f := range routers {
			f.now = time.Unix(86400, 0).UTC()
			f.play("2: 20 16 0")
		}
		connect(seed, absent, saw).run(time.Hour)
		for name, f := range routers {
			if since := f.Losses().Current[0].Since; !since.Equal(want) {
				t.Errorf("seed %d: the router that %s dates it %v", seed, name, since)
			}
		}
	}
}

// The clocks come back stale, and have run past the date of the fall when a router joins.
func TestAJoinerKeepsADateThatStaleClocksHavePassedAgain(t *testing.T) {
	peer := played(t, whole+", fall 48, 10: 20 16 0, restart")
	joiner, next := played(t, "skip 10, fall 48, skip 13"), played(t, "skip 10, fall 48, skip 13")
	want := peer.Losses().Current[0].Since
	peer.now = start.Add(5 * time.Minute)
	connect(1, peer.play("20: 20 16 0"), joiner.play("2: 20 16 0")).run(time.Hour)
	connect(1, joiner, next.play("2: 20 16 0")).run(time.Hour)
	for name, f := range map[string]*feed{"peer": peer, "joiner": joiner, "joiner's joiner": next} {
		f.ahead = time.Hour
		f.skip(time.Hour)
		if since := f.play("2: 20 16 0").Losses().Current[0].Since; !since.Equal(want) {
			t.Errorf("the %s dates it %v late", name, since.Sub(want))
		}
	}
}

// The restarted router's first answer is the first without the region. Then both miss some, and neither has had every answer for longer.
func TestOfTwoFallsThatEndTogetherTheShorterStands(t *testing.T) {
	const later = ", fall 48, 1: 20 16 0, skip 3, 1: 20 16 0"
	for seed := range uint64(8) {
		f, peer := played(t, whole+", restart, skip 5"+later), played(t, whole+", 5: 20 16 12"+later)
		want := peer.Losses().Current[0].After
		connect(seed, f, peer).run(4 * f.epoch)
		if got := f.Losses().Current[0].After; !got.Equal(want) || !f.agreesWith(peer) {
			t.Errorf("seed %d: it fell after %v, and they list %+v and %+v", seed, want, f.Losses(), peer.Losses())
		}
	}
}

// missedALeap has one router get no answer while the mesh plays a script, and the clocks are then set.
func missedALeap(t *testing.T, by time.Duration, script, then string) (absent, ran *feed) {
	const outage = whole + ", fall 48, 10: 20 16 0"
	absent, ran = played(t, outage), played(t, outage+", "+script)
	absent.now, absent.scope = ran.now, ran.scope
	for _, f := range []*feed{absent, ran} {
		f.leap(by)
		f.play(then)
	}
	return absent, ran
}

func TestAnOutageThatEndedBeforeAMissedLeapIsListedOnce(t *testing.T) {
	for _, by := range []time.Duration{time.Hour, -time.Hour} {
		for seed := range uint64(8) {
			absent, ran := missedALeap(t, by, "heal, 10: 20 16 12", "3: 20 16 12")
			connect(seed, absent.play("restart, 1: 20 16 12"), ran.play("1: 20 16 12")).run(time.Hour)
			absent.expect("r2 12>0: 12 in 10-11, until 21")
			ran.expect("r2 12>0: 12 in 10-11, until 21")
		}
	}
}

// The peer saw only an earlier outage, with the same counts.
func TestAnOutageThatEndedAroundAMissedLeapIsNotTakenForAnother(t *testing.T) {
	const outage = whole + ", fall 48, 10: 20 16 0"
	for seed := range uint64(8) {
		absent, peer := played(t, "skip 20, "+outage+", heal, skip 10"), played(t, outage+", heal, 5: 20 16 12, skip 25")
		for _, f := range []*feed{absent, peer} {
			f.leap(time.Hour)
			f.play("3: 20 16 12")
		}
		connect(seed, absent, peer).run(time.Hour)
		absent.expect("r2 12>0: 12 in 90-91, until 111 or from 100; r2 12>0: 12 in 10-11, until 21")
	}
}
