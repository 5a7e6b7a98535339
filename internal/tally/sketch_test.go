package tally

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// sketchQuestions has x with these further settings, by so many groups: "a", "b", "g2" and so on.
func sketchQuestions(settings string, groups int) string {
	var values strings.Builder
	for i := 2; i < groups; i++ {
		fmt.Fprintf(&values, `, "g%d"`, i)
	}
	return fmt.Sprintf("[fields.x]\ntype = \"number\"\n%s\n[fields.group]\ntype = \"category\"\nvalues = [\"a\", \"b\"%s]\n", settings, &values)
}

const allSketched = "percentiles = [10, 99.9]\ntrim = 10\nby = [\"group\"]"

func TestBucketsHoldTheirValues(t *testing.T) {
	for b := bucket(2); b < lastBucket-1; b++ {
		low, high := b.low(), b.high()
		if bucketOf(low) != b || bucketOf(math.Nextafter(high, 0)) != b || bucketOf(-low) != -b || (-b).low() != -high {
			t.Fatalf("bucket %d is from %v to %v", b, low, high)
		}
		if !sketchTolerance.serve(interval{low, (b + 1).high()}, low).Served {
			t.Fatalf("buckets %d and the next are too wide together", b)
		}
	}
	if bucketOf(mesh.MaxMagnitude) >= lastBucket || bucketOf(5e-324) != 1 || bucket(0).low() != 0 || math.Signbit(bucket(0).high()) {
		t.Error("an end of the scale is wrong")
	}
}

func (a *audit) sketched(name string, f FieldFigures, values []float64) {
	if f.Median == nil || len(values) == 0 {
		if len(values) >= mesh.DefaultMinGroup || f.Median != nil && (f.Median.Served || f.TrimmedMean.Served) {
			a.Fatalf("%s, %s: %d values give %+v", a.trial, name, len(values), f)
		}
		return
	}
	sorted, n := slices.Sorted(slices.Values(values)), len(values)
	for key, perMille := range map[string]int{"10": 100, "50": 500, "99.9": 999} {
		a.number(name+" percentile", f.Percentiles[key].Number(), rat(sorted[(n*perMille+999)/1000-1]), 0.05, 0)
	}
	a.number(name+" trimmed mean", *f.TrimmedMean, exactOf(sorted[n/10:n-n/10]...).mean(), 0.05, 0)
}

func TestSketchedFiguresHoldAtAnyStageOfMixing(t *testing.T) {
	rng, l, a := rand.New(rand.NewPCG(5, 5)), layoutFor(t, sketchQuestions(allSketched, 3)), &audit{T: t, kinds: map[string]int{}}
	for trial := range *trials {
		distribution := distributions[trial%len(distributions)]
		records := drawRich(rng, 1+rng.IntN(2<<rng.IntN(11)), distribution.draw)
		p := newPool(l, rng, 1+rng.IntN(12), len(records), func(i int) mesh.Record { return records[i] })
		p.lend()
		p.mix(t, rng.IntN(24))
		var doubted []Entry
		for _, r := range drawRich(rng, rng.IntN(2)*rng.IntN(4), distribution.draw) {
			if doubted = append(doubted, l.Entry(r, time.Time{})); rng.IntN(2) == 0 {
				records = append(records, r)
			}
		}
		a.trial = fmt.Sprintf("trial %d, %s", trial, distribution.name)
		for _, totals := range []Totals{p.seal(t), p.sealAll(t)} {
			totals.Doubted = doubted
			x := l.Figures(totals).Fields["x"]
			a.sketched("x", x, valuesIn(records, ""))
			a.sketched("b", x.By["group"]["b"], valuesIn(records, "b"))
		}
	}
	t.Log(a.kinds, a.refused)
	for _, kind := range []string{"x percentile", "x trimmed mean", "b percentile", "b trimmed mean"} {
		if n := a.kinds[kind]; n < *trials/3 || a.refused == 0 {
			t.Errorf("%s was served %d times, and %d figures refused: the trials should often do both", kind, n, a.refused)
		}
	}
}

// districtPool spreads lognormal values over all of the layout's groups, and mixes them.
func districtPool(t *testing.T, l *Layout, routers int) (*pool, []mesh.Record) {
	rng, groups, records := rand.New(rand.NewPCG(6, 6)), l.questions.Field("group").Values, make([]mesh.Record, routers)
	for i := range records {
		records[i] = record(18*math.Exp(1.2*rng.NormFloat64()), groups[i%len(groups)])
	}
	p := newPool(l, rng, 16, routers, func(i int) mesh.Record { return records[i] })
	p.mix(t, 25)
	return p, records
}

func TestSketchesAreServedAtABoundOfOneWithinTheirBytes(t *testing.T) {
	for settings, mostCandidate := range map[string]int{"percentiles = [95, 99]": 70, "trim = 10": 160} {
		for _, routers := range []int{100, 100_000} {
			l := layoutFor(t, sketchQuestions(settings, 2))
			p, _ := districtPool(t, l, routers)
			totals := p.seal(t)
			t.Logf("%s, %d routers: bound %.3f, half %d B, candidate %d B", settings, routers, totals.Bound, p.longest, len(totals.Candidate))
			if totals.Bound[classDetail] > 0.1 || p.longest > 500 || len(totals.Candidate) > mostCandidate {
				t.Error("that is too much")
			}
			totals.Bound = Gap{1, 1, 1, 1}
			x := l.Figures(totals).Fields["x"]
			if served := x.Percentiles["50"].Served && x.Percentiles["99"].Served || x.TrimmedMean != nil && x.TrimmedMean.Served; !served {
				t.Errorf("a bound of 1 gives %+v", x)
			}
		}
	}
}

func TestFourHundredDistricts(t *testing.T) {
	const bins = "by = [\"group\"]\nhistogram = [1, 2, 4, 6, 8, 10, 13, 16, 18, 20, 25, 30, 40, 50, 70, 100, 150, 250, 500]"
	for _, c := range []struct {
		settings        string
		routers, fewest int
	}{{allSketched, 1600, 400}, {bins, 1600, 400}, {allSketched, 8000, 80}, {bins, 8000, 140}} {
		l := layoutFor(t, sketchQuestions(c.settings, 400))
		p, records := districtPool(t, l, c.routers)
		totals := p.seal(t)
		x, medians := l.Figures(totals).Fields["x"], 0
		for name, group := range x.By["group"] {
			values := slices.Sorted(slices.Values(valuesIn(records, name)))
			median, truth := *group.Median, values[(len(values)-1)/2]
			switch {
			case !group.Mean.Served || median.Served == (group.Omitted == tidepool.OmittedLimit):
				t.Fatalf("%+v: %s has %+v", c, name, group)
			case median.Served && (truth < median.Low || truth > median.High):
				t.Fatalf("%+v: the median of %s is %v, served as %+v", c, name, truth, median)
			case median.Served:
				medians++
			}
		}
		t.Logf("%d routers: %d medians, half %d B, candidate %d B", c.routers, medians, p.longest, len(totals.Candidate))
		if !x.Median.Served || medians < c.fewest || p.longest > 12_000 {
			t.Errorf("%+v: the mesh's median is %+v", c, x.Median)
		}
	}
}

func TestSmallGroupsShowOnlyTheirCount(t *testing.T) {
	records := slices.Concat(repeat(3, record(7, "a")), repeat(2, record(9, "b")))
	l := layoutFor(t, testQuestions)
	totals := l.totalsOf(0.5, records...)
	groups := l.Figures(totals).Fields["x"].By["group"]
	if b := groups["b"]; b.Count.Value != 2 || b.Omitted != tidepool.OmittedMinGroup || b.Mean != nil || b.Histogram != nil || !groups["a"].Mean.Served {
		t.Errorf("the groups are %+v", groups)
	}
	if ranks := l.Ranks(totals, records[4], time.Time{}); len(ranks) != 1 || ranks[0].Group != "" {
		t.Errorf("one of two members is told %+v", ranks)
	}
	totals.Doubted = []Entry{l.Entry(records[4], time.Time{})}
	if b := l.Figures(totals).Fields["x"].By["group"]["b"]; b.Mean.Served || b.Sum.Served || b.Median.Served || b.PlausibleMean.Served || b.Histogram.Counts[0].Served {
		t.Errorf("a group of two or three has %+v", b)
	}
	l = layoutFor(t, "min_group = 2\n"+testQuestions)
	if b := l.Figures(l.totalsOf(0.5, records...)).Fields["x"].By["group"]["b"]; b.Mean.Value != 9 {
		t.Errorf("under min_group = 2 the group has %+v", b)
	}
}
