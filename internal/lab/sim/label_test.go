package sim

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// The checker demands no label where every disk was lost, so this test does.
func TestAMinorityThatWasNeverCountedIsLabeled(t *testing.T) {
	t.Parallel()
	const minority = 200
	f, err := scenario.Load("testdata/cut-before-first-answer.json")
	if err != nil {
		t.Fatal(err)
	}
	report := simulate(t, f, NoSabotage, 1)
	if err := report.Verdict(f); err != nil {
		t.Error(err)
	}
	// The 400 are sure to have heard of more than they hold in about four seeds of five.
	if last := report.Epochs[len(report.Epochs)-1]; last.Answered != f.Nodes || last.Partition != minority && last.Partition != f.Nodes {
		t.Errorf("%d routers answered and %d said partition, want %d and %d or all", last.Answered, last.Partition, f.Nodes, minority)
	}
}

// A mesh is founded with no expected size, and is cut soon after its routers have met. No one of them has heard from half. Both sides must say so.
func TestEveryMinorityOfANewMeshIsLabeled(t *testing.T) {
	for _, c := range []struct {
		nodes, minority int
		at              float64
	}{{40, 19, 0.7}, {250, 124, 0.7}, {600, 290, 0.7}, {600, 0, 0}} {
		t.Run(fmt.Sprint(c.minority, " of ", c.nodes), func(t *testing.T) {
			t.Parallel()
			f, err := scenario.Load("testdata/cut-before-first-answer.json")
			if err != nil {
				t.Fatal(err)
			}
			labeled := c.nodes
			if f.Nodes, f.Events[1].At = c.nodes, c.at; c.minority == 0 {
				f.Events, labeled = f.Events[:1], 0
			} else if err := json.Unmarshal(fmt.Appendf(nil, `"0-%d"`, c.minority-1), &f.Events[1].Nodes); err != nil {
				t.Fatal(err)
			}
			report := simulate(t, f, NoSabotage, 1)
			last := report.Epochs[len(report.Epochs)-1]
			if report.Wrong != 0 || last.Answered != c.nodes || last.Partition != labeled {
				t.Errorf("%d routers answered and %d said partition: %v", last.Answered, last.Partition, report.Findings)
			}
		})
	}
}

func TestARouterThatIsNotHeardAnswersForItself(t *testing.T) {
	t.Parallel()
	f, err := scenario.Load("testdata/cut-one-mute.json")
	if err != nil {
		t.Fatal(err)
	}
	report := simulate(t, f, NoSabotage, 1)
	if err := report.Verdict(f); err != nil {
		t.Error(err)
	}
	// Of 45 answers, the lone router may lose three.
	if share := report.CutOffShare; share < 42.0/45 {
		t.Errorf("the answered share is %v", share)
	}
}

func TestWhatASmallMeshSaysAfterALoss(t *testing.T) {
	cut := func(at float64, nodes string) string {
		return fmt.Sprintf(`{"at": %v, "do": "partition", "nodes": %q, "for": 20}`, at, nodes)
	}
	for name, c := range map[string]struct {
		nodes, epochs     int
		events            []string
		answered, labeled int
	}{
		"four cut in two":       {4, 4, []string{cut(0.3, "0-1")}, 4, 4},
		"three of five":         {5, 4, []string{cut(0.3, "0-1")}, 5, 5},
		"ten cut two at a time": {10, 8, []string{cut(0.3, "0-1"), cut(2.3, "2-3"), cut(4.3, "4-5")}, 10, 10},
		"cut amid joiners":      {10, 4, []string{`{"at": 0.2, "do": "join", "nodes": "random:100%"}`, `{"at": 1.2, "do": "partition", "sides": [0.5, 0.5], "for": 20}`}, 20, 20},
		"a crash":               {10, 4, []string{`{"at": 0.3, "do": "kill", "nodes": 3}`}, 9, 9},
		"a polite leave":        {10, 4, []string{`{"at": 0.3, "do": "leave", "nodes": 3}`}, 9, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range 10 {
				f, err := scenario.Parse(fmt.Appendf(nil, `{"seed": %d, "nodes": %d, "epochs": %d, "records": {"uplink": {"dist": "lognormal", "median": 18}},
					"network": {"loss": 0.019, "delay_ms": 20, "jitter_ms": 40}, "events": [%s]}`, seed+1, c.nodes, c.epochs, strings.Join(c.events, ", ")))
				if err != nil {
					t.Fatal(err)
				}
				report := simulate(t, f, NoSabotage, 1)
				if last := report.Epochs[len(report.Epochs)-1]; last.Answered != c.answered || last.Partition != c.labeled {
					t.Errorf("seed %d: %d routers answered and %d said partition, want %d and %d", f.Seed, last.Answered, last.Partition, c.answered, c.labeled)
				}
			}
		})
	}
}

func TestTheCheckerIsToldWhoIsJoining(t *testing.T) {
	f, err := scenario.Parse([]byte(`{"seed": 1, "nodes": 10, "epochs": 3, "records": {"uplink": {"dist": "lognormal", "median": 18}},
		"network": {"delay_ms": 20}, "events": [{"at": 1.1, "do": "join", "nodes": "random:30%"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	if report := simulate(t, f, NoSabotage, 1); report.Wrong > 0 || report.AnswersChecked == 0 {
		t.Errorf("%d of %d answers are wrong: %v", report.Wrong, report.AnswersChecked, report.Findings)
	}
}
