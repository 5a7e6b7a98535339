package env

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

type mail []string

func (m *mail) Send(to netip.AddrPort, receiver wire.NodeID, payload []byte) {
	if c, ok := wire.Decode(payload).(*wire.Carried); ok {
		*m = append(*m, fmt.Sprintf("%d at :%d via :%d", c.Peer.ID, c.Peer.Addr.Port, to.Port()))
	} else {
		*m = append(*m, fmt.Sprintf("%d at :%d", receiver, to.Port()))
	}
}

func TestADetourLeadsToARouterNotToAnAddress(t *testing.T) {
	shared := wire.Address{Port: 1}
	for name, c := range map[string]struct {
		to      wire.Peer
		message wire.Message
		want    mail
	}{
		"the carried router":     {wire.Peer{ID: 7, Addr: shared}, &wire.Receipt{}, mail{"7 at :1", "7 at :1 via :9"}},
		"it, at another address": {wire.Peer{ID: 7, Addr: wire.Address{Port: 2}}, &wire.Receipt{}, mail{"7 at :2", "7 at :1 via :9"}},
		"another at its address": {wire.Peer{ID: 8, Addr: shared}, &wire.Receipt{}, mail{"8 at :1"}},
		"an offer":               {wire.Peer{Addr: shared}, &wire.Offer{}, mail{"0 at :1"}},
	} {
		var sent mail
		e := New(1, epoch, &sent, 0)
		e.ReplyVia(wire.Peer{ID: 7, Addr: shared}, wire.Address{Port: 9}, 0)
		if e.SendTo(c.to, c.message); !slices.Equal(sent, c.want) {
			t.Errorf("%s: sent to %q, want %q", name, sent, c.want)
		}
	}
}
