package sim

import (
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/envelope"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// knocks is a protocol in which node 1, whose mesh time is out by skew, sends a burst of one kind to node 0 at time 0.
type knocks struct {
	skew  time.Duration
	kind  wire.Kind
	burst int
	// bound and unbound count what node 0 got, and greetings what node 1 did.
	bound, unbound, greetings int
}

type knocker struct {
	*knocks
	host *Host
	next time.Duration
}

func (k *knocks) Kinds() []string { return nil }

func (k *knocks) Start(_ Boot, host *Host, now time.Duration) Process {
	return &knocker{k, host, now - host.shard.now}
}

func (p *knocker) meshTime(time.Duration) time.Time {
	return p.host.TrueTime().Add(time.Duration(p.host.index) * p.skew)
}

func (p *knocker) Tick(time.Duration) {
	p.next = scenario.Forever
	for range p.burst * int(p.host.index) {
		p.host.Send(addressOf(0, firstPort), []byte{byte(p.kind)})
	}
}

func (p *knocker) Receive(time.Duration, netip.AddrPort, uint64, []byte) { p.bound++ }

func (p *knocker) receiveUnbound(_ time.Duration, from netip.AddrPort, _ uint64, payload []byte) {
	if p.host.index == 1 {
		p.greetings++
		return
	}
	if p.unbound++; wire.Kind(payload[0]) == wire.KindProbe {
		p.host.Send(from, []byte{byte(wire.KindWelcome)})
	}
}

func (p *knocker) NextTick() time.Duration                  { return p.next }
func (p *knocker) SetRecord(time.Duration, scenario.Record) {}

func TestPacketsFromAnotherTimeFareAsInTheEnvelope(t *testing.T) {
	const burst, other = 200, wire.Kind(0x7f)
	allowance, allowed := envelope.NewAllowance(time.Minute), 0
	for allowance.Spend(0, addressOf(1, firstPort), 1) {
		allowed++
	}
	for _, want := range []knocks{
		{skew: 20 * time.Second, kind: other, bound: burst},
		{skew: -80 * time.Second, kind: wire.KindProbe, bound: burst},
		{skew: 40 * time.Second, kind: other},
		{skew: -100 * time.Second, kind: other},
		{skew: time.Hour, kind: wire.KindWelcome, unbound: burst},
		{skew: time.Hour, kind: wire.KindProbe, unbound: allowed, greetings: allowed, bound: allowed},
	} {
		want.burst = burst
		got := knocks{skew: want.skew, kind: want.kind, burst: burst}
		if _, err := Run(t.Context(), smallPlan(t, 2, ""), &got, Options{}); err != nil {
			t.Fatal(err)
		}
		if got != want {
			t.Errorf("got %#v, want %#v", got, want)
		}
	}
}
