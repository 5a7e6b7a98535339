package protocol

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestADoubtThatACarriedLinkCannotGetNotedGoesOnOverItsLinks(t *testing.T) {
	n := newUnheard(t, Saved{})
	p, mixer := n.coming(), numberedPeer(0)
	executors := wire.Executors{numberedPeer(1).Addr, numberedPeer(2).Addr, numberedPeer(3).Addr, numberedPeer(4).Addr}
	p.client.Hints.Hear(mixer.Addr, wire.Hint{Hops: 1}, true)
	for p.client.Mixer != mixer && n.env.Now < 25*time.Second {
		n.Tick(n.NextTick())
		p.onReservation(mixer, &wire.Reservation{Epoch: wire.Epoch(p.epoch), Granted: true, Executors: executors})
	}
	p.carrier = numberedPeer(5).Addr
	for _, want := range []bool{false, true} {
		n.onDoubt(p, numberedPeer(6), &wire.Doubt{Epoch: wire.Epoch(p.epoch), Ask: true, Record: wire.Record{Name: 6}})
		if p.deadEnd() != want {
			t.Errorf("it sends doubts on: %v", !want)
		}
		n.env.Now += n.env.Patience()
	}
}

func TestAWithdrawalGoesToEveryMixerThatGotItsDoubt(t *testing.T) {
	mixer := func(port uint16) wire.Address {
		return wire.AddressOf(netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), port))
	}
	var told relayed
	for i, step := range []struct {
		router    NodeID
		withdrawn bool
		speaker   uint16
		want      []wire.Address
	}{
		{7, false, 1, []wire.Address{mixer(1)}},
		{7, false, 2, []wire.Address{mixer(2)}},
		{7, false, 2, []wire.Address{mixer(2)}},
		{7, true, 3, []wire.Address{mixer(1), mixer(2)}},
		{8, true, 3, []wire.Address{mixer(3)}},
	} {
		m := wire.Doubt{Withdrawn: step.withdrawn, Record: wire.Record{Name: step.router}}
		if got := told.route(&m, mixer(step.speaker)); !slices.Equal(got, step.want) {
			t.Errorf("step %d goes to %v, not %v", i, got, step.want)
		}
	}
}
