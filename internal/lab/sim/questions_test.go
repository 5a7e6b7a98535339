package sim

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

func TestOneOffQuestionsAreRightThroughFaultsAndCostNoAnswer(t *testing.T) {
	t.Parallel()
	for name, least := range map[string]float64{"lanternmesh": 1, "tiny-1": 1, "loss-10": 1, "crash-in-pass": 0.75, "cut-heal": 0.75, "churn-heavy": 0.5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, err := scenario.Load("../../../scenarios/" + name + ".json")
			if err != nil {
				t.Fatal(err)
			}
			f.Nodes, f.Turn, f.Asks = min(f.Nodes, 48), 4, []string{"groups", "strings", "top", "rest"}
			plan, err := scenario.Expand(f, time.Minute)
			if err != nil {
				t.Fatal(err)
			}
			shipped, err := Shipped(plan, NoSabotage)
			if err != nil {
				t.Fatal(err)
			}
			r, err := Run(t.Context(), plan, shipped, Options{Cores: 1})
			if err != nil {
				t.Fatal(err)
			}
			if err := r.Verdict(f); err != nil || r.Asks.Complete < len(f.Asks) || float64(r.Asks.Answered) < least*float64(r.Asks.Asked) {
				t.Errorf("%v: %v", &r.Asks, err)
			}
		})
	}
}

// Every router is in the list that is asked for, so each victim's value is one that must leave it with the victim.
func TestListsHaveOnlyTheCountedWhenFaultsHitEachMomentOfAPass(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const passStart, passes, steps = 0.975, 4, 12
	for _, fault := range []string{
		`"do": "kill", "nodes": "mixer"`, `"do": "kill", "nodes": "pair"`, `"do": "pause", "nodes": "mixer", "for": 0.3`,
		`"do": "partition", "nodes": "mixer", "for": 0.3`, `"do": "partition", "nodes": "pair", "for": 0.3`, `"do": "partition", "sides": [0.7, 0.3], "for": 0.3`,
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			var all Asks
			for step := range steps {
				var events []string
				for pass := range passes { // the moments lie closest at the start, where the records are being copied
					moment := float64(step*passes+pass) / (steps * passes)
					events = append(events, fmt.Sprintf(`{"at": %f, %s}`, float64(2+pass)+passStart+0.15*moment*moment*moment, fault))
				}
				f, err := scenario.Load("../../../scenarios/lanternmesh.json")
				if err != nil {
					t.Fatal(err)
				}
				f.Seed, f.Nodes, f.Turn, f.Epochs, f.Events, f.Asks = uint64(step+1), 24, 1+step%2, 3+passes, nil, []string{"all", "rest"}
				if err := json.Unmarshal([]byte("["+strings.Join(events, ",")+"]"), &f.Events); err != nil {
					t.Fatal(err)
				}
				for r := range reportsOf(t, f, time.Minute, 1) {
					if all.Add(r.Asks); r.Wrong > 0 {
						t.Errorf("seed %d: %v", f.Seed, r.Findings)
					}
				}
			}
			if t.Log(&all); 2*all.Complete < all.Graded || 2*all.Answered < all.Asked {
				t.Error("under half were complete, or answered in time")
			}
		})
	}
}

// The epochs that a cut overlaps may be refused, and a question has no answer without the standing one.
func TestOpenAQuestionIsAnsweredWithinTwoEpochsThroughAShortCut(t *testing.T) {
	f := calmMeshWith(t, 11, `{"at": 2.001, "do": "partition_one_way", "sides": [0.55, 0.45], "for": 0.55}`)
	f.Epochs, f.Asks = 6, []string{"groups", "strings", "top"}
	t.Parallel()
	var all Asks
	for r := range reportsOf(t, f, time.Minute, 20) {
		if all.Add(r.Asks); r.Wrong > 0 {
			t.Errorf("seed %d: %v", r.Seed, r.Findings)
		}
	}
	testenv.KnownBug(t, 2260, errorIf(all.Answered < all.Asked, "%v", &all))
}

func TestARunWithQuestionsCanBeReplayed(t *testing.T) {
	t.Parallel()
	f := load(t, "lanternmesh")
	f.Nodes, f.Epochs, f.Asks = 16, 2, []string{"groups", "strings"}
	first := simulate(t, f, NoSabotage, 1)
	for range 3 {
		if again := simulate(t, f, NoSabotage, 1); again.SentBytesPerSecondMean != first.SentBytesPerSecondMean || again.Asks != first.Asks {
			t.Fatalf("%v at %v B/s, and then %v at %v", &first.Asks, first.SentBytesPerSecondMean, &again.Asks, again.SentBytesPerSecondMean)
		}
	}
}
