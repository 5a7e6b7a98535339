package protocol

import "testing"

// If the peer hears this node after all, it echoes each new winner, and the two must not go on lowering it.
func TestAOneWayCutChangesTheWinnerOnce(t *testing.T) {
	n, h := newTestNode(t, 101)
	runAlone(n, h, testEpoch)
	runAlone(n, h, n.instant(n.schedule.slotStart(n.flood.slot+1))+1)
	peer := origin{100, addressOf(testAddr(1))}
	n.addLink(peer)
	n.openOutage(peer, h.now-testEpoch/8).signed = h.now - testEpoch/10
	heard := rank(1<<20) | pristine
	for range 5 {
		m := beat{slot: uint16(n.flood.slot), winner: min(heard, n.flood.winner), wanted: true, questions: n.questions}
		n.Receive(h.now, testAddr(1), peer.id, encode(kindBeat, m.code))
	}
	if n.flood.winner != heard&^pristine {
		t.Errorf("the winner is %x after hearing %x across a one-way cut", n.flood.winner, heard)
	}
}
