package labeltest

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestAFirstPassWithoutReceiptsLeavesFewMixing(t *testing.T) {
	play(t, func(w *world) {
		w.turn = 8
		for i := range w.routers {
			w.routers[i].loses = func(kind wire.Kind) bool { return kind == wire.KindReceipt }
			w.start(i)
		}
		w.run(1.9) // to the second pass
		mixers := 0
		for i := range w.routers {
			if w.routers[i].node.Role().Mixer {
				mixers++
			}
		}
		if 2*mixers > len(w.routers) {
			w.Errorf("%d of %d routers mix, where one in %d should", mixers, len(w.routers), w.turn)
		}
	})
}
