package tally

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// randomMesh is a mesh file with a random choice of every kind of question, and a way to draw its records.
type randomMesh struct {
	*Layout
	text  string
	draws map[string]func(*rand.Rand) mesh.Value
}

// everyday are the distributions whose values do not underflow.
var everyday = distributions[:len(distributions)-2]

func newRandomMesh(t *testing.T, rng *rand.Rand) randomMesh {
	m, text := randomMesh{draws: map[string]func(*rand.Rand) mesh.Value{}}, &strings.Builder{}
	maybe := func(format string, args ...any) bool {
		chosen := rng.IntN(2) == 0
		if chosen {
			fmt.Fprintf(text, format+"\n", args...)
		}
		return chosen
	}
	maybe("min_group = %d", 1+rng.IntN(20))
	for _, name := range []string{"g", "h"} {
		values := strings.Split("abcdefghijk"[:2+rng.IntN(10)], "")
		fmt.Fprintf(text, "[fields.%s]\ntype = 'category'\nvalues = ['%s']\n", name, strings.Join(values, "','"))
		m.draws[name] = func(r *rand.Rand) mesh.Value { return mesh.Category(values[r.IntN(1+r.IntN(len(values)))]) }
	}
	maybe("by = ['g']")
	for i := range 1 + rng.IntN(3) {
		name, draw := "n"+strconv.Itoa(i), everyday[rng.IntN(len(everyday))].draw
		fmt.Fprintf(text, "[fields.%s]\ntype = 'number'\n", name)
		m.draws[name] = func(r *rand.Rand) mesh.Value { return mesh.Number(draw(r)) }
		if maybe("min = 0") {
			m.draws[name] = func(r *rand.Rand) mesh.Value { return mesh.Number(math.Abs(draw(r))) }
		} else if maybe("max = 2e9") {
			m.draws[name] = func(r *rand.Rand) mesh.Value { return mesh.Number(min(draw(r), 2e9)) }
		}
		maybe("by = ['%c']", "gh"[rng.IntN(2)])
		maybe("histogram = [0.1, 1, 10, 20, 940]")
		maybe("percentiles = [%d, 99]", 1+rng.IntN(40))
		maybe("trim = 10")
		maybe("plausible_max = 939")
		if i > 0 {
			maybe("correlate = ['n0']")
		}
	}
	if maybe("[models.m]\ntype = 'naive_bayes'\nclass = 'g'\nbins.n0 = [1, 10, 20]") {
		maybe("score = true")
	}
	m.text = text.String()
	m.Layout = layoutFor(t, m.text)
	return m
}

func (m randomMesh) records(rng *rand.Rand, n int) (records []mesh.Record) {
	missing := []float64{0, 0.02, 0.6}[rng.IntN(3)]
	for range n {
		values := map[string]mesh.Value{}
		for _, f := range m.questions.Fields {
			if rng.Float64() >= missing {
				values[f.Name] = m.draws[f.Name](rng)
			}
		}
		records = append(records, mesh.NewRecord(values))
	}
	return records
}

func where(records []mesh.Record, field, value string) []mesh.Record {
	return slices.DeleteFunc(slices.Clone(records), func(r mesh.Record) bool { v, _ := r.Get(field); return v != mesh.Category(value) })
}

func having(records []mesh.Record, field string) []mesh.Record {
	return slices.DeleteFunc(slices.Clone(records), func(r mesh.Record) bool { _, ok := r.Get(field); return !ok })
}

func numbersOf(records []mesh.Record, field string) (values []float64) {
	for _, r := range having(records, field) {
		v, _ := r.Get(field)
		values = append(values, numberIn(v))
	}
	return values
}

// anyMesh checks all the figures of any questions against the records themselves.
func (a *audit) anyMesh(q *mesh.Questions, figures Figures, records []mesh.Record) {
	a.number("count", figures.Count, whole(len(records)), 0.05, 0)
	for _, f := range q.Fields {
		got := figures.Fields[f.Name]
		a.anyField(f, got, records, 1)
		for by, groups := range got.By {
			for value, group := range groups {
				a.anyField(f, group, where(records, by, value), q.MinGroup())
			}
		}
		for _, name := range f.Correlate {
			a.correlation(got.Correlations, name, having(having(records, name), f.Name), f.Name)
		}
	}
	for _, m := range q.Models {
		for class, n := range figures.Models[m.Name].ClassCounts {
			members := where(records, m.Class, class)
			a.number("class", n, whole(len(members)), 0.05, 0.5)
			for _, feature := range m.Features {
				a.bins("feature", figures.Models[m.Name].FeatureCounts[feature.Field][class], feature.Edges, numbersOf(members, feature.Field))
			}
		}
	}
}

func (a *audit) correlation(got map[string]Number, name string, both []mesh.Record, own string) {
	xs, ys, products := numbersOf(both, own), numbersOf(both, name), new(big.Rat)
	if len(both) == 0 || slices.Min(xs) == slices.Max(xs) || slices.Min(ys) == slices.Max(ys) {
		if got[name].Served {
			a.Fatalf("%s: a correlation that does not exist is served", a.trial)
		}
		return
	}
	for i, x := range xs {
		products.Add(products, new(big.Rat).Mul(rat(x), rat(ys[i])))
	}
	a.number("correlation", got[name], rat(correlationFrom(exactOf(xs...), exactOf(ys...), products)), 0, 0.05)
}

func (a *audit) anyField(f *mesh.Field, got FieldFigures, records []mesh.Record, minGroup int) {
	records = having(records, f.Name)
	if got.Omitted == tidepool.OmittedLimit {
		a.kinds["shed"]++
		return
	}
	a.number("holders", got.Count, whole(len(records)), 0.05, 0)
	switch {
	case f.Kind == mesh.KindCategory && len(records) > 0:
		for _, value := range f.Values {
			members := len(where(records, f.Name, value))
			a.number("members", got.Counts[value], whole(members), 0.05, 0)
			a.number("fraction", got.Fractions[value], big.NewRat(int64(members), int64(len(records))), 0.01, 0)
		}
	case f.Kind == mesh.KindNumber && len(records) >= minGroup:
		a.anyNumber(f, got, slices.Sorted(slices.Values(numbersOf(records, f.Name))))
	case got.Mean != nil && (got.Mean.Served || got.Median != nil && got.Median.Served):
		a.Fatalf("%s: %d values have the figures %+v", a.trial, len(records), got)
	}
}

func (a *audit) anyNumber(f *mesh.Field, got FieldFigures, sorted []float64) {
	truth, n := exactOf(sorted...), len(sorted)
	a.number("mean", *got.Mean, truth.mean(), 0.01, 0)
	a.number("variance", *got.Variance, truth.variance(), 0.05, 0)
	a.number("sum", *got.Sum, truth.sum, 0.02, 0)
	if truth.sum.Sign() == 0 && got.Mean.Value != 0 || sorted[0] == sorted[n-1] && got.Variance.Value != 0 {
		a.Fatalf("%s: a true 0 is served as %+v or %+v", a.trial, got.Mean, got.Variance)
	}
	if f.Plausible != nil {
		plausible := slices.DeleteFunc(slices.Clone(sorted), func(x float64) bool { return !f.Plausible.Contains(x) })
		a.number("implausible", *got.Implausible, whole(n-len(plausible)), 0.05, 0.5)
		if len(plausible) > 0 {
			a.number("plausible mean", *got.PlausibleMean, exactOf(plausible...).mean(), 0.01, 0)
		}
	}
	if len(f.Histogram) > 0 {
		a.bins("histogram", got.Histogram.Counts, f.Histogram, sorted)
	}
	for _, p := range f.Percentiles {
		span, value := got.Percentiles[mesh.Number(p).String()], sorted[(n*int(p)+99)/100-1]
		if len(f.Histogram) == 0 {
			a.number("percentile", span.Number(), rat(value), 0.05, 0)
		} else {
			a.number("binned percentile", Number{Value: span.Low, Low: span.Low, High: span.High, Served: span.Served}, rat(value), 0, math.Inf(1))
		}
	}
	// Buckets cannot bound a trimmed mean whose values cancel.
	if kept := sorted[n/10 : n-n/10]; f.Trim > 0 && (got.TrimmedMean.Served || kept[0] >= 0 || kept[len(kept)-1] <= 0) {
		a.number("trimmed mean", *got.TrimmedMean, exactOf(kept...).mean(), 0.05, 0)
	}
}

// subsets returns none and all of the doubted records, a random part, and the parts that draw each field furthest.
func (m randomMesh) subsets(rng *rand.Rand, sure, doubted []mesh.Record) [][]mesh.Record {
	without := func(test func(mesh.Record) bool) []mesh.Record { return slices.DeleteFunc(slices.Clone(doubted), test) }
	subsets := [][]mesh.Record{nil}
	if len(doubted) == 0 {
		return subsets
	}
	for _, f := range m.questions.Fields {
		if values := numbersOf(sure, f.Name); f.Kind == mesh.KindNumber && len(values) > 0 {
			mean, _ := exactOf(values...).mean().Float64()
			above := func(r mesh.Record) bool { v, _ := r.Get(f.Name); return numberIn(v) > mean }
			subsets = append(subsets, without(above), without(func(r mesh.Record) bool { return !above(r) }))
		}
	}
	return append(subsets, doubted, where(doubted, "g", "a"), without(func(mesh.Record) bool { return rng.IntN(2) == 0 }))
}

func TestRoundedFiguresHoldInRandomMeshes(t *testing.T) {
	rng, a := rand.New(rand.NewPCG(9, 9)), &audit{T: t, kinds: map[string]int{}}
	for trial := range *trials / 3 {
		m := newRandomMesh(t, rng)
		sure := m.records(rng, rng.IntN([]int{4, 40, 400, 2500}[trial%4]))
		doubted := m.records(rng, rng.IntN(2)*(1+rng.IntN(2+len(sure)/100)))
		a.trial, a.refused = fmt.Sprintf("trial %d, %d sure and %d doubted, with\n%s", trial, len(sure), len(doubted), m.text), 0
		totals := m.served(t, m.Round(m.sumOf(doubted...), nil), m.swapped(t, rng, sure), m.swapped(t, rng, doubted))
		figures := m.Figures(totals)
		for _, subset := range m.subsets(rng, sure, doubted) {
			a.anyMesh(m.questions, figures, slices.Concat(sure, subset))
		}
		if len(doubted) == 0 && a.refused > 0 {
			t.Fatalf("%s: %d figures are refused without a doubt", a.trial, a.refused)
		}
		if s, d, _ := totals.Routers(); int(s) != len(sure) || int(d) != len(doubted) || m.Count(totals) != figures.Count {
			t.Fatalf("%s: the totals have %d and %d", a.trial, s, d)
		}
	}
	for _, kind := range []string{"mean", "variance", "fraction", "correlation", "percentile", "binned percentile", "trimmed mean", "plausible mean", "feature"} {
		if a.kinds[kind] < *trials/10 {
			t.Errorf("%s was served only %d times", kind, a.kinds[kind])
		}
	}
}
