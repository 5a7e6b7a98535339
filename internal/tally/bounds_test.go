package tally

import (
	"flag"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

var distributions = []struct {
	name string
	draw func(*rand.Rand) float64
}{
	{"zeros", func(*rand.Rand) float64 { return 0 }},
	{"equal", func(*rand.Rand) float64 { return 0.1 }},
	{"940±2", func(r *rand.Rand) float64 { return 938 + 4*r.Float64() }},
	{"last bits", func(r *rand.Rand) float64 { return 1e9 + float64(r.IntN(4))*0x1p-23 }},
	{"lognormal", func(r *rand.Rand) float64 { return 18 * math.Exp(r.NormFloat64()) }},
	{"negative", func(r *rand.Rand) float64 { return -50 - 10*r.Float64() }},
	{"around zero", func(r *rand.Rand) float64 { return r.NormFloat64() }},
	{"two values", func(r *rand.Rand) float64 { return float64(r.IntN(2))*10.2 - 5.1 }},
	{"signed whole", func(r *rand.Rand) float64 { return float64(r.IntN(3)-1) * 5 }},
	{"signed tenths", func(r *rand.Rand) float64 { return float64(r.IntN(7)-3) / 10 }},
	{"rare places", func(r *rand.Rand) float64 { return float64(r.IntN(3)-1) + float64(r.IntN(30)/29)*0.001 }},
	{"outliers", func(r *rand.Rand) float64 { return 18 * math.Pow(1e4, float64(r.IntN(40)/39)) }},
	{"all scales", func(r *rand.Rand) float64 { return (r.Float64() - 0.5) * math.Pow(10, float64(r.IntN(200)-100)) }},
	{"underflow", func(r *rand.Rand) float64 { return float64(r.IntN(5)) * 1e-162 }},
	{"subnormal", func(r *rand.Rand) float64 { return float64(r.IntN(5)) * 5e-324 }},
}

// exact holds sums in unbounded arithmetic.
type exact struct {
	n            int64
	sum, squares *big.Rat
}

func rat(x float64) *big.Rat { return new(big.Rat).SetFloat64(x) }

func exactOf(values ...float64) exact {
	// Sums of floats are exact at this precision, and far quicker than in fractions.
	const precision = 4400
	sum, squares := new(big.Float).SetPrec(precision), new(big.Float).SetPrec(precision)
	for _, x := range values {
		f := big.NewFloat(x)
		sum.Add(sum, f)
		squares.Add(squares, new(big.Float).SetPrec(128).Mul(f, f))
	}
	e := exact{n: int64(len(values))}
	e.sum, _ = sum.Rat(nil)
	e.squares, _ = squares.Rat(nil)
	return e
}

func (e exact) mean() *big.Rat { return new(big.Rat).Quo(e.sum, big.NewRat(e.n, 1)) }

func (e exact) variance() *big.Rat {
	v, mean := new(big.Rat).Quo(e.squares, big.NewRat(e.n, 1)), e.mean()
	return v.Sub(v, mean.Mul(mean, mean))
}

func (i interval) holds(truth *big.Rat) bool {
	return rat(i.low).Cmp(truth) <= 0 && truth.Cmp(rat(i.high)) <= 0
}

// audit compares figures with the truth, as an outside checker would.
type audit struct {
	*testing.T
	trial           string
	served, refused int
	kinds           map[string]int // how often each figure was served
}

func (a *audit) number(name string, n Number, truth *big.Rat, relative, absolute float64) {
	if !n.Served {
		a.refused++
		return
	}
	a.served++
	a.kinds[name]++
	name = a.trial + ", " + name
	if !(interval{n.Low, n.High}).holds(truth) || n.Value < n.Low || n.Value > n.High {
		a.Fatalf("%s: %+v misses %s", name, n, truth.FloatString(20))
	}
	for _, end := range []float64{n.Low, n.High} {
		if math.Abs(n.Value-end) > max(relative*math.Abs(end), absolute) && n.High-n.Low >= 1e-9 {
			a.Fatalf("%s: %+v is served outside its tolerance", name, n)
		}
	}
}

func whole(n int) *big.Rat { return big.NewRat(int64(n), 1) }

func countIf[T any](items []T, test func(T) bool) (n int) {
	for _, item := range items {
		if test(item) {
			n++
		}
	}
	return n
}

func (a *audit) bins(name string, counts []Number, edges []float64, values []float64) {
	for bin, n := range counts {
		in := func(x float64) bool { return (bin == 0 || x >= edges[bin-1]) && (bin == len(edges) || x < edges[bin]) }
		a.number(name, n, whole(countIf(values, in)), 0.05, 0.5)
	}
}

func (a *audit) field(name string, f FieldFigures, values []float64) {
	a.number(name+" count", f.Count, whole(len(values)), 0.05, 0)
	if len(values) == 0 {
		if f.Mean != nil && (f.Mean.Served || f.Median.Served) {
			a.Fatalf("%s: a field that may be empty has figures %+v", name, f)
		}
		return
	}
	truth := exactOf(values...)
	a.number(name+" mean", *f.Mean, truth.mean(), 0.01, 0)
	a.number(name+" variance", *f.Variance, truth.variance(), 0.05, 0)
	a.number(name+" implausible", *f.Implausible, whole(countIf(values, func(x float64) bool { return x > 1000 })), 0.05, 0.5)
	a.number(name+" sum", *f.Sum, truth.sum, 0.02, 0)
	if plausible := slices.DeleteFunc(slices.Clone(values), func(x float64) bool { return x > 1000 }); len(plausible) > 0 {
		a.number(name+" plausible mean", *f.PlausibleMean, exactOf(plausible...).mean(), 0.01, 0)
	} else if f.PlausibleMean != nil && f.PlausibleMean.Served {
		a.Fatalf("%s: no value is plausible, yet their mean is %+v", name, f.PlausibleMean)
	}
	a.bins(name+" histogram", f.Histogram.Counts, f.Histogram.Edges, values)
	sorted := slices.Sorted(slices.Values(values))
	for key, perMille := range map[string]int{"10": 100, "50": 500, "99.9": 999} {
		span, truth := f.Percentiles[key], sorted[(len(sorted)*perMille+999)/1000-1]
		inside := countIf(f.Histogram.Edges, func(edge float64) bool { return span.Low < edge && edge < span.High })
		if span.Served && (truth < span.Low || truth > span.High || inside > 1) {
			a.Fatalf("%s: percentile %s is %v, served as %+v", name, key, truth, span)
		}
	}
}

func valuesIn(records []mesh.Record, group string) (values []float64) {
	for _, r := range records {
		v, ok := r.Get("x")
		if g, _ := r.Get("group"); ok && (group == "" || g == mesh.Category(group)) {
			values = append(values, numberIn(v))
		}
	}
	return values
}

func (a *audit) figures(f Figures, records []mesh.Record) {
	a.number("count", f.Count, whole(len(records)), 0.05, 0)
	a.field("x", f.Fields["x"], valuesIn(records, ""))
	grouped := countIf(records, func(r mesh.Record) bool { _, ok := r.Get("group"); return ok })
	for _, group := range []string{"a", "b", "empty"} {
		members := countIf(records, func(r mesh.Record) bool { g, _ := r.Get("group"); return g == mesh.Category(group) })
		a.number("fraction", f.Fields["group"].Fractions[group], big.NewRat(int64(members), int64(grouped)), 0.01, 0)
		a.number("members", f.Fields["group"].Counts[group], whole(members), 0.05, 0)
		a.number("class", f.Models["m"].ClassCounts[group], whole(members), 0.05, 0.5)
		a.bins("feature", f.Models["m"].FeatureCounts["x"][group], f.Fields["x"].Histogram.Edges, valuesIn(records, group))
		a.field("x in "+group, f.Fields["x"].By["group"][group], valuesIn(records, group))
	}
}

func (a *audit) ranks(ranks []Rank, records []mesh.Record) {
	for _, rank := range ranks {
		values := valuesIn(records, rank.Group)
		truth := big.NewRat(int64(countIf(values, func(x float64) bool { return x > rank.Value })), int64(len(values)))
		if !(interval{rank.Higher.Low, rank.Higher.High}).holds(truth) {
			a.Fatalf("%+v misses %s", rank, truth)
		}
	}
}

// extras checks the figures that only richQuestions ask for.
func (a *audit) extras(f Figures, records []mesh.Record) {
	var xs, ys []float64
	products, firmware, withFirmware := new(big.Rat), map[[2]string]int{}, map[string]int{}
	for _, r := range records {
		x, hasX := r.Get("x")
		if y, hasY := r.Get("y"); hasX && hasY {
			xs, ys = append(xs, numberIn(x)), append(ys, numberIn(y))
			products.Add(products, new(big.Rat).Mul(rat(numberIn(x)), rat(numberIn(y))))
		}
		group, hasGroup := r.Get("group")
		if v, ok := r.Get("firmware"); ok && hasGroup {
			firmware[[2]string{group.String(), strings.Replace(v.String(), "beta", "other", 1)}]++
			withFirmware[group.String()]++
		}
	}
	for key, n := range firmware {
		in := f.Fields["firmware"].By["group"][key[0]]
		a.number("firmware", in.Counts[key[1]], whole(n), 0.05, 0)
		a.number("firmware's share", in.Fractions[key[1]], big.NewRat(int64(n), int64(withFirmware[key[0]])), 0.01, 0)
	}
	r, listed := f.Fields["x"].Correlations["y"]
	x, y := exactOf(xs...), exactOf(ys...)
	if len(xs) == 0 || x.variance().Sign() == 0 || y.variance().Sign() == 0 {
		if r.Served {
			a.Fatalf("a correlation that does not exist is served as %+v", r)
		}
		return
	}
	if !listed {
		a.Fatal("a correlation is left out")
	}
	a.number("correlation", r, rat(correlationFrom(x, y, products)), 0, 0.05)
}

func correlationFrom(x, y exact, products *big.Rat) float64 {
	long := func(x *big.Rat) *big.Float { return new(big.Float).SetPrec(200).SetRat(x) }
	covariance := long(products.Sub(products.Quo(products, big.NewRat(x.n, 1)), new(big.Rat).Mul(x.mean(), y.mean())))
	variances := long(new(big.Rat).Mul(x.variance(), y.variance()))
	truth, _ := covariance.Quo(covariance, variances.Sqrt(variances)).Float64()
	return truth
}

func numberIn(v mesh.Value) float64 { x, _ := v.Number(); return x }

func drawRich(rng *rand.Rand, n int, draw func(*rand.Rand) float64) []mesh.Record {
	records, slope := make([]mesh.Record, n), float64(rng.IntN(3)-1)
	for i := range records {
		x := draw(rng)
		records[i] = record(x, []string{"a", "a", "a", "b"}[rng.IntN(4)]).
			With("y", mesh.Number(slope*x/2+draw(rng)/2), time.Time{}).
			With("firmware", mesh.Category([]string{"v1", "v1", "v2", "beta"}[rng.IntN(4)]), time.Time{})
		if lost := rng.IntN(30); i > 0 && lost < 4 {
			records[i] = records[i].Without([]string{"x", "y", "group", "firmware"}[lost])
		}
	}
	return records
}

// The mixing stops at any stage, and may start from signed vectors: bounds must hold for all that adds up to the truth.
func TestServedFiguresHoldAndMeetTheirTolerances(t *testing.T) {
	rng, l, a := rand.New(rand.NewPCG(4, 4)), layoutFor(t, richQuestions), &audit{T: t, kinds: map[string]int{}}
	for trial := range *trials {
		distribution := distributions[trial%len(distributions)]
		records := drawRich(rng, 1+rng.IntN(2<<rng.IntN(9)), distribution.draw)
		p := newPool(l, rng, 1+rng.IntN(12), len(records), func(i int) mesh.Record { return records[i] })
		for range rng.IntN(3) {
			p.mix(t, rng.IntN(2))
			p.lend()
		}
		p.mix(t, rng.IntN(24))
		a.trial = fmt.Sprintf("trial %d, %s", trial, distribution.name)
		for _, totals := range []Totals{p.seal(t), p.sealAll(t)} {
			figures := l.Figures(totals)
			a.figures(figures, records)
			a.extras(figures, records)
			a.ranks(l.Ranks(totals, records[0], time.Time{}), records)
			if l.Count(totals) != figures.Count {
				t.Fatal("Count disagrees with Figures")
			}
		}
	}
	t.Logf("%d served and %d refused", a.served, a.refused)
	for _, kind := range []string{"x mean", "x variance", "x sum", "x plausible mean", "x in b mean", "correlation", "firmware's share"} {
		if n := a.kinds[kind]; n < *trials/2 || a.refused == 0 {
			t.Errorf("%s was served %d times, and %d figures refused: the trials should often do both", kind, n, a.refused)
		}
	}
}

var trials = flag.Int("trials", 20*len(distributions), "how many random passes the bounds are checked on")

func TestServingRules(t *testing.T) {
	for _, c := range []struct {
		tolerance tolerance
		low, high float64
		want      string
	}{
		{countTolerance, 0, 0, "0"},
		{countTolerance, 0, 1, "refused"},
		{countTolerance, 9, 10, "refused"},
		{countTolerance, 10, 11, "10.475"},
		{countTolerance, 100, 105, "100"},
		{countTolerance, 100, 110, "104.75"},
		{countTolerance, 100, 111, "refused"},
		{binTolerance, 0, 1, "refused"},
		{binTolerance, 1, 2, "1.5"},
		{binTolerance, 0, 2, "refused"},
		{meanTolerance, -102, -100, "-100.99"},
		{meanTolerance, -103, -100, "refused"},
		{meanTolerance, -1e-12, 1e-12, "0"},
		{meanTolerance, -1e-9, 1e-9, "refused"},
		{fractionTolerance, 0, 1e-12, "refused"},
	} {
		got := "refused"
		if n := c.tolerance.serve(interval{c.low, c.high}, c.low); n.Served {
			got = fmt.Sprintf("%.6g", n.Value)
		}
		if got != c.want {
			t.Errorf("%+v over [%g, %g] gives %s, want %s", c.tolerance, c.low, c.high, got, c.want)
		}
	}
}

// Random trials seldom reach the terms that only these cases need.
func TestBoundsAtTheirWorst(t *testing.T) {
	l := layoutFor(t, richQuestions)
	square := func(centre, shift, slope float64) (records []mesh.Record) {
		for _, corner := range [][2]float64{{-1, -1}, {-1, 1}, {1, -1}, {1, 1}} {
			x, y := centre+corner[0]+shift, corner[1]+shift+slope*corner[0]
			records = append(records, record(x, "a").With("y", mesh.Number(y), time.Time{}))
		}
		return records
	}
	for name, c := range map[string]struct{ claimed, truth []mesh.Record }{
		"the squares round the variance away":  {square(0x1p30, 0, 0), square(0x1p30, 0, 0)},
		"the means' drifts hide a correlation": {square(100, 0, 0), square(100, 0.069, -0.0196)},
	} {
		p, a := &pool{Layout: l}, &audit{T: t, trial: name, kinds: map[string]int{}}
		figures := l.Figures(p.bound(t, l.vectorOf(c.claimed...), 1, []*Vector{l.vectorOf(c.truth...)}, []float64{1}))
		a.figures(figures, c.truth)
		a.extras(figures, c.truth)
	}
}
