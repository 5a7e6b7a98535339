package protocol

import (
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// unheard is a Host whose packets go nowhere.
type unheard struct{}

func (unheard) Send(netip.AddrPort, NodeID, []byte) {}
func (unheard) Wall() (time.Time, bool)             { return time.Unix(1_800_000_000, 0), true }
func (unheard) Serving(*Result)                     {}

func numberedPeer(i int) wire.Peer {
	return wire.Peer{ID: NodeID(100 + i), Addr: wire.AddressOf(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(1 + i)}), 1))}
}

// Five peers that cannot mix answer a router behind a queue, early in its search.
func TestBehindAQueueADanglingRouterJoinsOneOtherPiece(t *testing.T) {
	var saved Saved
	for i := range 40 {
		saved.Contacts = append(saved.Contacts, Contact{Addr: numberedPeer(i).Addr.AddrPort()})
	}
	for name, c := range map[string]struct {
		links, want int
		winner      wire.Tag
		swamped     bool
	}{
		"one link":            {links: 1, winner: 34, want: 2},
		"two links":           {links: 2, winner: 34, want: 2},
		"peers that are lone": {links: 1, want: 1},
		"a standing queue":    {links: 1, winner: 34, swamped: true, want: 1},
	} {
		n := newUnheard(t, saved)
		for i := range c.links {
			n.presence.Pick(numberedPeer(i), true)
		}
		n.env.Lag = time.Second / 2
		n.env.BeginSlot(c.links, c.swamped, false)
		for i := range 5 {
			from := numberedPeer(c.links + i)
			n.onWelcome(from, &wire.Welcome{
				Nonce: n.sampler.Probe(from.Addr, 0), Questions: n.revisions.Questions(n.coming().epoch),
				Mesh: time.Duration(n.env.Mesh()).Milliseconds(), Joined: true, Dialable: true, Room: true, Winner: c.winner,
			})
		}
		if got := n.presence.Count(); got != c.want {
			t.Errorf("%s: %d links, want %d", name, got, c.want)
		}
	}
}
