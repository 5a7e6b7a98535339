package protocol

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// Amid loss those may be the only routers that it is ever told of.
func TestAJoinerKeepsTheAddressesOfTheMixersThatItIsToldOf(t *testing.T) {
	seed := numberedPeer(0)
	n := newUnheard(t, Saved{Outsider: true, Contacts: []Contact{{Addr: seed.Addr.AddrPort()}}})
	n.onWelcome(seed, &wire.Welcome{
		Nonce: n.sampler.Probe(seed.Addr, 0), Questions: n.revisions.Questions(n.coming().epoch),
		Mesh: time.Duration(n.env.Mesh()).Milliseconds(), Joined: true, Memory: Memory{Epoch: 1, Count: 48},
	})
	n.describeSide()
	before := n.sampler.Count()
	n.onInPass(seed, &wire.Meet{Peers: []wire.Address{numberedPeer(1).Addr}})
	n.onInPass(seed, &wire.Reservation{Granted: true, Executors: wire.Executors{numberedPeer(2).Addr}})
	n.onInPass(seed, &wire.Reservation{Other: numberedPeer(3).Addr})
	if kept := n.sampler.Count() - before; kept != 3 {
		t.Errorf("it keeps %d of 3", kept)
	}
}
