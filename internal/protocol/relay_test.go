package protocol

import (
	"net/netip"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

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
