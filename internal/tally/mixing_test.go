package tally

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// pool is some mixers that swap halves, with no network between them.
type pool struct {
	*Layout
	rng     *rand.Rand
	vectors []*Vector
	tokens  []float64
	// longest is the longest half so far; bytes and halves add up all since the last round began.
	longest, bytes, halves int
	// fine makes the candidates so.
	fine bool
}

func newPool(l *Layout, rng *rand.Rand, mixers, routers int, recordOf func(router int) mesh.Record) *pool {
	p := &pool{Layout: l, rng: rng, tokens: make([]float64, mixers)}
	for range mixers {
		p.vectors = append(p.vectors, l.NewVector())
	}
	for i := range routers {
		p.vectors[i%mixers].AddEntry(l.Entry(recordOf(i), time.Time{}))
	}
	p.tokens[0] = 1
	return p
}

// mix lets each mixer start so many swaps.
func (p *pool) mix(t testing.TB, rounds int) {
	var given, taken Half
	for range rounds {
		p.bytes, p.halves = 0, 0
		for i, a := range p.vectors {
			j := p.rng.IntN(len(p.vectors))
			b := p.vectors[j]
			given, taken = a.AppendHalf(given[:0]), b.AppendHalf(taken[:0])
			if err := p.CheckHalf(given); err != nil {
				t.Fatalf("%v: %x", err, given)
			}
			a.AddHalf(given, -1)
			b.AddHalf(taken, -1)
			a.AddHalf(taken, 1)
			b.AddHalf(given, 1)
			p.tokens[i] = (p.tokens[i] + p.tokens[j]) / 2
			p.tokens[j] = p.tokens[i]
			p.longest, p.bytes, p.halves = max(p.longest, len(given)), p.bytes+len(given), p.halves+1
		}
	}
}

// seal returns the first mixer's candidate, with the sum of all residuals as its bound.
func (p *pool) seal(t testing.TB) Totals {
	return p.bound(t, p.vectors[0], p.tokens[0], p.vectors, p.tokens)
}

// sealAll bounds the same candidate by the residual of the whole, which is the least bound that holds.
func (p *pool) sealAll(t testing.TB) Totals {
	whole := p.NewVector()
	for _, v := range p.vectors {
		whole.AddVector(v)
	}
	return p.bound(t, p.vectors[0], p.tokens[0], []*Vector{whole}, []float64{1})
}

// lend books one mixer's half between two others, which leaves negative slots as a ledger's lines do.
func (p *pool) lend() {
	pick := func() *Vector { return p.vectors[p.rng.IntN(len(p.vectors))] }
	h := pick().AppendHalf(nil)
	pick().AddHalf(h, -1)
	pick().AddHalf(h, 1)
}

func (p *pool) bound(t testing.TB, leader *Vector, token float64, vectors []*Vector, tokens []float64) Totals {
	totals := Totals{Candidate: leader.candidate(token, p.fine)}
	c, err := p.ParseCandidate(totals.Candidate)
	if err != nil {
		t.Fatal(err)
	}
	for i, v := range vectors {
		for class, gap := range c.Residual(v, tokens[i]) {
			totals.Bound[class] += gap
		}
	}
	return totals
}

// drawRecords draws as the scenarios do. Router 0 is an outlier, 10,000 times the median.
func drawRecords(l *Layout, rng *rand.Rand) func(int) mesh.Record {
	regions, zipf := l.questions.Field("region").Values, rand.NewZipf(rng, 1.2, 1, 15)
	return func(router int) mesh.Record {
		uplink := 18 * math.Exp(1.2*rng.NormFloat64())
		if router == 0 {
			uplink = 180_000
		}
		return mesh.NewRecord(map[string]mesh.Value{
			"uplink_mbps": mesh.Number(uplink),
			"loss":        mesh.Number(float64(rng.IntN(2)) * 0.004 * rng.ExpFloat64()),
			"region":      mesh.Category(regions[zipf.Uint64()]),
		})
	}
}

func TestReferenceMeshSettlesWithinItsBytes(t *testing.T) {
	l := referenceLayout(t)
	for _, size := range []struct{ mixers, routers int }{{1, 1}, {3, 3}, {200, 200}, {200, 3000}, {500, 100_000}} {
		rng := rand.New(rand.NewPCG(1, 2))
		p := newPool(l, rng, size.mixers, size.routers, drawRecords(l, rng))
		p.mix(t, 30)
		totals := p.seal(t)
		t.Logf("%v: bound %.3f, half %d B (longest %d), candidate %d B", size, totals.Bound, p.bytes/p.halves, p.longest, len(totals.Candidate))
		if worst := max(totals.Bound.Core(), totals.Bound[classSpread], totals.Bound[classDetail]); worst > 0.1 {
			t.Errorf("%v: the bound settles at %v", size, totals.Bound)
		}
		if p.longest > 430 || len(totals.Candidate) > 340 {
			t.Errorf("%v: a half takes up to %d bytes and the candidate %d", size, p.longest, len(totals.Candidate))
		}
		guess := l.EstimateSizes(uint64(size.routers))
		if ratio := float64(guess.Half+guess.Candidate) / float64(p.bytes/p.halves+len(totals.Candidate)); ratio < 0.9 || ratio > 1.8 || guess.Entry != 18 {
			t.Errorf("%v: the sizes are estimated as %+v", size, guess)
		}
		totals.Bound = Gap{1, 1, 1, 1}
		if f := l.Figures(totals); !f.Complete() || !f.Fields["loss"].Variance.Served || f.Count != l.Count(totals) {
			t.Errorf("%v: a bound of 1 gives %+v", size, f)
		}
	}
}

func TestIrregularCountsStayWithinTheHalfsSize(t *testing.T) {
	l, rng := referenceLayout(t), rand.New(rand.NewPCG(3, 3))
	for _, octaves := range []float64{2, 8, 30} {
		v := l.vectorOf(drawRecords(l, rng)(1), drawRecords(l, rng)(2))
		for i := range v.counts {
			v.counts[i] = math.Copysign(math.Exp2(-octaves*rng.Float64()), rng.Float64()-0.1)
		}
		h := v.AppendHalf([]byte("head"))[len("head"):]
		if len(h) > 430 || l.HalfBytes() != 430 || l.CheckHalf(h) != nil {
			t.Fatalf("over %v octaves a half takes %d bytes, of %d: %v", octaves, len(h), l.HalfBytes(), l.CheckHalf(h))
		}
		half := l.NewVector()
		half.AddHalf(h, 1)
		for i, n := range half.counts {
			if share := n / v.counts[i]; math.Abs(share-0.5) > 0.13 {
				t.Fatalf("over %v octaves slot %d gives %v of itself", octaves, i, share)
			}
		}
	}
}

func TestNearEqualValuesAndZerosHoldAtFourMillion(t *testing.T) {
	l := layoutFor(t, testQuestions)
	for _, c := range []struct {
		values         []float64
		mean, variance float64
	}{{[]float64{938, 942}, 940, 4}, {[]float64{-5, 0.5, 5, -0.5}, 0, 12.625}} {
		p := newPool(l, rand.New(rand.NewPCG(7, 7)), 100, 1000, func(i int) mesh.Record { return record(c.values[i%len(c.values)], "a") })
		for _, v := range p.vectors {
			for range 12 {
				v.AddVector(v)
			}
		}
		p.mix(t, 60)
		x := l.Figures(p.seal(t)).Fields["x"]
		holds := func(n *Number, truth float64) bool { return n.Served && n.Low <= truth && truth <= n.High }
		if x.Count.Low < 4e6 || !holds(x.Mean, c.mean) || !holds(x.Variance, c.variance) || c.mean == 0 && x.Mean.Value != 0 {
			t.Errorf("%v: count %+v, mean %+v, variance %+v", c.values, x.Count, *x.Mean, *x.Variance)
		}
	}
}

func TestOneRouterAmongMillionsStaysExact(t *testing.T) {
	l, rng := layoutFor(t, richQuestions), rand.New(rand.NewPCG(5, 5))
	common, rare := drawRich(rng, 1000, func(r *rand.Rand) float64 { return 938 + 4*r.Float64() }), record(-7.25, "empty")
	p := newPool(l, rng, 100, len(common), func(i int) mesh.Record { return common[i] })
	for _, v := range p.vectors {
		for range 12 {
			v.AddVector(v)
		}
	}
	p.vectors[9].AddEntry(l.Entry(rare, time.Time{}))
	p.mix(t, 30)
	totals := p.seal(t)
	if worst := slices.Max(totals.Bound[:]); worst > 0.1 {
		t.Errorf("the bound settles at %v", totals.Bound)
	}
	totals.Bound = Gap{1, 1, 1, 1}
	f := l.Figures(totals)
	x := f.Fields["x"]
	if alone := x.By["group"]["empty"]; f.Count.Low < 4e6 || alone.Count != exactly(1) || *alone.Mean != exactly(-7.25) || *alone.Sum != exactly(-7.25) {
		t.Errorf("among %+v, the one router has %+v", f.Count, alone)
	}
	if !f.Complete() || !x.Histogram.Counts[6].Served || !x.Variance.Served || !x.Sum.Served || !x.PlausibleMean.Served || !x.Correlations["y"].Served ||
		!x.By["group"]["b"].Sum.Served || !f.Fields["firmware"].By["group"]["b"].Fractions["other"].Served {
		t.Errorf("a bound of 1 refuses some of %+v", f)
	}
}

func TestHardFiguresDoNotSpoilTheirClass(t *testing.T) {
	l := layoutFor(t, `fields = {x = {type = "number"}, plain = {type = "number"}}`)
	for name, c := range map[string]struct {
		x              func(i int) float64
		rounds         int
		mean, variance bool
	}{
		"a mean near 0":          {func(i int) float64 { return float64(i%2)*10 - 5 + 1e-6 }, 20, false, true},
		"a mean of 0":            {func(i int) float64 { return float64(i%2)*10 - 5 }, 20, true, true},
		"a mean of 0, of tenths": {func(i int) float64 { return []float64{-0.7, 0.1, 0.2, 0.4}[i%4] }, 20, true, true},
		"a mean of 0, of ±π":     {func(i int) float64 { return float64(i%2*2-1) * math.Pi }, 60, true, true},
		"a tiny variance":        {func(i int) float64 { return 1e9 + float64(i%2) }, 20, true, true},
		"a variance of rounding": {func(i int) float64 { return 1e13 + float64(i%2) }, 20, true, false},
		"940 ± 2":                {func(i int) float64 { return 938 + float64(i%5) }, 20, true, true},
	} {
		p := newPool(l, rand.New(rand.NewPCG(6, 6)), 50, 500, func(i int) mesh.Record {
			return mesh.NewRecord(map[string]mesh.Value{"x": mesh.Number(c.x(i)), "plain": mesh.Number(float64(i))})
		})
		p.mix(t, c.rounds)
		p.fine = c.rounds > 20 // as a mixer would have found
		totals := p.seal(t)
		if slices.Max(totals.Bound[:]) > 0.1 {
			t.Errorf("%s: the bound is %v", name, totals.Bound)
		}
		totals.Bound = Gap{1, 1, 1, 1}
		f := l.Figures(totals).Fields
		if x := f["x"]; x.Mean.Served != c.mean || x.Variance.Served != c.variance || !f["plain"].Mean.Served || !f["plain"].Variance.Served {
			t.Errorf("%s: mean %+v, variance %+v", name, *x.Mean, *x.Variance)
		} else if strings.HasPrefix(name, "a mean of 0") && x.Mean.Value != 0 {
			t.Errorf("a true 0 is served as %+v", *x.Mean)
		}
	}
}

func TestAValueThatTheCandidateRulesOutIsInfinitelyFar(t *testing.T) {
	l := layoutFor(t, testQuestions)
	for name, claimed := range map[string]*Vector{"equal": l.vectorOf(record(5, "a")), "empty": l.vectorOf(mesh.Record{})} {
		c, err := l.ParseCandidate(claimed.Candidate(1))
		if err != nil {
			t.Fatal(err)
		}
		line, h := l.NewVector(), l.vectorOf(record(math.Nextafter(5, 6), "a")).AppendHalf(nil)
		line.AddHalf(h, 1)
		line.AddHalf(h, -1)
		if g := c.Residual(line, 0); !math.IsInf(g.Core(), 1) || g[classCount] != 0 || c.Residual(claimed, 1) != (Gap{}) {
			t.Errorf("%s: the residual is %v", name, g)
		}
	}
}

func TestMixingDoesNotAllocate(t *testing.T) {
	l, rng := referenceLayout(t), rand.New(rand.NewPCG(7, 7))
	draw := drawRecords(l, rng)
	p := newPool(l, rng, 1, 1000, draw)
	v, entry, room := p.vectors[0], l.Entry(draw(1), time.Time{}), make([]byte, 0, l.HalfBytes()*5/4)
	c, _ := l.ParseCandidate(v.Candidate(1))
	if n := testing.AllocsPerRun(10, func() {
		v.AddEntry(entry)
		if h := v.AppendHalf(room); l.CheckHalf(h) == nil {
			v.AddHalf(h, -1)
		}
		c.Residual(v, 1)
	}); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

// Rounding can leave the sums of nearly equal values with a variance below 0, and then they travel raw.
func TestNearlyEqualValuesSpoilNoOtherFigure(t *testing.T) {
	l := layoutFor(t, richQuestions)
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 141))
		centre := []float64{1799379000, 0.1, -52.520008, 1.8e12}[seed%4]
		spread, near, other := centre*math.Pow10(-6-rng.IntN(9)), "x", "y"
		if seed%3 == 0 {
			near, other = other, near
		}
		p := newPool(l, rng, 16, 16, func(i int) mesh.Record {
			return mesh.NewRecord(map[string]mesh.Value{
				near:    mesh.Number(centre + spread*rng.Float64()),
				other:   mesh.Number(20 * math.Exp(rng.NormFloat64())),
				"group": mesh.Category([]string{"a", "b"}[i%2]),
			})
		})
		p.mix(t, 20)
		if bound := p.seal(t).Bound; slices.Max(bound[:]) > 0.2 {
			t.Errorf("with %s at %g + %.1g the bound settles at %.2g", near, centre, spread, bound)
		}
	}
}
