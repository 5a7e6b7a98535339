package tally

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/testenv"
)

const onlyX = `fields = {x = {type = "number"}}`

// figuresOfCycle mixes 30,000 routers that take some values in turn, until the bound is as a pass would leave it.
func figuresOfCycle(t *testing.T, values ...float64) FieldFigures {
	l := layoutFor(t, onlyX)
	p := newPool(l, rand.New(rand.NewPCG(6, 6)), 48, 30_000, func(i int) mesh.Record { return record(values[i%len(values)], "a") })
	p.mix(t, 20)
	totals := p.seal(t)
	totals.Bound = Gap{1, 1, 1, 1}
	return l.Figures(totals).Fields["x"]
}

func TestFiguresNearZeroAreServed(t *testing.T) {
	for name, n := range map[string]*Number{
		"a mean of 0":     figuresOfCycle(t, -5.27, 1.13, 4.14).Mean,
		"a mean near 0":   figuresOfCycle(t, -5, 5.001).Mean,
		"a tiny variance": figuresOfCycle(t, 1e9, 1e9+1).Variance,
	} {
		t.Run(name, func(t *testing.T) {
			var failure error
			if !n.Served {
				failure = fmt.Errorf("%s is refused", name)
			}
			testenv.KnownBug(t, 57, failure)
		})
	}
}
