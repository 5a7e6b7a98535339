package sim

import (
	"encoding/json"
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

func playSeatsRightly(t *testing.T, f scenario.File) Report {
	t.Helper()
	r := playSeats(t, f)
	if r.Wrong > 0 {
		t.Errorf("seed %d: %v", f.Seed, r.Findings)
	}
	return r
}

func TestSeatsAnswerOneOffQuestionsWithin15Seconds(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	f := load(t, "lanternmesh")
	f.Nodes, f.Epochs, f.Events, f.Asks = 1000, 5, nil, []string{"groups", "strings", "top", "rest"}
	if a := playSeatsRightly(t, f).Asks; a.Asked == 0 || a.Answered < a.Asked || a.Complete < a.Asked || a.MostSeconds > 15 {
		t.Error(&a)
	}
}

func TestSeatsAnswerOneOffQuestionsRightlyThroughFaults(t *testing.T) {
	t.Parallel()
	for name, least := range map[string]float64{"tiny-1": 1, "loss-10": 1, "crash-in-pass": 0.75, "cut-heal": 0.75, "churn-heavy": 0.75} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := load(t, name)
			f.Nodes, f.Turn, f.Asks = min(f.Nodes, 48), 4, []string{"groups", "strings", "all", "rest"}
			if a := playSeatsRightly(t, f).Asks; a.Complete < len(f.Asks) || float64(a.Answered) < least*float64(a.Asked) {
				t.Error(&a)
			}
		})
	}
}

// A record of 300 numbers takes seven datagrams.
func TestSeatsCountWideRecordsOnLinesThatLoseMost(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	f := load(t, "one-router-70pc-loss")
	f.Nodes, f.Epochs, f.Ballast, f.Events = 30, 5, 300, nil
	const events = `[{"at": 0.1, "do": "revise", "nodes": "random:1", "value": 0.5}, {"at": 1, "do": "set_loss", "nodes": "random:3", "value": 0.58}]`
	if err := json.Unmarshal([]byte(events), &f.Events); err != nil {
		t.Fatal(err)
	}
	for f.Seed = 1; f.Seed <= 4; f.Seed++ {
		if r := playSeatsRightly(t, f); r.AnsweredShare < 1.0/3 {
			t.Errorf("seed %d answers %.2f", f.Seed, r.AnsweredShare)
		}
	}
}
