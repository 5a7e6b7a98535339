package sim

import (
	"flag"
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

var overheadNodes = flag.Int("overhead-nodes", 100_000, "the size of BenchmarkOverhead's mesh")

// chatter does nothing but send: each second a node calls one of its peers, who replies. Every fifth call and reply is large.
type chatter struct{ nodes int }

type chatterProcess struct {
	host  *Host
	next  time.Duration
	rng   scenario.Stream
	peers [16]int32
}

var chatterCall, chatterReply = [1000]byte{0}, [1000]byte{1}

func (chatter) Kinds() []string { return []string{"call", "reply"} }

func (c chatter) Start(boot Boot, host *Host, now time.Duration) Process {
	p := &chatterProcess{host: host, rng: scenario.NewStream(boot.ID, 0)}
	p.next = now + p.rng.UpTo(time.Second)
	for i := range p.peers {
		for p.peers[i] = int32(p.rng.Below(c.nodes)); host.shard.plan.Line(int(p.peers[i])).NAT != scenario.Open; {
			p.peers[i] = int32(p.rng.Below(c.nodes))
		}
	}
	return p
}

func (p *chatterProcess) Receive(_ time.Duration, from netip.AddrPort, _ uint64, payload []byte) {
	if payload[0] == chatterCall[0] {
		p.host.Send(from, chatterReply[:len(payload)])
	}
}

func (p *chatterProcess) Tick(now time.Duration) {
	size := 40
	if p.rng.Chance(0.2) {
		size = len(chatterCall)
	}
	p.host.Send(addressOf(p.peers[p.rng.Below(len(p.peers))], firstPort), chatterCall[:size])
	p.next = now + time.Second
}

func (p *chatterProcess) NextTick() time.Duration                  { return p.next }
func (p *chatterProcess) SetRecord(time.Duration, scenario.Record) {}

// BenchmarkOverhead measures the simulator by itself, on the real day, over the shortest run.
func BenchmarkOverhead(b *testing.B) {
	f := load(b, "real-day")
	f.Nodes, f.Epochs = *overheadNodes, 1
	plan, err := scenario.Expand(f, time.Minute)
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if _, err := Run(b.Context(), plan, chatter{f.Nodes}, Options{}); err != nil {
			b.Fatal(err)
		}
	}
	nodeSeconds := float64(f.Nodes) * (plan.Length() + plan.WarmUp()).Seconds()
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/nodeSeconds, "ns/node-second")
}
