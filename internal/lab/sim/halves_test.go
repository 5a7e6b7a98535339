package sim

import (
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/protocol"
)

func TestAResultsWitnessIsTheSeatsThatItsHalvesWereMadeOf(t *testing.T) {
	w, _ := halfBehindNAT(t)
	for node := range int32(6) {
		w.nodeOf[100+uint64(node)] = node
	}
	const epoch, unborn = 7, 99
	a, b := &member{Host: &w.hosts[0]}, &member{Host: &w.hosts[1]}
	a.Summed(epoch, 0xa, []protocol.NodeID{100, 101, unborn}, nil)
	b.Summed(epoch, 0xb, []protocol.NodeID{102}, nil)
	b.Summed(epoch, 0xc, []protocol.NodeID{102, 103}, nil)
	a.Summed(epoch+1, 0xb, []protocol.NodeID{105}, nil)
	b.Merged(epoch, 0xac, 0xa, 0xc)
	a.Merged(epoch, 0xab, 0xa, 0xb)
	a.Merged(epoch, 0xab, 0xab, 0)
	b.Concluded(epoch, 1, 0xac)
	b.Concluded(epoch, 2, 0xac)
	a.Concluded(epoch, 1, 0xab) // which comes first among those of one instant
	if err := w.noteHalves(0); err != nil {
		t.Fatal(err)
	}
	for candidate, want := range map[uint64][]int{1: {0, 1, 2}, 2: {0, 1, 2, 3}, 3: nil} {
		if got := w.history.Held(&check.Answer{Epoch: check.Epoch{ID: epoch}, Result: api.SideName(candidate)}); !slices.Equal(got, want) {
			t.Errorf("candidate %d holds %v, want %v", candidate, got, want)
		}
	}
}

func TestAResultsBoundAnswersForTheDoubtsOfItsSeats(t *testing.T) {
	p := pedigree{halves: map[uint64]makings{
		0xa: {nodes: []int32{0}, doubted: []int32{1}}, 0xb: {nodes: []int32{2}, doubted: []int32{3}}, 0xc: {doubted: []int32{4}}, 0xab: {parts: [2]uint64{0xa, 0xb}},
	}}
	if held, doubted := p.nodesOf(0xab); !slices.Equal(held, []int{0, 2}) || !slices.Equal(doubted, []int{1, 3}) {
		t.Errorf("it holds %v, and doubts %v", held, doubted)
	}
}
