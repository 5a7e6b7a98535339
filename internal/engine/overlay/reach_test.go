package overlay_test

import (
	"testing"

	"tidepool.example/tidepool/internal/engine/overlay/overlaytest"
	"tidepool.example/tidepool/internal/engine/wire"
)

func TestOnlyKnocksThatStrangersMayHaveMadeShowARouterShut(t *testing.T) {
	const dialled = 10
	for routers, want := range map[uint32]bool{0: false, dialled + 2: false, 4 * dialled: true} {
		n := overlaytest.New(1)
		r := n.Add(1)
		for id := range wire.ID(dialled) {
			r.Net.Transmit(n.Add(2+id).Peer, []byte{0})
		}
		for range 10 {
			r.Net.NoteKnock(routers)
		}
		if r.Net.Shut() != want {
			t.Errorf("among %d routers it is shut: %v", routers, !want)
		}
		if r.Net.Hear(n.Add(100).Peer); r.Net.Shut() {
			t.Errorf("among %d routers it is shut though a stranger has called", routers)
		}
	}
}
