package clock

import (
	"cmp"
	"container/heap"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/envelope"
	"tidepool.example/tidepool/internal/protocol/stopwatch"
	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	epoch       = 48 * time.Second
	step        = 3 * time.Second
	headerBytes = 55
	// A seat has seatSize routers, of which the first three keep it.
	seatSize, keepers = 20, 3
)

var origin = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

// network plays routers that use their clocks as the engine does: one stamped round trip a step, and a probe when that goes unanswered.
type network struct {
	rng     *rand.Rand
	now     time.Duration
	queue   events
	routers []*router
	loss    float64
	bytes   int
	// observe is called at each router's step.
	observe func(*router)
}

type event struct {
	at time.Duration
	do func()
}

type events []event

func (q *events) Len() int           { return len(*q) }
func (q *events) Less(i, j int) bool { return (*q)[i].at < (*q)[j].at }
func (q *events) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *events) Push(e any)         { *q = append(*q, e.(event)) }
func (q *events) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

type router struct {
	*Clock
	net   *network
	index int
	side  int
	// The monotonic clock has gained gain on each unit of true time, and has stood still for stood. The wall clock gains as much.
	gain             float64
	stood, wallError time.Duration
	unset            bool
	upload           time.Duration
	// hidden is behind a NAT, so that only its keepers can ask it.
	hidden      bool
	wakeAt      time.Duration
	pausedUntil time.Duration
	answered    bool
}

func newNetwork(seed uint64, size int) *network {
	n := &network{rng: rand.New(rand.NewPCG(seed, 0)), loss: 0.02, observe: func(*router) {}}
	for i := range size {
		n.routers = append(n.routers, &router{net: n, index: i})
	}
	return n
}

// start has the first routers found a time each, and the others join.
func (n *network) start(founders int) {
	for _, r := range n.routers {
		id := wire.NodeID(n.rng.Uint64())
		r.stood -= time.Duration(n.rng.Int64N(int64(time.Minute)))
		r.Clock = New(Config{ID: id, Epoch: epoch, Stopwatch: stopwatch.New(id, epoch)}, r, r.monotonic())
		n.after(time.Duration(n.rng.Int64N(int64(step))), r.step)
	}
	for _, r := range n.routers[:founders] {
		r.Found(r.monotonic())
	}
}

func (n *network) after(d time.Duration, do func()) { heap.Push(&n.queue, event{n.now + d, do}) }

func (n *network) run(d time.Duration) {
	end := n.now + d
	for len(n.queue) > 0 && n.queue[0].at <= end {
		e := heap.Pop(&n.queue).(event)
		n.now = e.at
		e.do()
	}
	n.now = end
}

func (n *network) leaps() (sum int) {
	for _, r := range n.routers {
		sum += r.Leaps()
	}
	return sum
}

// expectTime fails unless all routers are within the aim of one time, which is so far ahead of the true one.
func (n *network) expectTime(t *testing.T, ahead time.Duration) {
	t.Helper()
	for _, r := range n.routers {
		if off := r.off() - ahead; !r.Synced() || off.Abs() > r.aim() {
			t.Fatalf("at %v router %d is off by %v, and synced is %v", n.now, r.index, off, r.Synced())
		}
	}
}

func (r *router) elapsed() time.Duration   { return r.net.now + time.Duration(r.gain*float64(r.net.now)) }
func (r *router) monotonic() time.Duration { return r.elapsed() - r.stood }

// off is how far mesh time is ahead of the true time.
func (r *router) off() time.Duration { return r.Time(r.monotonic()).Sub(origin.Add(r.net.now)) }

func (*router) Routers() uint32 { return 0 }

func (r *router) Wall() (time.Time, bool) { return origin.Add(r.elapsed() + r.wallError), !r.unset }

func (*router) Tracef(string, ...any) {}

func (r *router) addr() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1}), uint16(r.index+1))
}

func (r *router) keeps() bool { return r.index%seatSize < keepers && !r.hidden }

func (r *router) Peers(most int) (peers []netip.AddrPort) {
	all := r.net.routers
	for _, i := range r.net.rng.Perm(len(all)) {
		if peer := all[i]; peer != r && len(peers) < most && (!peer.hidden || r.keeps()) {
			peers = append(peers, peer.addr())
		}
	}
	return peers
}

// transmit delivers a packet, and says whether its envelope would bind it.
func (r *router) transmit(to *router, deliver func(bound bool)) {
	n, sealed := r.net, r.Time(r.monotonic())
	if r.side != to.side || n.rng.Float64() < n.loss {
		return
	}
	delay := 20*time.Millisecond + time.Duration(n.rng.Int64N(int64(40*time.Millisecond))) + r.upload
	n.after(max(delay, to.pausedUntil-n.now), func() {
		deliver(envelope.InWindow(sealed, to.Time(to.monotonic()), epoch))
		to.tickNow()
	})
}

func (r *router) Send(to netip.AddrPort, _ wire.NodeID, payload []byte) {
	peer := r.net.routers[to.Port()-1]
	r.net.bytes += headerBytes + len(payload)
	r.transmit(peer, func(bound bool) {
		peer.Receive(peer.monotonic(), r.addr(), r.id, payload, bound)
		if !bound && wire.Kind(payload[0]) == wire.KindProbe { // the greeting draws a vouch
			peer.transmit(r, func(bool) {
				r.transmit(peer, func(bool) { peer.Receive(peer.monotonic(), r.addr(), r.id, payload, true) })
			})
		}
	})
}

func (r *router) tickNow() {
	now := r.monotonic()
	if next := r.Tick(now); next != r.wakeAt && next-now < step {
		r.wakeAt = next
		r.net.after(time.Duration(float64(next-now)/(1+r.gain))+time.Microsecond, func() {
			if r.net.now >= r.pausedUntil {
				r.tickNow()
			}
		})
	}
}

// partner is a keeper: of any seat for a keeper, and of its own for another router.
func (r *router) partner() *router {
	all := slices.DeleteFunc(slices.Clone(r.net.routers), func(peer *router) bool { return peer == r || !peer.keeps() })
	own := slices.DeleteFunc(slices.Clone(all), func(peer *router) bool { return r.keeps() || peer.index/seatSize != r.index/seatSize })
	if len(own) > 0 {
		all = own
	}
	if len(all) == 0 {
		return nil
	}
	return all[r.net.rng.IntN(len(all))]
}

func (r *router) step() {
	r.net.after(step, r.step)
	if r.net.now < r.pausedUntil {
		return
	}
	r.tickNow()
	r.net.observe(r)
	peer, sentAt := r.partner(), r.monotonic()
	if peer == nil {
		return
	}
	if !r.Synced() || !r.answered && r.net.rng.IntN(2) == 0 {
		r.Probe(sentAt, cmp.Or(r.seed(), peer).addr())
	}
	r.answered = false
	r.transmit(peer, func(bound bool) {
		stamp, count := peer.Stamp(peer.monotonic()), peer.fellows()
		peer.transmit(r, func(back bool) {
			if bound && back && r.Synced() {
				r.answered = true
				r.Observe(r.monotonic(), peer.addr(), stamp, sentAt, 0)
				r.Counted(r.monotonic(), count)
			}
		})
	})
}

// seed is the first router, for one that has yet to join.
func (r *router) seed() *router {
	if r.Synced() {
		return nil
	}
	return r.net.routers[0]
}

// fellows stands for the count of an answer.
func (r *router) fellows() (count uint32) {
	own := r.At(r.monotonic())
	for _, peer := range r.net.routers {
		if peer.side == r.side && time.Duration(peer.At(peer.monotonic())-own).Abs() < epoch/30 {
			count++
		}
	}
	return count
}
