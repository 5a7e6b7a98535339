package protocol

import (
	"slices"
	"testing"
)

const heardWinner = rank(1<<40) | pristine

// winnersAcrossAOneWayCut has a node hear five beats from a peer that seems not to hear it.
// The peer does after all, and echoes each new winner.
func winnersAcrossAOneWayCut(t *testing.T, id NodeID, large bool) (winners []rank) {
	t.Helper()
	n, h := newTestNode(t, id)
	runAlone(n, h, testEpoch)
	runAlone(n, h, n.instant(n.schedule.slotStart(n.flood.slot+1))+1)
	if large {
		n.size = smallMesh + 1
	}
	peer := origin{100, addressOf(testAddr(1))}
	n.addLink(peer)
	n.openOutage(peer, h.now-testEpoch/8).signed = h.now - testEpoch/10
	for range 5 {
		m := beat{slot: uint16(n.flood.slot), winner: min(heardWinner, n.flood.winner), wanted: true, questions: n.questions}
		n.Receive(h.now, testAddr(1), peer.id, encode(kindBeat, m.code))
		winners = append(winners, n.flood.winner)
	}
	return winners
}

// The two must not go on lowering it, and the far side must not be able to have drawn it.
func TestAOneWayCutChangesTheWinnerOnce(t *testing.T) {
	small := winnersAcrossAOneWayCut(t, 101, false)
	if w := small[0]; len(slices.Compact(small)) != 1 || w >= heardWinner || w&pristine != 0 {
		t.Errorf("a small mesh's winners are %x after hearing %x", small, heardWinner)
	}
	if large := winnersAcrossAOneWayCut(t, 101, true); !slices.Equal(slices.Compact(large), []rank{heardWinner &^ pristine}) {
		t.Errorf("a large mesh's winners are %x after hearing %x", large, heardWinner)
	}
}

func TestTwoSidesThatHearOneWinnerAlterItDifferently(t *testing.T) {
	if a, b := winnersAcrossAOneWayCut(t, 101, false), winnersAcrossAOneWayCut(t, 102, false); a[0] == b[0] {
		t.Errorf("both have the winner %x", a[0])
	}
}
