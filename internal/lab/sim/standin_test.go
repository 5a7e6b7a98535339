package sim

import (
	"bytes"
	"math/bits"
	"net/netip"
	"sync"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/protocol"
)

// standIn loads the simulator as the engine of seats does, and computes nothing: its answers hold only a guess of the count.
// Each step a router submits to one of its seat's keepers within half a second, and each keeper swaps a half for every bit of its prefix.
type standIn struct {
	plan    *scenario.Plan
	keepers [][standInKeepers]int32 // by seat
	answers sync.Map                // by epoch
}

const (
	standInSteps, standInSeat, standInKeepers = 16, 128, 3
	// A router holds so many objects of 512 bytes, and replaces two of them in each step.
	standInObjects = 12
	// standInLookups is how many seats a starting router asks for the way, one after another.
	standInLookups = 8
)

// The first bytes of its packets, and their sizes. Each reply follows its request.
const (
	submission = 2 + iota
	acknowledgement
	swap
	swapReply
	lookup
	lookupReply
)

var standInPayloads = func() (payloads [lookupReply + 1][]byte) {
	for kind, size := range map[byte]int{submission: 24, acknowledgement: 32, swap: 330, swapReply: 330, lookup: 14, lookupReply: 200} {
		payloads[kind] = bytes.Repeat([]byte{kind}, size)
	}
	return payloads
}()

func newStandIn(plan *scenario.Plan) *standIn {
	s := &standIn{plan: plan, keepers: make([][standInKeepers]int32, 1<<bits.Len(uint(plan.File.Nodes/standInSeat/2)))}
	for seat := range s.keepers {
		for node, found := seat, 0; found < standInKeepers; node += len(s.keepers) {
			if line := plan.Line(node); line.NAT == scenario.Open && line.Loss < 0.01 {
				s.keepers[seat][found] = int32(node)
				found++
			}
		}
	}
	return s
}

func (*standIn) Kinds() []string       { return nil }
func (s *standIn) Step() time.Duration { return s.plan.Epoch / standInSteps }

type standInProcess struct {
	member
	*standIn
	objects              [standInObjects]*[512]byte
	seat, lookups, swaps int
	next                 time.Duration // by the true clock
	served               int64
	submitted            []protocol.NodeID
}

func (s *standIn) Start(boot Boot, host *Host, _ time.Duration) Process {
	p := &standInProcess{member: member{Host: host}, standIn: s, seat: boot.Node % len(s.keepers)}
	for i := range p.objects {
		p.objects[i] = new([512]byte)
	}
	p.sendTo(p.rng.Below(len(s.keepers)), lookup)
	p.schedule()
	return struct{ Process }{p}
}

func (p *standInProcess) schedule() {
	p.next = nextTick(p.shard.now+time.Second/2, p.Step(), -p.plan.Epoch/30) + p.rng.UpTo(time.Second/2)
}

func (p *standInProcess) sendTo(seat int, kind byte) {
	p.send(addressOf(p.keepers[seat][p.rng.Below(standInKeepers)], firstPort), kind)
}

func (p *standInProcess) send(to netip.AddrPort, kind byte) {
	p.Host.Send(to, standInPayloads[kind])
}

func (p *standInProcess) NextTick() time.Duration { return p.clock.read(p.next) }

func (p *standInProcess) SetRecord(time.Duration, scenario.Record) {}

func (p *standInProcess) Tick(time.Duration) {
	p.sendTo(p.seat, submission)
	p.schedule()
	if len(p.submitted) > 0 {
		p.Summed(p.epoch(), uint64(len(p.keepers)+p.seat), p.submitted, nil)
		p.submitted, p.swaps = p.submitted[:0], 0
		p.swap()
	}
}

func (p *standInProcess) epoch() protocol.EpochID {
	return protocol.EpochID(p.shard.lastEnded(p.shard.now))
}

// swap numbers the halves as a heap does its nodes.
func (p *standInProcess) swap() {
	digest := uint64(len(p.keepers)+p.seat) >> p.swaps
	if digest == 1 {
		p.Concluded(p.epoch(), 1, digest)
		return
	}
	p.Merged(p.epoch(), digest/2, digest, digest^1)
	p.sendTo(p.seat^1<<p.swaps, swap)
	p.swaps++
}

func (p *standInProcess) Receive(_ time.Duration, from netip.AddrPort, sender uint64, payload []byte) {
	switch kind := payload[0]; kind {
	case submission:
		p.submitted = append(p.submitted, protocol.NodeID(sender))
		fallthrough
	case swap, lookup:
		p.send(from, kind+1)
	case acknowledgement:
		p.serve()
	case swapReply:
		if len(p.keepers)>>p.swaps > 0 { // or else a duplicate would swap past the last bit
			p.swap()
		}
	case lookupReply:
		if p.lookups++; p.lookups < standInLookups {
			p.sendTo(p.rng.Below(len(p.keepers)), lookup)
		}
	}
}

func (p *standInProcess) serve() {
	epoch := int64(p.epoch())
	if epoch <= p.served || p.shard.endOf(epoch)-p.plan.Epoch < p.plan.BootAt(p.plan.File.Nodes) {
		return
	}
	p.served, p.objects[0], p.objects[1] = epoch, new([512]byte), new([512]byte)
	answer, known := p.answers.Load(epoch)
	if !known {
		count := check.Estimate(float64(p.plan.File.Nodes), check.CountTolerance)
		answer, _ = p.answers.LoadOrStore(epoch, &check.Answer{Epoch: check.Epoch{ID: epoch}, Count: count, Result: api.SideName(1), Baseline: true})
	}
	p.Serve(answer.(*check.Answer))
}

// BenchmarkStandIn measures the simulator's own share of the real day under seats.
func BenchmarkStandIn(b *testing.B) {
	f := load(b, "real-day")
	f.Nodes = *overheadNodes
	plan, err := scenario.Expand(f, 48*time.Second)
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if _, err := Run(b.Context(), plan, newStandIn(plan), Options{}); err != nil {
			b.Fatal(err)
		}
	}
}
