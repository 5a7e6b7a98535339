package protocol

import (
	"math/rand/v2"
	"testing"
)

func TestHeavyLossSeldomPassesForAMove(t *testing.T) {
	const slots, loss = 1000, 0.6
	n, h := newTestNode(t, 100)
	n.setAddress(addressOf(testAddr(1)))
	chance, unechoed := rand.New(rand.NewPCG(1, 2)), 0
	for range slots {
		h.to = nil
		n.checkWhereabouts()
		if n.listing.unechoed {
			unechoed++
		}
		for _, to := range h.to {
			if chance.Float64() > loss {
				n.onOwnPacket(addressOf(to))
			}
		}
	}
	if unechoed > slots/100 {
		t.Errorf("a node that is alone doubted its address in %d slots of %d", unechoed, slots)
	}
}
