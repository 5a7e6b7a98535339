package protocol

import (
	"slices"
	"testing"
)

// If the peer hears this node after all, it echoes each new winner, and the two must not go on lowering it.
func TestAOneWayCutChangesTheWinnerOnce(t *testing.T) {
	n, h := newTestNode(t, 101)
	runAlone(n, h, testEpoch)
	runAlone(n, h, n.instant(n.schedule.slotStart(n.flood.slot+1))+1)
	peer := origin{100, addressOf(testAddr(1))}
	n.addLink(peer)
	n.openOutage(peer, h.now-testEpoch/8).signed = h.now - testEpoch/10
	heard := rank(1<<40) | pristine
	var winners []rank
	for range 5 {
		m := beat{slot: uint16(n.flood.slot), winner: min(heard, n.flood.winner), wanted: true, questions: n.questions}
		n.Receive(h.now, testAddr(1), peer.id, encode(kindBeat, m.code))
		winners = append(winners, n.flood.winner)
	}
	if slices.Max(winners) >= heard || slices.Min(winners) != winners[0] {
		t.Errorf("the winners are %x after hearing %x across a one-way cut", winners, heard)
	}
}
