package mixing_test

import (
	"testing"
	"time"
)

func TestExchangesAreCountedWhileTheirPassLasts(t *testing.T) {
	t.Parallel()
	w := newWorld(setting{Routers: 8, Latency: 20 * time.Millisecond})
	w.runUntil(passStart - time.Second)
	node := w.routers[0].node
	before := node.Exchanges()
	w.runUntil(end + epoch/3)
	if turn := node.Gossip(); turn.Epoch != trialEpoch || turn.Exchanges == 0 || int(node.Exchanges()-before) != turn.Exchanges {
		t.Errorf("the count went from %d to %d over a turn of %d exchanges", before, node.Exchanges(), turn.Exchanges)
	}
}
