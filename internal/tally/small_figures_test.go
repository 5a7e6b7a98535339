package tally

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/testenv"
)

const onlyX = `fields = {x = {type = "number"}}`

// cycle is 30,000 routers that take some values in turn.
func cycle(t *testing.T, values []float64) *pool {
	return newPool(layoutFor(t, onlyX), rand.New(rand.NewPCG(6, 6)), 48, 30_000, func(i int) mesh.Record { return record(values[i%len(values)], "a") })
}

func TestFiguresNearZeroAreServed(t *testing.T) {
	for _, c := range []struct {
		values         []float64
		mean, variance float64
	}{
		{[]float64{-5.27, 1.13, 4.14}, 0, 15.39647},
		{[]float64{-5, 5.001}, 0.0005, 25.005},
		{[]float64{-math.Pi, math.Pi}, 0, math.Pi * math.Pi},
		{[]float64{-1234.56, 1234.56}, 0, 1234.56 * 1234.56},
		{[]float64{1e9, 1e9 + 1}, 1e9 + 0.5, 0.25},
		{[]float64{1.8e12, 1.8e12 + 500}, 1.8e12 + 250, 62500},
	} {
		t.Run(fmt.Sprint(c.values), func(t *testing.T) {
			p := cycle(t, c.values)
			p.fine = true
			p.mix(t, 50)
			totals := p.seal(t)
			if slices.Max(totals.Bound[:]) > 1 {
				t.Fatalf("the bound is %v", totals.Bound)
			}
			totals.Bound = Gap{1, 1, 1, 1}
			x := p.Figures(totals).Fields["x"]
			for truth, n := range map[float64]*Number{c.mean: x.Mean, c.variance: x.Variance} {
				if !n.Served || truth < n.Low || truth > n.High || truth == 0 && n.Value != 0 {
					t.Errorf("%v is served as %+v", truth, *n)
				}
			}
		})
	}
}

func TestSmallFiguresHoldAtAnyStage(t *testing.T) {
	rng, l, a := rand.New(rand.NewPCG(5, 5)), layoutFor(t, richQuestions), &audit{T: t, kinds: map[string]int{}}
	for trial := range *trials {
		centre, step := math.Pow10(rng.IntN(15)), math.Pow10(rng.IntN(6)-3)
		draw := func(r *rand.Rand) float64 { return centre + step*float64(r.IntN(9)) }
		if trial%2 == 0 {
			draw = distributions[rng.IntN(len(distributions))].draw
		}
		records := drawRich(rng, 1+rng.IntN(2<<rng.IntN(8)), draw)
		p := newPool(l, rng, 1+rng.IntN(8), len(records), func(i int) mesh.Record { return records[i] })
		p.fine = true
		for range rng.IntN(3) {
			p.lend()
		}
		p.mix(t, rng.IntN(50))
		a.trial = fmt.Sprint("trial ", trial)
		for _, totals := range []Totals{p.seal(t), p.sealAll(t)} {
			a.figures(l.Figures(totals), records)
			a.extras(l.Figures(totals), records)
		}
	}
}

func TestAFineCandidateWidensOnlyTheDetails(t *testing.T) {
	p := cycle(t, []float64{-5, 5.001})
	p.mix(t, 10)
	rough := p.seal(t).Bound
	p.fine = true
	fine := p.seal(t).Bound
	if !slices.Equal(rough[:classDetail], fine[:classDetail]) || fine[classDetail] <= rough[classDetail] {
		t.Errorf("the bounds are %v and %v", rough, fine)
	}
}

func TestFiguresWithinRoundingAreServed(t *testing.T) {
	p := cycle(t, []float64{1e13, 1e13 + 1})
	p.mix(t, 50)
	var failure error
	if !p.Figures(p.seal(t)).Fields["x"].Variance.Served {
		failure = errors.New("the variance is refused")
	}
	testenv.KnownBug(t, 500, failure)
}
