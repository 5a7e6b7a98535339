package mixing_test

import (
	"testing"
	"time"
)

// All routers of a world are ports of one address.
func TestNodesOfOneAddressThatAreCutOffBeforeTheFirstAnswerSayPartition(t *testing.T) {
	t.Parallel()
	const routers, few = 20, 2
	w := newWorld(setting{Routers: routers, Latency: 50 * time.Millisecond})
	w.runUntil(epoch * 3 / 4)
	for _, r := range w.routers[few:] {
		r.kill()
	}
	w.runUntil(5 * epoch)
	if result, why := w.routers[0].node.Latest(w.now); result == nil {
		t.Errorf("there is no answer: %v", why.Reason)
	} else if !result.Partition {
		t.Errorf("%d of %d say whole", few, routers)
	}
}
