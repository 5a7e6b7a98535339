package protocol

import (
	"slices"
	"testing"
)

func TestFrugalVigilPingsDarkPeersInTurn(t *testing.T) {
	const dark = 8
	n, h := newTestNode(t, 100)
	n.size = 2 * smallMesh
	for i := range uint16(dark) {
		n.openOutage(origin{NodeID(101 + i), addressOf(testAddr(1 + i))}, n.now)
	}
	h.to = nil
	for range dark {
		n.now += testEpoch / 22
		n.probeOutages()
	}
	pinged := map[uint16]bool{}
	for _, to := range h.to {
		pinged[to.Port()] = true
	}
	if len(h.to) != dark || len(pinged) != dark {
		t.Errorf("%d checks of as many dark peers pinged %v", dark, h.to)
	}
}

func TestDarkPeersArePingedWhileAFrugalCheckHangs(t *testing.T) {
	n, h := newTestNode(t, 100)
	n.size = 2 * smallMesh
	n.addLink(origin{101, addressOf(testAddr(1))})
	n.openOutage(origin{102, addressOf(testAddr(2))}, n.now)
	n.restVigil()
	for round := 1; round == 1 || n.vigil.round != 0; round++ {
		n.now, h.to = n.vigil.due, nil
		n.stepVigil()
		if !slices.Contains(h.to, testAddr(2)) {
			t.Errorf("round %d of the check pinged only %v", round, h.to)
		}
	}
}
