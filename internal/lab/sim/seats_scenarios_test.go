package sim

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

// underTheirFloors are the scenario files in which seats answer too seldom, and the bug that each shows.
var underTheirFloors = map[string]int{
	"churn-hourly": 4105, "joiners-meet-a-member-briefly": 4105, "tiny-2": 4105, "tiny-3": 4105,
	"crash-half": 4106, "crash-mixers": 4106, "crash-tenth": 4106,
}

// withLowerFloors is what a file must meet despite its bug: four fifths of its share, and one more epoch of refusals.
func withLowerFloors(f scenario.File) scenario.File {
	f.MinAnswered *= 0.8
	if f.MaxRefused != nil {
		f.MaxRefused = new(*f.MaxRefused + 2)
	}
	return f
}

func playSeats(t *testing.T, f scenario.File) Report {
	t.Helper()
	return playOut(t, seatsWorld(t, f, NoSabotage, 1))
}

// No file may have a wrong answer, even one that misses its floor.
func TestScenarioUnderSeats(t *testing.T) {
	t.Parallel()
	for _, name := range scenarioNames(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := load(t, name)
			report := playSeats(t, f)
			if gravest, _ := report.Gravest(); report.Wrong > 0 || report.AnswersChecked == 0 {
				t.Fatalf("%d of %d answers were wrong: %v", report.Wrong, report.AnswersChecked, gravest)
			}
			if bug, open := underTheirFloors[name]; open {
				testenv.KnownBug(t, bug, report.Verdict(f))
				f = withLowerFloors(f)
			}
			if err := report.Verdict(f); err != nil {
				t.Errorf("%v\nreplay: go run ./cmd/tidepool-lab sim scenarios/%s.json --nodes %d --epoch 48s --engine seats", err, name, f.Nodes)
			}
		})
	}
}

func TestOpenUnderSeats(t *testing.T) {
	t.Parallel()
	for _, bug := range []openBug{
		{number: 4107, file: scenarios + "/replay/real-machines-heavy", nodes: 2000, seeds: 5, shows: answersUnder(0.9)},
		{number: 4107, file: open + "restart-on-tight-machines", seeds: 5, shows: finding(check.KindUnrecovered)},
	} {
		f := bug.load(t)
		t.Run(f.Name, func(t *testing.T) {
			t.Parallel()
			testenv.Long(t)
			var failure error
			for last := f.Seed + bug.seeds; f.Seed < last && failure == nil; f.Seed++ {
				failure = bug.shows(playSeats(t, f))
			}
			testenv.KnownBug(t, bug.number, failure)
		})
	}
}
