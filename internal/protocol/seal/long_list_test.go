package seal

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

func doubtOf(r wire.Record) Doubt {
	return Doubt{Record: r, Term: Term{0.02, 0.001, 0.001, 0.02}, Key: uint64(r.Name)}
}

func receive(s *Seal, m *wire.Seal) *wire.Seal {
	for _, r := range Records(m.Listed, m.Long) {
		if !s.Lists(r.Name) {
			s.List(doubtOf(r))
		}
	}
	return s.OnSeal(&env.Env{}, m)
}

func askOf(s *Seal) *wire.Seal {
	m := &wire.Seal{Ask: true}
	m.Sketch, m.Listed, m.Long = s.Packed()
	return m
}

// Some mixers have less room, and the first is of a release that does not read a long list.
func TestASwapLosesNoTermWhateverIsListed(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	for trial := range 60 {
		seals := [...]Seal{{}, {Room: rng.IntN(200)}, {Room: 200}, {Room: 200}}
		for range 30 {
			a, b := &seals[rng.IntN(len(seals))], &seals[rng.IntN(len(seals))]
			for range rng.IntN(12) {
				a.List(doubtOf(wire.Record{Name: wire.NodeID(rng.Uint64()), Entry: make([]byte, 2+rng.IntN(30))}))
			}
			b.Add(Term{rng.Float64() / 50}, rng.Uint64())
			both, m := a.Sketch, askOf(a)
			both.Merge((*wire.Sketch)(&b.Sketch))
			for _, s := range []*Seal{b, a} {
				if s == &seals[0] {
					m.Long = nil
				}
				m = receive(s, m)
				travelling := s.Unlisted
				for _, d := range s.listed {
					travelling.Add(d.Term, d.Key)
				}
				if s.Sketch != both || travelling != both {
					t.Fatalf("trial %d: a term is lost", trial)
				}
			}
		}
	}
}

func withDoubts(n int) *Seal {
	s := &Seal{Room: 200}
	for name := range wire.NodeID(n) {
		s.List(doubtOf(wire.Record{Name: ^name, Entry: bytes.Repeat([]byte{1}, 17)}))
	}
	return s
}

func TestALongListTravelsOnlyWhileItCanSaveTheAnswer(t *testing.T) {
	if askOf(withDoubts(8)).Long != nil {
		t.Error("a few doubts take a long list")
	}
	s := withDoubts(75)
	wire.Encode(askOf(s), func(payload []byte) {
		if len(s.listed) < 70 || wire.Datagrams(len(payload)) > 5 {
			t.Errorf("%d doubts take %d bytes", len(s.listed), len(payload))
		}
	})
	if result := s.Itemized(wire.Result{}, noShift); result.Bound != s.Bound() || len(result.Doubted) > 0 || len(TotalsOf(result).Doubted) != len(s.listed) {
		t.Errorf("the result does not hold both with and without its long list: %+v", result)
	}
	if s.Add(Term{2}, 1); askOf(s).Long != nil {
		t.Error("a hopeless seal keeps its long list")
	}
}
