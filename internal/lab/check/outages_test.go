package check

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// outagesOf cuts some of 200 nodes off from 2.2 to 6.2. Each node serves every epoch but those that it refuses.
func outagesOf(cutOff int, refuses func(node int, end float64) bool) Outages {
	f := newFixture(200)
	f.plan.Epoch, f.plan.File.Events = f.Epoch, []scenario.Event{{At: 2.2, Do: scenario.DoPartition, For: 4}}
	f.Cuts = []scenario.Cut{{Span: span{From: at(2.2), To: at(6.2)}, Side: slices.Repeat([]int32{1}, cutOff)}}
	f.plan.Cuts = f.Cuts
	var answers []*Answer
	for end := 1.0; end <= 8; end += 0.5 {
		answers = append(answers, answerOf(end, Whole, f.records))
	}
	g := NewGrader(f.History)
	for node := range f.records {
		var served []Sighting
		for _, a := range answers {
			if !refuses(node, float64(a.Epoch.ID)/2) {
				served = append(served, promptly(a))
			}
		}
		g.Observe(node, served)
	}
	return g.gradeOutages()
}

func TestEachSideOfAnOutageIsGradedByItself(t *testing.T) {
	refuse := func(first, last int, ends ...float64) func(int, float64) bool {
		return func(node int, end float64) bool { return first <= node && node <= last && slices.Contains(ends, end) }
	}
	for name, c := range map[string]struct {
		cutOff  int
		refuses func(int, float64) bool
		want    Outages
		kept    bool
	}{
		"all refuse at the cut and at the heal":    {10, refuse(0, 199, 2.5, 6.5), Outages{2, 2, 1, 1, 0}, true},
		"and once more":                            {10, refuse(0, 199, 2.5, 3, 6.5), Outages{2, 3, 2, 1, 0}, false},
		"all refuse long before":                   {10, refuse(0, 199, 1, 1.5), Outages{2, 0, 0, 1, 0}, true},
		"one of the majority refuses three ids":    {10, refuse(10, 10, 3, 3.5, 4), Outages{2, 0, 0, 1, 0}, true},
		"two do":                                   {10, refuse(10, 11, 3, 3.5, 4), Outages{2, 3, 3, 1, 0}, false},
		"the minority waits for its fourth":        {10, refuse(0, 9, 2.5, 3, 3.5, 6.5, 7), Outages{2, 0, 0, 1, 0}, true},
		"it refuses its fourth and its last":       {10, refuse(0, 0, 4, 6), Outages{2, 0, 0, 1, 2}, false},
		"one of under 5% refuses all that it will": {9, refuse(0, 8, 4, 5, 6), Outages{2, 0, 0, 0, 0}, true},
	} {
		if got := outagesOf(c.cutOff, c.refuses); got != c.want || (got.Verdict() == nil) != c.kept {
			t.Errorf("%s: lost %v, want %v; the verdict is %v", name, got, c.want, got.Verdict())
		}
	}
}

func TestThreeIDsRunningBreakThePromiseWhateverTheMean(t *testing.T) {
	sum := Outages{Faults: 9}
	if sum.Add(Outages{Faults: 1, MajorityLost: 3, MostRunning: 3}); sum.Verdict() == nil {
		t.Errorf("%v passes", sum)
	}
}

func TestOnlyAFaultThatHappensExcusesAnID(t *testing.T) {
	const cut = `{"at": 1, "do": "partition", "nodes": "0-9"`
	for events, want := range map[string]int{
		cut + `}`:                                    1,
		cut + `, "for": 2}`:                          2,
		cut + `}, {"at": 2, "do": "heal"}`:           2,
		cut + `, "for": 2}, {"at": 2, "do": "heal"}`: 2,
		cut + `, "for": 2}, {"at": 4, "do": "heal"}`: 2,
		`{"at": 1, "do": "kill", "nodes": "0-10"}`:   1,
	} {
		f, err := scenario.Load("../../../scenarios/loss-none.json")
		if err = errors.Join(err, json.Unmarshal([]byte("["+events+"]"), &f.Events)); err != nil {
			t.Fatal(err)
		}
		f.Nodes, f.Epochs = 100, 6
		plan, err := scenario.Expand(f, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		if got := NewGrader(NewHistory(plan, time.Unix(0, 0))).gradeOutages().Faults; got != want {
			t.Errorf("%s: %d faults, want %d", events, got, want)
		}
	}
}
