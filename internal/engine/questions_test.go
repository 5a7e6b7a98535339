package engine_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

const epoch, tick = 48 * time.Second, 20 * time.Millisecond

var (
	schedule = mesh.Schedule{Epoch: epoch, Step: 4 * time.Second}
	origin   = time.Date(2027, 1, 9, 0, 0, 0, 0, time.UTC)
)

// bench is a few whole routers on a network that delivers in one tick. Unlike the simulator, it can lose one kind of packet and give each router its own disk.
type bench struct {
	*testing.T
	file    *mesh.File
	key     mesh.SigningKey
	rand    *rand.Rand
	now     time.Duration
	routers []*router
	flying  []packet
	// drop may be nil.
	drop func(to *router, kind wire.Kind) bool
	// alter may be nil too. It returns what arrives of a packet, if anything.
	alter func(from, to *router, payload []byte) []byte
	// uplink is what each router can send, in bytes a second, or 0 for no limit.
	uplink int
}

type packet struct {
	from, to *router
	payload  []byte
	leavesAt time.Duration
}

type router struct {
	*engine.Node
	bench *bench
	id    protocol.NodeID
	addr  netip.AddrPort
	clock wallClock
	// busyUntil is when its uplink will have sent all.
	busyUntil time.Duration
	// served are its process's results.
	served []*protocol.Result
}

type wallClock struct {
	unset bool
	ahead time.Duration
}

func (r *router) Wall() (time.Time, bool) {
	return origin.Add(r.bench.now + r.clock.ahead), !r.clock.unset
}

func (r *router) Serving(result *protocol.Result) { r.served = append(r.served, result) }

func (r *router) Send(addr netip.AddrPort, _ protocol.NodeID, payload []byte) {
	b := r.bench
	if b.uplink > 0 {
		const headerBytes, longestQueue = 28 + protocol.EnvelopeBytes, 2 * time.Second
		if r.busyUntil > b.now+longestQueue {
			return
		}
		r.busyUntil = max(r.busyUntil, b.now) + time.Duration(headerBytes+len(payload))*time.Second/time.Duration(b.uplink)
	}
	at := slices.IndexFunc(b.routers, func(to *router) bool { return to.addr == addr })
	if at < 0 || b.drop != nil && b.drop(b.routers[at], wire.Kind(payload[0])) {
		return
	}
	if payload = bytes.Clone(payload); b.alter != nil {
		payload = b.alter(r, b.routers[at], payload)
	}
	if payload != nil {
		b.flying = append(b.flying, packet{r, b.routers[at], payload, r.busyUntil})
	}
}

func newBench(t *testing.T, routers int) *bench { return newBenchOfTurn(t, routers, 0) }

func newBenchOfTurn(t *testing.T, routers, turn int) *bench {
	t.Parallel()
	file, err := mesh.Parse(mesh.Template("test", mesh.Key{}, epoch, nil))
	if err != nil {
		t.Fatal(err)
	}
	b := &bench{T: t, file: file, key: mesh.NewSigningKey(), rand: rand.New(rand.NewPCG(1, 0))}
	file.Turn, file.Signers = turn, append(file.Signers, b.key.Signer())
	for i := range routers {
		b.routers = append(b.routers, &router{bench: b, addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(i + 1)}), uint16(i+1))})
	}
	b.powerCycle(routers, wallClock{})
	return b
}

// powerCycle restarts the first routers from what they hold, and runs them until they answer. The others stay off.
func (b *bench) powerCycle(routers int, clock wallClock) {
	for i, r := range b.routers {
		if r.id = 0; i >= routers {
			continue
		}
		r.id, r.clock, r.served = protocol.NodeID(b.rand.Uint64()), clock, nil
		cfg := protocol.Config{ID: r.id, Epoch: epoch, Step: schedule.Step, Turn: b.file.Turn, Revisions: []*mesh.Revision{b.file.Revision}, Verify: b.file.Verify, VerifyAsk: b.file.VerifyAsk}
		if r.Node != nil {
			cfg.Revisions, cfg.Saved = r.Revisions(), r.Saved()
		} else if i > 0 {
			cfg.Seeds = []netip.AddrPort{b.routers[0].addr}
		}
		r.Node = engine.New(cfg, r, b.now)
	}
	b.run(4 * epoch)
}

func (b *bench) run(d time.Duration) {
	for end := b.now + d; b.now < end; {
		b.now += tick
		flying := b.flying
		b.flying = nil
		for _, p := range flying {
			if p.leavesAt > b.now {
				b.flying = append(b.flying, p)
			} else if p.to.id != 0 && p.from.id != 0 {
				p.to.Receive(b.now, p.from.addr, p.from.id, p.payload)
			}
		}
		for _, r := range b.routers {
			if r.id != 0 && r.NextTick() <= b.now {
				r.Tick(b.now)
			}
		}
	}
}

// revise gives a router the next revision, which adds some fields.
func (b *bench) revise(r *router, notice time.Duration, fields int) *mesh.Revision {
	b.Helper()
	text := []byte(b.file.Revision.Questions.Text())
	for i := range fields {
		text = fmt.Appendf(text, "\n[fields.added%d]\ntype = 'number'\n", i)
	}
	questions, err := mesh.ParseQuestions(text)
	if err != nil {
		b.Fatal(err)
	}
	revision, err := b.file.Sign(b.key, r.Status(b.now).Newest.Number+1, schedule.DateAt(origin.Add(b.now+notice)), questions)
	if err == nil {
		err = r.Revise(b.now, revision)
	}
	if err != nil {
		b.Fatal(err)
	}
	return revision
}

// expect checks the newest answer of every router that runs.
func (b *bench) expect(when string, revision, count uint32) {
	b.Helper()
	for i, r := range b.routers {
		if r.id == 0 {
			continue
		}
		result, refusal := r.Latest(b.now)
		if result == nil {
			b.Fatalf("%s, router %d refuses: %v", when, i, refusal.Reason)
		}
		if sure, _, _ := result.Totals.Routers(); result.Revision.Number != revision || sure != count {
			b.Fatalf("%s, router %d counts %d under revision %d", when, i, sure, result.Revision.Number)
		}
	}
}

func TestARevisionWithNoticeAppliesFromItsDateAndCostsNoID(t *testing.T) {
	b := newBench(t, 40)
	b.drop = func(*router, wire.Kind) bool { return b.rand.IntN(20) == 0 }
	since := schedule.EndedBy(origin.Add(b.now))
	first := schedule.FirstFrom(b.revise(b.routers[39], epoch, 1).FromEpoch)
	b.run(2 * epoch)
	b.expect("afterwards", 1, 40)
	for i, r := range b.routers {
		served := slices.DeleteFunc(r.served, func(result *protocol.Result) bool { return result.Epoch < since })
		for at, result := range served {
			if result.Epoch != since+protocol.EpochID(at) || (result.Revision.Number == 1) != (result.Epoch >= first) {
				t.Fatalf("router %d serves id %d under revision %d, as answer %d from %d", i, result.Epoch, result.Revision.Number, at, since)
			}
		}
		if len(r.Saved().Begun) != 1 {
			t.Errorf("at router %d it has not begun", i)
		}
	}
}

func TestHintsBringARevisionToThoseWhoMissedItsNews(t *testing.T) {
	for _, routers := range []int{3, 40} {
		t.Run(fmt.Sprint(routers), func(t *testing.T) {
			b := newBench(t, routers)
			b.drop = func(_ *router, kind wire.Kind) bool { return kind == wire.KindCatalog }
			b.revise(b.routers[routers-1], time.Hour, 1)
			b.drop = nil
			b.run(epoch)
			for i, r := range b.routers {
				if s := r.Status(b.now); s.Newest.Number != 1 || s.Active.Number != 0 || r.AnsweredUnder(s.Newest) || r.Fetching() {
					t.Errorf("router %d has revision %d, and %d in force", i, s.Newest.Number, s.Active.Number)
				}
			}
		})
	}
}

func TestNoCountLacksARouterThatIsStillFetching(t *testing.T) {
	for _, slow := range []int{0, 19} {
		t.Run(fmt.Sprint("router ", slow), func(t *testing.T) {
			b := newBench(t, 20)
			b.drop = func(to *router, kind wire.Kind) bool {
				return to == b.routers[slow] && (kind == wire.KindDocument || kind == wire.KindFragment && len(to.Revisions()) == 1 && to.Fetching())
			}
			reviser := b.routers[10]
			reviser.served = nil
			b.revise(reviser, 0, 1)
			b.run(epoch / 2)
			if _, refusal, _ := reviser.ResultFor(b.now, schedule.EndedBy(origin.Add(b.now))-1); refusal.Reason != protocol.ReasonRevisedLate {
				t.Errorf("the reason is %v", refusal.Reason)
			}
			b.drop = nil
			b.run(2 * epoch)
			b.expect("once it has it", 1, 20)
			for _, result := range reviser.served {
				if sure, doubted, _ := result.Totals.Routers(); sure+doubted != 20 {
					t.Errorf("id %d has %d sure and %d doubted", result.Epoch, sure, doubted)
				}
			}
		})
	}
}

func TestARouterThatCannotFetchARevisionHoldsNobodyUpAndComesBack(t *testing.T) {
	for _, slow := range []int{0, 1, 7, 19} {
		t.Run(fmt.Sprint("router ", slow), func(t *testing.T) {
			b := newBench(t, 20)
			stuck, reviser := b.routers[slow], b.routers[10]
			b.drop = func(to *router, kind wire.Kind) bool {
				return to == stuck && (kind == wire.KindDocument || kind == wire.KindFragment)
			}
			b.revise(reviser, 0, 1)
			b.run(epoch)
			reviser.served = nil
			b.run(3 * epoch)
			if len(reviser.served) < 3*schedule.Steps() {
				t.Errorf("the rest have answered %d ids in three epochs", len(reviser.served))
			}
			if result, _ := stuck.Latest(b.now); result != nil {
				t.Errorf("it serves %+v", result)
			}
			b.drop = nil
			b.run(3 * epoch)
			b.expect("once it has it", 1, 20)
		})
	}
}

func TestARevisionThatIsReplacedWhileItIsFetchedIsGivenUp(t *testing.T) {
	b := newBench(t, 20)
	b.drop = func(_ *router, kind wire.Kind) bool { return kind == wire.KindFetch }
	b.revise(b.routers[10], 0, 1)
	b.run(time.Second)
	b.revise(b.routers[10], 0, 2)
	b.drop = nil
	b.run(epoch / 4)
	b.drop = func(_ *router, kind wire.Kind) bool {
		if kind == wire.KindFetch {
			t.Fatal("it is still asked for")
		}
		return false
	}
	b.run(epoch)
	b.expect("afterwards", 2, 20)
}

func TestALongRevisionGetsOverLossyLines(t *testing.T) {
	b := newBench(t, 20)
	b.drop = func(_ *router, kind wire.Kind) bool { return kind == wire.KindFragment && b.rand.IntN(10) < 3 }
	if size := len(b.revise(b.routers[19], time.Hour, 300).Document); size < 10_000 {
		t.Fatalf("it has only %d bytes", size)
	}
	b.run(2 * epoch)
	for i, r := range b.routers {
		if len(r.Revisions()) != 2 {
			t.Errorf("router %d lacks it", i)
		}
	}
}

func TestARevisionThatWasAnsweredUnderOutlastsUnsetClocks(t *testing.T) {
	for _, left := range []uint32{5, 3} {
		t.Run(fmt.Sprint(left, " of 8"), func(t *testing.T) {
			b := newBench(t, 8)
			b.revise(b.routers[0], 3*epoch, 1)
			b.run(epoch)
			b.powerCycle(int(left), wallClock{})
			b.expect("after its date", 1, left)
			b.powerCycle(8, wallClock{unset: true})
			b.expect("with no date", 1, 8)
		})
	}
}

func TestAMinoritysFastClocksLeaveARevisionWaiting(t *testing.T) {
	b := newBench(t, 8)
	b.revise(b.routers[0], time.Hour, 1)
	b.run(epoch)
	b.powerCycle(3, wallClock{ahead: 2 * time.Hour})
	b.expect("under fast clocks", 1, 3)
	b.powerCycle(8, wallClock{})
	b.expect("under right ones", 0, 8)
	b.powerCycle(8, wallClock{unset: true})
	b.expect("under none", 0, 8)
}

func TestAMeshOfOneBeginsOnlyWhatItsOperatorHasJustSubmitted(t *testing.T) {
	b := newBench(t, 1)
	r := b.routers[0]
	submitted := b.revise(r, 0, 1)
	b.run(epoch)
	b.revise(r, time.Hour, 2)
	b.powerCycle(1, wallClock{ahead: 2 * time.Hour})
	b.expect("under a fast clock", 2, 1)
	if begun := r.Saved().Begun; !slices.Equal(begun, []uint64{submitted.Digest}) {
		t.Errorf("%x have begun", begun)
	}
}
