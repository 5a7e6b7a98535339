package rig

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/tally"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func scenarioOf(nodes, epochs int, events string) scenario.File {
	f := must(scenario.Parse([]byte(`{"name": "test", "seed": 1, "nodes": 8, "epochs": 8, "min_answered": 0.99,
		"records": {"regions": 16, "region_zipf": 1.2, "uplink": {"dist": "lognormal", "median": 18, "sigma": 1.2},
			"loss": {"zero_share": 0.5, "mean_of_rest": 0.004}, "outliers": [{"node": 7, "times_median": 10000}]},
		"events": [` + events + `]}`)))
	f.Nodes, f.Epochs = nodes, epochs
	return f
}

var referenceQuestions = must(mesh.Parse(mesh.Reference(16, time.Minute, mesh.Key{1}))).Revision.Questions

func vectorOf(records []scenario.Record) *tally.Vector {
	layout := tally.LayoutOf(referenceQuestions)
	sum := layout.NewVector()
	for _, r := range records {
		sum.AddEntry(layout.Entry(must(referenceQuestions.ParseRecord(r.JSON(), time.Time{})), time.Time{}))
	}
	return sum
}

func answerOf(sum *tally.Vector, bound float64) *check.Answer {
	totals := tally.Totals{Candidate: sum.Candidate(1), Bound: tally.Gap{bound, bound, bound, bound}}
	var answer check.Answer
	if err := json.Unmarshal(must(json.Marshal(tally.LayoutOf(referenceQuestions).Figures(totals))), &answer); err != nil {
		panic(err)
	}
	return &answer
}

func reloaded(h *History) *History { return must(parseHistory(compress(must(json.Marshal(h))))) }

// The machine is one of a large rig: counts are in the thousands and change in every answer,
// so do the bounds, and nodes get theirs up to two polls apart.
func TestTwentyEpochsOf200NodesFitIn50KBAndComeBackExactly(t *testing.T) {
	const nodes, epochs = 200, 20
	records := must(scenario.Expand(scenarioOf(20_000, epochs, ``), time.Minute)).Records
	h := &History{Setup: Setup{Scenario: scenarioOf(200_000, epochs, ``), Machines: 1000}, Nodes: make([]nodeLog, nodes)}
	rng, sum, tenth := rand.New(rand.NewPCG(1, 1)), vectorOf(nil), vectorOf(records)
	for range 10 {
		sum.AddVector(tenth)
	}
	var want []*check.Answer
	for i := range 2 * (epochs + 1) {
		sum.AddVector(vectorOf(records[100*i:][:100]))
		answer := answerOf(sum, 0.4+0.1*float64(i%3))
		answer.Epoch.ID, answer.Scope = int64(60_000_000+i), check.Scope{Kind: check.Whole, Side: "9f31c2e07a5d4b18"}
		want = append(want, answer)
		place := h.Answers.add(answer)
		for local := range h.Nodes {
			first := 60*i + 12 + local%4 + 4*rng.IntN(3)
			h.Nodes[local].Sightings = append(h.Nodes[local].Sightings, sighting{Answer: place, First: first + 1, Last: first + 52 + 4*rng.IntN(2), ByID: local == i})
		}
	}
	for local := range h.Nodes {
		h.Nodes[local].Events = []event{{At: millis(-200_000 + 300*local + rng.IntN(50)), Disk: scenario.EmptyDisk, Joining: millis(rng.IntN(2000))}}
	}
	got := reloaded(h)
	if t.Log(got.fileBytes, "bytes"); got.fileBytes > 50_000 {
		t.Error("the history is too large")
	}
	if !reflect.DeepEqual(got.Nodes, h.Nodes) {
		t.Error("the nodes' logs changed")
	}
	if !reflect.DeepEqual(must(got.Answers.unpack(map[string]*check.Answer{})), want) {
		t.Error("the answers changed")
	}
}

func TestMachinesShareEqualAnswers(t *testing.T) {
	records := must(scenario.Expand(scenarioOf(9, 1, ``), time.Minute)).Records
	var a, b shelf
	a.add(answerOf(vectorOf(records[1:]), 1))
	a.add(answerOf(vectorOf(records), 1))
	b.add(answerOf(vectorOf(records), 1))
	known := map[string]*check.Answer{}
	if fromA, fromB := must(a.unpack(known)), must(b.unpack(known)); fromA[1] != fromB[0] || fromA[0] == fromB[0] {
		t.Error("want exactly the equal answers shared")
	}
}

func FuzzNumberCodes(f *testing.F) {
	for _, x := range []float64{0, math.Copysign(0, -1), 1, -1, 0.1, maxCountCode - 1, maxCountCode, 5e-324, -math.MaxFloat64} {
		f.Add(x)
	}
	f.Fuzz(func(t *testing.T, x float64) {
		if got := decode(encode(x)); !math.IsNaN(x) && math.Float64bits(got) != math.Float64bits(x) {
			t.Errorf("%v came back as %v", x, got)
		}
	})
}

func FuzzParseHistory(f *testing.F) {
	h := &History{Setup: Setup{Scenario: scenarioOf(8, 1, ``), Machines: 1}, Nodes: []nodeLog{{Sightings: sightings{{First: 1, Last: 2}}}}}
	h.Answers.add(&check.Answer{Count: check.Number{Value: 1, Low: 1, High: 1, Served: true}})
	f.Add(must(json.Marshal(h)))
	f.Fuzz(func(t *testing.T, text []byte) {
		h, err := decodeHistory(text, 0)
		if err != nil {
			return
		}
		if answers, err := h.Answers.unpack(map[string]*check.Answer{}); err == nil && len(answers) != len(h.Answers.Answers) {
			t.Errorf("%d of %d answers were unpacked", len(answers), len(h.Answers.Answers))
		}
	})
}
