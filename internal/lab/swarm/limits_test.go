package swarm

import (
	"reflect"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
)

func TestMostOfTheWorkIsInLargeMeshesOnTheRealDaysLines(t *testing.T) {
	day, err := scenario.Load("../../../scenarios/real-day.json")
	if err != nil || !reflect.DeepEqual(day.Lines, realLines()) || day.Network != realNetwork {
		t.Errorf("the swarm's lines are not those of the real day: %v", err)
	}
	var ids, all, inLarge int
	for seed := range uint64(20_000) {
		f := Scenario(seed)
		ids += 2*f.Epochs - 1
		if all += f.Nodes * (2*f.Epochs - 1); f.Nodes >= large && f.Uneven() {
			inLarge += f.Nodes * (2*f.Epochs - 1)
		}
	}
	if 2*inLarge < all || all > 100*ids {
		t.Errorf("%d of %d node-epochs are in large meshes, in %d epochs", inLarge, all, ids)
	}
	t.Log(inLarge, all, ids)
}

// graded is a run of sides of 700 and 300, of which one refuses some epochs.
func graded(refuser int, refused ...float64) (epochs []check.EpochGrade) {
	for end := 1.0; end <= 8; end += 0.5 {
		sides := []check.SideGrade{{Place: 0, Eligible: 700, Answered: 700}, {Place: 1, Eligible: 300, Answered: 300}}
		if slices.Contains(refused, end) {
			sides[refuser].Answered = 0
		}
		epochs = append(epochs, check.EpochGrade{End: end, Eligible: 1000, Sides: sides})
	}
	return epochs
}

var longCut = scenario.Event{At: 2.2, Do: scenario.DoPartition, Sides: []float64{0.7, 0.3}, For: 3}

func TestEachFaultMayCostAMajorityOneID(t *testing.T) {
	kill := func(nodes string) scenario.Event {
		return scenario.Event{At: 2.2, Do: scenario.DoKill, Nodes: selector("%s", nodes)}
	}
	for name, c := range map[string]struct {
		event                scenario.Event
		refused, unexplained []float64
	}{
		"a mass crash":         {kill("random:30%"), []float64{2, 2.5}, []float64{2.5}},
		"long after the crash": {kill("random:30%"), []float64{4}, []float64{4}},
		"one of a thousand":    {kill("random:1"), []float64{2.5}, []float64{2.5}},
		"a cut and its heal":   {longCut, []float64{2.5, 5.5, 6}, []float64{6}},
		"heavy loss":           {scenario.Event{At: 2.2, Do: scenario.DoSetLoss, For: 1}, []float64{2, 2.5, 3, 3.5, 4, 4.5}, []float64{4.5}},
	} {
		f := scenario.File{Nodes: 1000, Events: []scenario.Event{c.event}}
		if _, got := unexplainedRefusals(f, graded(0, c.refused...), 2); !slices.Equal(got, c.unexplained) {
			t.Errorf("%s: %v are unexplained, want %v", name, got, c.unexplained)
		}
	}
	for r, want := range map[Refusals]bool{{13, 1, 13}: false, {13, 3, 13}: true, {100_000, 110, 100_000}: false, {100_000, 160, 100_000}: true} {
		if r.tooMany(2) != want {
			t.Errorf("%+v is too many: %v", r, !want)
		}
	}
}

func TestAMinorityMustAnswerByItsFourthID(t *testing.T) {
	f := scenario.File{Nodes: 1000, Events: []scenario.Event{longCut}}
	if inTime, late := slowMinority(f, graded(1, 2.5, 3, 3.5), 2), slowMinority(f, graded(1, 2.5, 3, 3.5, 4), 2); inTime != "" || late == "" {
		t.Errorf("at the fourth id: %q; at the fifth: %q", inTime, late)
	}
}

// refusedBetween is graded, with 16 ids an epoch.
func refusedBetween(refuser int, first, last float64) (epochs []check.EpochGrade) {
	for end := 1.0; end <= 8; end += 1.0 / 16 {
		e := graded(refuser)[0]
		if e.End = end; first <= end && end <= last {
			e.Sides[refuser].Answered = 0
		}
		epochs = append(epochs, e)
	}
	return epochs
}

func TestAllowancesKeepTheirTimeUnderAShorterStep(t *testing.T) {
	f := scenario.File{Nodes: 1000, Events: []scenario.Event{longCut}}
	if _, got := unexplainedRefusals(f, refusedBetween(0, 2.25, 2.75), 16); !slices.Equal(got, []float64{2.75}) {
		t.Errorf("of nine ids refused after a cut, %v are unexplained", got)
	}
	if inTime, late := slowMinority(f, refusedBetween(1, 2.25, 4.125), 16), slowMinority(f, refusedBetween(1, 2.25, 4.1875), 16); inTime != "" || late == "" {
		t.Errorf("at the last id within two epochs: %q; at the next: %q", inTime, late)
	}
	if once, thrice := (Refusals{104, 8, 104}), (Refusals{104, 24, 104}); once.tooMany(16) || !thrice.tooMany(16) {
		t.Error("eight ids do not stand for one")
	}
}

func TestWhatOddRoutersMayCost(t *testing.T) {
	plain := Figures{IDs: 5000, Refused: 50, Eligible: 1000, Answered: 1000, AgeP50Ms: 1000, AgeP99Ms: 1000, BytesPerAnswer: 1000}
	for more, fails := range map[Figures]bool{
		{Refused: 30, Answered: -9, AgeP50Ms: 90, AgeP99Ms: 90, BytesPerAnswer: 90}: false,
		{Refused: 150}: true, {Answered: -11}: true, {AgeP50Ms: 110}: true, {AgeP99Ms: 110}: true, {BytesPerAnswer: 110}: true,
	} {
		if got := (OddCost{manyPairs, plain.plus(more), plain}).excess(2); (got != "") != fails {
			t.Errorf("%+v more: %q", more, got)
		}
	}
}

func TestTheSwarmDrawsTheHardKinds(t *testing.T) {
	pair := func(is func(a, b scenario.Event) bool) func(scenario.File) bool {
		return func(f scenario.File) bool {
			return slices.ContainsFunc(f.Events, func(a scenario.Event) bool {
				return slices.ContainsFunc(f.Events, func(b scenario.Event) bool { return is(a, b) })
			})
		}
	}
	for name, is := range map[string]func(scenario.File) bool{
		"a mesh-wide burst of loss": pair(func(a, _ scenario.Event) bool {
			return a.Do == scenario.DoSetLoss && a.Nodes.IsZero() && string(a.Value) == "0.75"
		}),
		"lines both slow and lossy": pair(func(a, b scenario.Event) bool {
			return a.Do == scenario.DoSetLoss && b.Do == scenario.DoDelay && a.Nodes == b.Nodes && a.At == b.At
		}),
		"a mixer's crash and a cut in one pass": pair(func(a, b scenario.Event) bool {
			return a.Do == scenario.DoKill && a.Nodes.Aim() == scenario.AimMixer && isCut(b) && a.At < b.At && b.At < a.At+0.1
		}),
		"many queued lines": func(f scenario.File) bool { return f.Uneven() && f.Lines.Queues[0].Share > 0.3 },
		"95% NAT":           func(f scenario.File) bool { return f.Lines.ReplyOnlyShare == 0.95 },
		"a dozen outliers":  func(f scenario.File) bool { return len(f.Records.Outliers) == 12 },
	} {
		const seeds = 4000
		drawn := 0
		for seed := range uint64(seeds) {
			if is(Scenario(seed)) {
				drawn++
			}
		}
		if 200*drawn < seeds {
			t.Errorf("only %d of %d scenarios have %s", drawn, seeds, name)
		}
	}
}
