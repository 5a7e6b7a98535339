package tally

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

func (l *Layout) sumOf(records ...mesh.Record) *Sum {
	s := l.NewSum()
	for _, r := range records {
		s.Add(l.Entry(r, time.Time{}))
	}
	return s
}

func overTheWire(t testing.TB, s *Sum) *Sum {
	t.Helper()
	sent := s.Append(nil)
	parsed, err := s.layout.ParseSum(sent)
	if err != nil || !bytes.Equal(parsed.Append(nil), sent) {
		t.Fatalf("a sum of %d changes on the wire: %v", s.Count(), err)
	}
	return parsed
}

// swapped sums records as keepers do, in a random tree. It checks that both ends of each swap agree.
func (l *Layout) swapped(t testing.TB, rng *rand.Rand, records []mesh.Record) *Sum {
	t.Helper()
	if len(records) <= 1<<rng.IntN(7) {
		return l.sumOf(records...)
	}
	cut := rng.IntN(len(records) + 1)
	low, high := l.swapped(t, rng, records[:cut]), l.swapped(t, rng, records[cut:])
	since, err := l.ParseSince(low, high.AppendSince(nil, low))
	if err != nil || !bytes.Equal(since.Append(nil), high.Append(nil)) {
		t.Fatalf("a sum changes when it is sent as a difference: %v", err)
	}
	fromLow, fromHigh := overTheWire(t, low), overTheWire(t, high)
	low.Merge(fromHigh)
	high.Merge(fromLow)
	if !bytes.Equal(low.Append(nil), high.Append(nil)) {
		t.Fatal("two keepers that swapped have different sums")
	}
	return low
}

// served returns the totals as a router has them, by way of a change from others.
func (l *Layout) served(t testing.TB, before Totals, sure, doubted *Sum) Totals {
	t.Helper()
	totals := l.Round(sure, doubted)
	if !l.Round(overTheWire(t, sure), overTheWire(t, doubted)).Equal(totals) {
		t.Fatal("sums round otherwise after the wire")
	}
	whole, err := l.ParseTotals(totals.Exact())
	changed, changeErr := l.ApplyChange(before, l.AppendChange(nil, before, totals))
	if err != nil || changeErr != nil || !whole.Equal(totals) || !changed.Equal(totals) {
		t.Fatalf("totals change on the wire: %v, %v", err, changeErr)
	}
	return changed
}

func TestRoundedFiguresHoldWhicheverDoubtedRecordsCount(t *testing.T) {
	rng, a := rand.New(rand.NewPCG(8, 8)), &audit{T: t, kinds: map[string]int{}}
	signed := layoutFor(t, richQuestions)
	var totals Totals
	for trial := range *trials / 2 {
		l, usual := signed, distributions[trial%len(distributions)]
		other := distributions[(trial+rng.IntN(4)/3*rng.IntN(len(distributions)))%len(distributions)]
		sure, doubted := drawRich(rng, 1+rng.IntN([]int{6, 60, 600, 3000}[trial%4]), usual.draw), drawRich(rng, rng.IntN(3), other.draw)
		a.trial = fmt.Sprintf("trial %d, %s among %s", trial, other.name, usual.name)
		totals = l.served(t, totals, l.swapped(t, rng, sure), l.swapped(t, rng, doubted))
		figures, refused := l.Figures(totals), a.refused
		for subset := range 1 << len(doubted) {
			truth := slices.Clone(sure)
			for i, r := range doubted {
				if subset>>i&1 != 0 {
					truth = append(truth, r)
				}
			}
			a.figures(figures, truth)
			a.extras(figures, truth)
			a.ranks(l.Ranks(totals, sure[0], time.Time{}), truth)
		}
		underflows := usual.name == "underflow" || usual.name == "subnormal" // which costs the correlation
		if len(doubted) == 0 && a.refused > refused && !underflows {
			t.Errorf("%s: %d figures are refused without a doubt", a.trial, a.refused-refused)
		}
	}
}

func TestRoundedRegressionsHoldWhicheverDoubtedRecordsCount(t *testing.T) {
	rng, servedInDoubt := rand.New(rand.NewPCG(12, 12)), 0
	pick := func(among ...float64) float64 { return among[rng.IntN(len(among))] }
	for trial := range *trials / 3 {
		features, doubts, own := 1+rng.IntN(4), rng.IntN(3), pick(1, 1, 0.1, 0)
		rows := drawLinear(rng, 20+rng.IntN(8<<rng.IntN(10)), features, own, pick(0, 100), pick(0, 1e-4, 1, 100))
		l, records := layoutFor(t, linearQuestions(features)), linearRecords(rows)
		totals := l.served(t, Totals{}, l.swapped(t, rng, records[doubts:]), l.sumOf(records[:doubts]...))
		for first := range doubts + 1 {
			switch got := checkFit(t, l, totals, rows[first:]); {
			case doubts > 0 && got.Intercept.Served:
				servedInDoubt++
			case doubts == 0 && own == 1 && (!got.Intercept.Served || !got.R2.Served):
				t.Errorf("trial %d: without a doubt, the fit is %+v", trial, got)
			}
		}
	}
	if servedInDoubt < *trials/20 {
		t.Errorf("only %d were served beside doubts", servedInDoubt)
	}
}

func TestRoundedFiguresOfHardValues(t *testing.T) {
	const unixTime = 1_800_000_000
	for _, c := range []struct {
		limits         string
		values         []float64
		mean, variance float64
	}{
		{"", []float64{-5.1, 5.1}, 0, 26},
		{"", []float64{-1e100, 1e100, 3, 5}, 2, 5e199},
		{"", []float64{-1e15, 1e15, 0.1, -0.1}, 0, 5e29},
		{"min = 0", []float64{0.123456789}, 0.123456789, 0},
		{"min = 0", []float64{10, 30}, 20, 100},
		{"max = 0", []float64{0}, 0, 0},
		{"min = 0", []float64{unixTime - 0x1p-22, unixTime + 0x1p-22}, unixTime, 5.68e-14},
	} {
		l, rng := layoutFor(t, "[fields.x]\ntype = 'number'\n"+c.limits), rand.New(rand.NewPCG(13, 13))
		var records []mesh.Record
		for _, x := range slices.Repeat(c.values, 1000) {
			records = append(records, record(x, ""))
		}
		x := l.Figures(l.Round(l.swapped(t, rng, records), nil)).Fields["x"]
		if !x.Mean.Served || x.Mean.Value != c.mean || !x.Variance.Served || math.Abs(x.Variance.Value-c.variance) > 0.03*c.variance {
			t.Errorf("%v give the mean %+v and the variance %+v", c.values, x.Mean, x.Variance)
		}
		if x.Count != exactly(float64(len(records))) {
			t.Errorf("%d values are counted as %+v", len(records), x.Count)
		}
	}
}

func TestASumShedsTheRowsThatDoNotFit(t *testing.T) {
	rng, a := rand.New(rand.NewPCG(14, 14)), &audit{T: t, kinds: map[string]int{}}
	l := layoutFor(t, sketchQuestions(allSketched+"\nhistogram = [1, 10, 100]", 200))
	groups, records := l.questions.Field("group").Values, make([]mesh.Record, 6000)
	for i := range records {
		records[i] = record(18*math.Exp(rng.NormFloat64()), groups[rng.IntN(len(groups))])
	}
	a.anyMesh(l.questions, l.Figures(l.served(t, Totals{}, l.swapped(t, rng, records), l.NewSum())), records)
	if a.kinds["shed"] == 0 || a.kinds["trimmed mean"] < 20 || a.refused > 0 {
		t.Errorf("%v were served or shed, and %d refused", a.kinds, a.refused)
	}
}

func TestJoinersUndatedValuesAndScoresReachTheTotals(t *testing.T) {
	l := layoutFor(t, testQuestions+"score = true\n")
	records := slices.Concat(repeat(5, record(5, "a")), repeat(3, record(50, "b")))
	earlier, s, joiners := l.Round(l.sumOf(records...), nil), l.NewSum(), l.NewSum()
	for _, r := range records {
		e := l.Entry(r, time.Time{})
		s.Add(l.Scored(e, earlier, e))
	}
	joiners.Add(JoiningEntry())
	joiners.Add(Entry{0xff})
	joiners.AddUndated(mesh.FieldBit(slices.Index(l.questions.Fields, l.questions.Field("load"))))
	s.Merge(overTheWire(t, joiners))
	totals := l.served(t, earlier, s, l.NewSum())
	if sure, doubted, joining := totals.Routers(); sure != 8 || doubted != 0 || joining != 1 {
		t.Errorf("%d are sure, %d doubted and %d joining", sure, doubted, joining)
	}
	f := l.Figures(totals)
	if score := f.Models["m"].Score; score.Accuracy != exactly(1) || score.Baseline != exactly(0.625) {
		t.Errorf("the score is %+v", score)
	}
	if len(l.AwaitingDate(totals)) != 1 || f.Fields["load"].Count.Served {
		t.Errorf("a field that waits for the date has %+v", f.Fields["load"])
	}
	if totals.Undated.For = time.Hour; l.Figures(totals).Fields["load"].Count != exactly(0) {
		t.Error("values that must have expired still withhold their field")
	}
	if got := s.Estimates(); !slices.Equal(got, []Estimate{{"load", 0, 0}, {"x", 175, 8}}) {
		t.Errorf("the estimates are %v", got)
	}
}

func TestTheReferenceMeshStaysWithinItsBytesAndBearsDoubts(t *testing.T) {
	l, rng := referenceLayout(t), rand.New(rand.NewPCG(15, 15))
	sums := steps(l, 100_000, 0.00005, 0.15, 50)
	for i, s := range sums[1:] {
		change := l.AppendChange(nil, l.Round(sums[i], nil), l.Round(s, nil))
		if whole, since := s.Append(nil), s.AppendSince(nil, sums[i]); len(change) > 25 || len(whole) > 320 || len(since) > 70 {
			t.Fatalf("a change takes %d bytes, a sum %d, and its difference %d", len(change), len(whole), len(since))
		}
	}
	if !l.Figures(l.Round(sums[0], drawEntries(l.NewSum(), rng, 300, 0.15))).Complete() {
		t.Error("doubts of 0.3% cost the count, a mean or a fraction")
	}
	if len(l.NewSum().Append(nil))+len(sums[0].AppendSince(nil, sums[0].Clone())) > 0 {
		t.Error("nothing takes bytes")
	}
	scratch, entry, room := l.NewSum(), l.Entry(drawRecords(l, rng)(1), time.Time{}), make([]byte, 0, 1024)
	if n := testing.AllocsPerRun(10, func() { scratch.Add(entry); scratch.Merge(sums[0]); scratch.Append(room) }); n > 0 {
		t.Errorf("adding, merging and appending allocate %v times", n)
	}
}

func TestAMeanIsRefusedIfItsSumHasLostWhatRemains(t *testing.T) {
	l := layoutFor(t, "fields.x.type = 'number'")
	s := l.sumOf(record(1e100, ""), record(1e50, ""), record(1, ""), record(-1e100, ""), record(-1e50, ""))
	if mean := l.Figures(l.Round(overTheWire(t, s), nil)).Fields["x"].Mean; mean.Served {
		t.Errorf("a mean of 0.2 is served as %+v", mean)
	}
}
