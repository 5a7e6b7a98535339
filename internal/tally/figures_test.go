package tally

import (
	"encoding/json"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

func exactly(x float64) Number { return Number{Value: x, Low: x, High: x, Served: true} }

func TestEqualValuesAreExact(t *testing.T) {
	l := layoutFor(t, testQuestions)
	for _, x := range []float64{0, math.Copysign(0, -1), 0.1, -7, 1e100} {
		f := l.Figures(l.totalsOf(1, repeat(1000, record(x, "a"))...)).Fields["x"]
		if *f.Mean != exactly(x) || *f.Variance != exactly(0) || x == 0 && (math.Signbit(f.Mean.Value) || math.Signbit(f.Mean.Low)) {
			t.Errorf("all %v: mean %+v, variance %+v", x, *f.Mean, *f.Variance)
		}
	}
}

func TestEachClassRefusesOnlyItsOwnFigures(t *testing.T) {
	l := layoutFor(t, testQuestions)
	records := slices.Concat(repeat(100, record(18, "a")), repeat(100, record(20, "b")))
	for class := range Classes {
		for _, lost := range []float64{math.Inf(1), math.NaN(), -1} {
			totals := l.totalsOf(1, records...)
			totals.Bound[class] = lost
			f := l.Figures(totals)
			x := f.Fields["x"]
			// Whichever of two classes is bounded can prove the mean.
			got := [Classes]bool{f.Count.Served, x.Mean.Served, x.Variance.Served, x.Median.Served}
			want := [Classes]bool{class != classCount, class != classCount, class == classMean || class == classDetail, class != classDetail}
			if _, err := json.Marshal(f); got != want || err != nil {
				t.Errorf("with a bound of %v in class %d, served are %v, want %v (%v)", lost, class, got, want, err)
			}
		}
	}
	if f := l.Figures(Totals{Candidate: []byte{0xff}}); f.Count.Served || f.Fields["x"].Count.Served || l.Count(Totals{}).Served {
		t.Errorf("a damaged candidate gives %+v", f)
	}
}

func TestPercentileWidensWithDoubtThenRefuses(t *testing.T) {
	f := layoutFor(t, testQuestions).questions.Field("x")
	for upper, want := range map[float64]Span{5: {Low: 1, High: 10, Served: true}, 50: {Low: 1, High: 100, Served: true}, 500: {}} {
		bins := make([]Count, f.Bins(f.Histogram))
		bins[f.Histogram.Bin(5)].Sure++
		bins[f.Histogram.Bin(upper)].Sure++
		bins[f.Histogram.Bin(upper)].Doubt++
		if got := percentile(f, f.Histogram, bins, 50); got != want {
			t.Errorf("with %v in doubt the median is %+v, want %+v", upper, got, want)
		}
	}
}

func TestAnUnlistedValueCountsAsOtherUntilItIsListed(t *testing.T) {
	r := mesh.NewRecord(map[string]mesh.Value{"firmware": mesh.Category("V3")})
	for values, want := range map[string]string{`["v1"]`: "other", `["Other", "v1"]`: "Other", `["v1", "other", "v3"]`: "v3"} {
		l := layoutFor(t, `fields.firmware = {type = "category", open = true, values = `+values+`}`)
		if f := l.Figures(l.totalsOf(1, r)).Fields["firmware"]; f.Counts[want] != exactly(1) || f.Count != exactly(1) {
			t.Errorf("among %s, got %+v", values, f)
		}
	}
}

func TestKin(t *testing.T) {
	l := layoutFor(t, testQuestions)
	a, b := l.Kin(record(1, "a")), l.Kin(record(1, "b"))
	if a == 0 || b == 0 || a == b || a != l.Kin(record(2, "a")) || l.Kin(record(1, "unknown")) != 0 {
		t.Errorf("a has kin %d and b has %d", a, b)
	}
}

func TestDisallowedAndOldValuesAreMissing(t *testing.T) {
	l, now := layoutFor(t, testQuestions), time.Unix(1_800_000_000, 0)
	load := func(x float64, age time.Duration) mesh.Record {
		return mesh.Record{}.With("load", mesh.Number(x), now.Add(-age))
	}
	for name, r := range map[string]mesh.Record{
		"too old": load(0.5, 61*time.Minute), "from the future": load(0.5, -61*time.Minute),
		"too large": load(2, 0), "not a number": load(math.NaN(), 0),
		"unknown category": record(1, "c").Without("x"),
	} {
		if e := l.Entry(r, now); !slices.Equal(e, l.Entry(mesh.Record{}, now)) {
			t.Errorf("%s: the entry %x is not empty", name, e)
		}
	}
	v := l.NewVector()
	v.AddEntry(l.Entry(load(0.5, time.Hour), now))
	if got := v.Estimates(); !slices.Equal(got, []Estimate{{"load", 0.5, 1}, {"x", 0, 0}}) {
		t.Errorf("a value at its max_age gives %+v", got)
	}
}

func TestJSON(t *testing.T) {
	l := layoutFor(t, `
fields.x = {type = "number"}
fields.unused = {type = "number"}
fields.group = {type = "category", values = ["a", "b"]}
models.m = {type = "naive_bayes", class = "group", bins = {x = [2]}}`)
	const (
		zero, one, two = `{"value":0,"low":0,"high":0}`, `{"value":1,"low":1,"high":1}`, `{"value":2,"low":2,"high":2}`
		want           = `{"count":` + two + `,"fields":{` +
			`"group":{"count":` + one + `,"fractions":{"a":` + one + `,"b":` + zero + `},"counts":{"a":` + one + `,"b":` + zero + `}},` +
			`"unused":{"count":` + zero + `},` +
			`"x":{"count":` + one + `,"mean":` + two + `,"variance":` + zero + `,"sum":` + two + `}},` +
			`"models":{"m":{"class_counts":{"a":` + one + `,"b":` + zero + `},` +
			`"feature_counts":{"x":{"a":[` + zero + `,` + one + `],"b":[` + zero + `,` + zero + `]}}}}}`
	)
	got, err := json.Marshal(l.Figures(l.totalsOf(1, record(2, "a"), mesh.Record{})))
	if err != nil || string(got) != want {
		t.Errorf("got  %s (%v)\nwant %s", got, err, want)
	}
}

func TestJSONRoundTrip(t *testing.T) {
	l := layoutFor(t, testQuestions)
	totals := l.totalsOf(1, record(5, "a"), record(500, "a"), record(2000, "b"))
	totals.Bound[classDetail] = 2
	want := l.Figures(totals)
	data, err := json.Marshal(want)
	if err != nil {
		t.Fatal(err)
	}
	var got Figures
	if err := json.Unmarshal(data, &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("%s came back as %+v (%v)", data, got, err)
	}
	if json.Unmarshal([]byte(`{"low":1,"high":2}`), new(Number)) == nil || json.Unmarshal([]byte(`{"low":1}`), new(Span)) == nil {
		t.Error("incomplete bounds were accepted")
	}
}

func TestReferenceMeshRanksFromTheModelsCounts(t *testing.T) {
	l := referenceLayout(t)
	line := func(uplink float64) mesh.Record {
		return mesh.NewRecord(map[string]mesh.Value{"uplink_mbps": mesh.Number(uplink), "region": mesh.Category("r3")})
	}
	totals := l.totalsOf(1, slices.Concat(repeat(2, line(2)), repeat(1, line(7)), repeat(7, line(30)))...)
	ranks := l.Ranks(totals, line(7), time.Time{})
	if len(ranks) != 1 || ranks[0].Text != "lower than 70–80% of routers in r3" || ranks[0].Median != (Span{Low: 20, High: 50, Served: true}) {
		t.Errorf("ranks = %+v", ranks)
	}
	if ranks := l.Ranks(l.totalsOf(1, line(6), line(7), line(8)), line(7), time.Time{}); ranks[0].Text != "in the same range as all routers in r3" {
		t.Errorf("with everyone in one bin, ranks = %+v", ranks)
	}
	if ranks := l.Ranks(totals, line(7).With("region", mesh.Category("r4"), time.Time{}), time.Time{}); ranks != nil {
		t.Errorf("an empty region gives ranks %+v", ranks)
	}
}
