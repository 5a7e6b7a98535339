package tally

import (
	"math/rand/v2"
	"testing"

	"gonum.org/v1/gonum/stat"

	"tidepool.example/tidepool/internal/mesh"
)

func TestACorrelationWithAFieldThatHardlyVariesHoldsAndIsServed(t *testing.T) {
	l := layoutFor(t, "fields.x = {type = 'number', correlate = ['y']}\nfields.y.type = 'number'\n")
	rng := rand.New(rand.NewPCG(3, 3))
	for trial := range *trials {
		const unixTime = 1_799_379_000
		n, seconds, slope := 5+rng.IntN(200), []float64{10, 3600, 86400}[trial%3], rng.NormFloat64()
		columns := [2][]float64{}
		for range n {
			u := rng.Float64()
			columns[trial%2], columns[1-trial%2] = append(columns[trial%2], unixTime+seconds*u), append(columns[1-trial%2], slope*u+rng.Float64())
		}
		p := newPool(l, rng, 1+rng.IntN(12), n, func(i int) mesh.Record {
			return mesh.NewRecord(map[string]mesh.Value{"x": mesh.Number(columns[0][i]), "y": mesh.Number(columns[1][i])})
		})
		truth := stat.Correlation(columns[0], columns[1], nil)
		for stage, rounds := range []int{rng.IntN(8), 40} {
			p.mix(t, rounds)
			got := l.Figures(p.seal(t)).Fields["x"].Correlations["y"]
			if got.Served && (truth < got.Low || truth > got.High) || !got.Served && stage > 0 {
				t.Fatalf("%d times within %v s give %+v at stage %d, and truly %v", n, seconds, got, stage, truth)
			}
		}
	}
}
