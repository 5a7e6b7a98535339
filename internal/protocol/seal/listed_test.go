package seal

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
)

func noShift([]tally.Entry) tally.Gap { return tally.Gap{} }

func TestEachDoubtTravelsListedOrInTheSketch(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for trial := range 200 {
		var seals [4]Seal
		var whole Sketch
		doubts := map[wire.NodeID]Doubt{}
		for range rng.IntN(30) {
			d := Doubt{Record: wire.Record{Name: wire.NodeID(rng.Uint64()), Entry: make([]byte, 2+rng.IntN(300>>rng.IntN(8)))}, Term: Term{rng.Float64()}, Key: rng.Uint64()}
			doubts[d.Name] = d
			seals[rng.IntN(len(seals))].List(d)
			whole.Add(d.Term, d.Key)
		}
		for i := range 2 * len(seals) {
			from, to := &seals[i%len(seals)], &seals[(i+1)%len(seals)]
			to.Merge((*wire.Sketch)(&from.Unlisted))
			for _, r := range from.Listed(to.Listed(nil)) {
				to.List(doubts[r.Name])
			}
		}
		for _, s := range seals {
			travelling, size := s.Unlisted, 0
			for _, d := range s.listed {
				travelling.Add(d.Term, d.Key)
				size += recordBytes + len(d.Entry)
			}
			if s.Sketch != whole || travelling != whole || size > listedBytes || len(s.listed) > wire.MaxListed {
				t.Fatalf("trial %d: a term is lost, or %d listed records in %d bytes are too many", trial, len(s.listed), size)
			}
			if len(s.listed) == len(doubts) && !reflect.DeepEqual(s.Itemized(wire.Result{}, noShift), seals[0].Itemized(wire.Result{}, noShift)) {
				t.Fatalf("trial %d: two mixers have different results", trial)
			}
		}
	}
}
