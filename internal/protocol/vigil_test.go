package protocol

import "testing"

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
