package tally

import (
	"math/rand/v2"
	"testing"

	"tidepool.example/tidepool/internal/mesh"
)

// The large values round the one between them away, in a vector that no swap has reached.
func TestOppositeValuesHideNoOtherFromTheBound(t *testing.T) {
	l := layoutFor(t, onlyX)
	const truth = (4000*1.5 + 1000) / 4003
	for _, large := range []float64{1e12, 1e17, 1e20, 1e30, 1e100} {
		p := newPool(l, rand.New(rand.NewPCG(6, 6)), 4, 4000, func(i int) mesh.Record { return record(float64(1+i%2), "a") })
		if p.mix(t, 30); !l.Figures(p.seal(t)).Fields["x"].Mean.Served {
			t.Fatal("the mean is refused even without those values")
		}
		p.vectors, p.tokens = append(p.vectors, l.vectorOf(record(large, "a"), record(1000, "a"), record(-large, "a"))), append(p.tokens, 0)
		if mean := l.Figures(p.seal(t)).Fields["x"].Mean; mean.Served && (truth < mean.Low || truth > mean.High) {
			t.Errorf("with ±%g the mean is %+v, but the truth is %v", large, *mean, truth)
		}
	}
}
