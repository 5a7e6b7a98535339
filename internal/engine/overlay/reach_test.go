package overlay_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/overlay/overlaytest"
	"tidepool.example/tidepool/internal/engine/wire"
)

// elsewhere gives a router an IP of its own.
func elsewhere(r *overlaytest.Router) wire.Peer {
	p := r.Peer
	p.Addr.IP[15] = byte(r.ID)
	return p
}

func TestOnlyKnocksThatStrangersMayHaveMadeShowARouterShut(t *testing.T) {
	const dialled = 10
	for routers, want := range map[uint32]bool{0: false, dialled + 2: false, 4 * dialled: true} {
		n := overlaytest.New(1)
		r := n.Add(1)
		for id := range wire.ID(dialled) {
			r.Net.Transmit(elsewhere(n.Add(2+id)), []byte{0})
		}
		for range 10 {
			r.Net.NoteKnock(routers)
		}
		if r.Net.Shut() != want {
			t.Errorf("among %d routers it is shut: %v", routers, !want)
		}
		if r.Net.Hear(elsewhere(n.Add(100))); r.Net.Shut() {
			t.Errorf("among %d routers it is shut though a stranger has called", routers)
		}
	}
}

// In this network all routers have one public IP, as have the neighbors that a gateway hands back in.
func TestACallerFromTheRoutersOwnIPIsNoStrangerOnceItKnowsOthers(t *testing.T) {
	n := overlaytest.New(1)
	r, keeper, neighbor := n.Add(1), n.Add(2), n.Add(3)
	far := elsewhere(n.Add(4))
	r.Net.Transmit(far, []byte{0})
	r.Net.Hear(neighbor.Peer)
	r.Net.Tell(overlay.Direct(keeper.Peer), &wire.WantContacts{})
	n.Run(time.Second)
	r.Net.Hear(far)
	if r.Net.Hear(n.Add(5).Peer); r.Net.Open() {
		t.Error("its neighbors have shown it to be open")
	}
	if r.Net.Hear(elsewhere(n.Add(6))); !r.Net.Open() {
		t.Error("a stranger has not")
	}
}
