package check

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
)

func expectKind(t *testing.T, what string, r Report, want Kind) {
	t.Helper()
	if r.firstKind() != want || (r.Wrong == 0) != (want == "") {
		t.Errorf("%s: got %d wrong and %v, want %q", what, r.Wrong, r.Findings, want)
	}
}

func TestTheRecordIsTheOneHeldAtTheEnd(t *testing.T) {
	for when, want := range map[float64][2]bool{2.96: {false, true}, 2.98: {true, true}, 3.02: {true, true}, 3.04: {true, false}} {
		f := newFixture(20)
		changed := slices.Clone(f.records)
		changed[0] = scenario.Record{UplinkMbps: 5000, Loss: math.NaN(), Region: 1}
		f.SetRecord(0, at(when), changed[0])
		got := [2]bool{f.grade(1, answerOf(3, Whole, f.records)).Wrong == 0, f.grade(1, answerOf(3, Whole, changed)).Wrong == 0}
		if got != want || f.grade(1, answerOf(3, Whole, f.without(0))).Wrong == 0 {
			t.Errorf("changed at %v: the old and the new record pass: %v, want %v; having neither must fail", when, got, want)
		}
	}
}

// The weaker check must pass every answer that some set of nodes gives, whatever their records.
func TestEverySubsetOfManyBlurredNodesPasses(t *testing.T) {
	const sure, open = 50, maxChoices + 50
	rng := rand.New(rand.NewPCG(1, 1))
	draw := func() scenario.Record {
		r := scenario.Record{UplinkMbps: math.Exp(3 + 2*rng.NormFloat64()), Loss: rng.Float64() / 10, Region: rng.IntN(2)}
		if rng.IntN(10) == 0 {
			r.UplinkMbps = math.NaN()
		}
		return r
	}
	for range 20 {
		f, keep := newFixture(sure+open), rng.Float64()
		var covered []scenario.Record
		for node := range f.records {
			held := []scenario.Record{draw(), draw()}[:1+rng.IntN(20)/19]
			for i, r := range held {
				f.SetRecord(node, at(3*float64(i)), r)
			}
			if node >= sure {
				f.Stop(node, at(3.01))
			}
			if node < sure || rng.Float64() < keep {
				covered = append(covered, held[rng.IntN(len(held))])
			}
		}
		a := answerOf(3, Whole, covered)
		a.Baseline = true
		if r := f.grade(0, a); r.Wrong != 0 || r.WeaklyChecked != 1 {
			t.Fatalf("%d weakly checked: %v", r.WeaklyChecked, r.Findings)
		}
		off := func(f *Field) { f.Mean = exact(f.Mean.Value * 2) }
		if f.grade(0, a.changeField("loss", off)).Wrong == 0 {
			t.Fatal("a mean that its own bins contradict passed")
		}
	}
}

func TestEachNumberIsHeldToItsBound(t *testing.T) {
	f := newFixture(20)
	scaled := func(n Number, value, low, high float64) Number {
		return Number{Value: n.Value * value, Low: n.Value * low, High: n.Value * high, Served: true}
	}
	for name, c := range map[string]struct {
		change func(*Field)
		want   Kind
	}{
		"a mean within 1%":          {func(f *Field) { f.Mean = scaled(f.Mean, 1.009, 1, 1.015) }, ""},
		"a mean too wide":           {func(f *Field) { f.Mean = scaled(f.Mean, 1, 0.98, 1) }, KindTolerance},
		"a mean a hair off":         {func(f *Field) { f.Mean = scaled(f.Mean, 1.001, 1+1e-13, 1.002) }, KindCoverage},
		"a value outside its bound": {func(f *Field) { f.Mean = scaled(f.Mean, 1.002, 1, 1.001) }, KindTolerance},
		"a mean that is no number":  {func(f *Field) { f.Mean.Value = math.NaN() }, KindTolerance},
		"a refused mean":            {func(f *Field) { f.Mean = Number{} }, ""},
		"a variance within 5%":      {func(f *Field) { f.Variance = scaled(f.Variance, 1.04, 1, 1.08) }, ""},
		"a variance too wide":       {func(f *Field) { f.Variance = scaled(f.Variance, 1.06, 1, 1.08) }, KindTolerance},
		"a right sum":               {func(f *Field) { f.Sum = scaled(f.Mean, 20, 19.9, 20.1) }, ""},
		"a sum that lacks a node":   {func(f *Field) { f.Sum = scaled(f.Mean, 19, 18.9, 19.1) }, KindCoverage},
		"the sample variance":       {func(f *Field) { f.Variance = exact(f.Variance.Value * 20 / 19) }, KindCoverage},
	} {
		expectKind(t, name, f.grade(0, answerOf(3, Whole, f.records).changeField("uplink_mbps", c.change)), c.want)
	}
	cell := func(n Number) Report {
		a := answerOf(3, Whole, f.records)
		a.Models[modelName].FeatureCounts["loss"]["r0"][7] = n
		return f.grade(0, a)
	}
	expectKind(t, "a model count within a half", cell(Number{Value: 0.5, High: 1, Served: true}), "")
	expectKind(t, "a model count within one", cell(Number{Value: 1, High: 1, Served: true}), KindTolerance)
	expectKind(t, "a model count off by one", cell(exact(1)), KindCoverage)
}

func TestZerosAndEmptyFields(t *testing.T) {
	f := newFixture(3)
	for node := range f.records {
		f.records[node] = scenario.Record{UplinkMbps: math.NaN(), Region: 0}
		f.SetRecord(node, 0, f.records[node])
	}
	answer := func() *Answer { return answerOf(3, Whole, f.records) }
	if r := f.grade(0, answer()); r.Wrong != 0 || r.Epochs[4].Answered != 1 {
		t.Errorf("an answer with an empty field is right and complete, but got %+v", r)
	}
	tiny := Number{Value: 1e-12, High: 1e-11, Served: true}
	expectKind(t, "a mean near 0", f.grade(0, answer().changeField("loss", func(f *Field) { f.Mean = tiny })), KindZero)
	expectKind(t, "a variance near 0", f.grade(0, answer().changeField("loss", func(f *Field) { f.Variance = tiny })), "")
	expectKind(t, "the mean of nothing", f.grade(0, answer().changeField("uplink_mbps", func(f *Field) { f.Mean = exact(0) })), KindCoverage)
}

func TestNearEqualValuesKeepTheirVariance(t *testing.T) {
	f := newFixture(1000)
	for node := range f.records {
		f.records[node].UplinkMbps = 940.1 + float64(node%7)*1e-5
		f.SetRecord(node, 0, f.records[node])
	}
	expectKind(t, "the exact variance", f.grade(0, answerOf(3, Whole, f.records)), "")
	off := func(f *Field) { f.Variance = exact(f.Variance.Value * (1 + 1e-6)) }
	expectKind(t, "a millionth more", f.grade(0, answerOf(3, Whole, f.records).changeField("uplink_mbps", off)), KindCoverage)
}

func TestAnswersAreServedBetweenTheirEndAndTheirExpiry(t *testing.T) {
	f := newFixture(3)
	for _, c := range []struct {
		first, last float64
		byID        bool
		want        Kind
	}{{3.1, 3.99, false, ""}, {2.98, 3.5, false, KindEarly}, {3.1, 4.02, false, KindExpired}, {6, 6, true, ""}} {
		g := NewGrader(f.History)
		g.Observe(0, []Sighting{{answerOf(3, Whole, f.records), at(c.first), at(c.last), c.byID}})
		expectKind(t, "a sighting", g.Report(), c.want)
	}
}

func TestAFindingNamesTheNodeThatExplainsIt(t *testing.T) {
	f := newFixture(40)
	f.Stop(11, at(2.5))
	for want, records := range map[string][]scenario.Record{
		"extra node 11 (ran -5.000 to 2.500): no process of it ran through": f.records,
		"missing node 23 ": f.without(11, 23),
	} {
		if got := f.grade(0, answerOf(3, Whole, records)).Findings; len(got) != 1 || !strings.Contains(got[0].Detail, "1 nodes explain it:\n      "+want) {
			t.Errorf("got %v, want it to name %q", got, want)
		}
	}
}

func FuzzAnswer(f *testing.F) {
	mesh := newFixture(4)
	right, _ := json.Marshal(answerOf(3, Whole, mesh.records))
	f.Add(right)
	f.Add([]byte(`{"epoch": {"id": 6}, "count": {"value": 4}, "fields": {"loss": {"mean": {"status": "not_converged"}}}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var a Answer
		if json.Unmarshal(text, &a) != nil {
			return
		}
		r := mesh.grade(0, &a)
		if a.Epoch.ID == 6 && r.Wrong == 0 && (a.Count.Low > 4 || a.Count.High < 4 || a.Count.High > 5) {
			t.Fatalf("the count %v passed for 4 nodes", a.Count)
		}
		if slices.Equal(text, right) && r.Wrong != 0 {
			t.Fatalf("a right answer read from JSON failed: %v", r.Findings)
		}
	})
}

// Node 1 is blurred, and its loss is the mean of the others', so it adds nothing to their squared deviations.
func TestABlurredValueAtTheMeanLeavesTheVarianceItsValue(t *testing.T) {
	f := newFixture(100)
	f.Stop(0, at(2.5))
	f.Stop(1, at(3.01))
	expectKind(t, "the right variance", f.grade(2, answerOf(3, Whole, f.without(0, 1))), "")
	off := func(f *Field) { f.Variance = exact(f.Variance.Value * (1 - 1e-12)) }
	expectKind(t, "one that is a little low", f.grade(2, answerOf(3, Whole, f.without(0, 1)).changeField("loss", off)), KindInconsistent)
}
