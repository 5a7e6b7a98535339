package check

import (
	"math"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// steady serves every epoch a tenth of a length after its end, but for some.
func (f *fixture) steady(refused ...float64) (sightings []Sighting) {
	for end := 0.0; end < 9; end += 0.5 {
		if !slices.Contains(refused, end) {
			sightings = append(sightings, promptly(answerOf(end, Whole, f.records)))
		}
	}
	return sightings
}

func TestOddRoutersAndThoseCutOffAloneAreSetAside(t *testing.T) {
	f := newFixture(3)
	f.plan.Lines = []scenario.Line{{}, {Odd: scenario.OddNarrow}, {}}
	f.mishaps(2).blackouts = []span{{From: at(4.1), To: at(4.2)}}
	g := NewGrader(f.History)
	g.Observe(0, f.steady())
	g.Observe(1, nil)
	g.Observe(2, f.steady(3.5, 4, 4.5, 5))
	if r := g.Report(); r.Wrong != 0 || r.AnsweredShare != 1 || r.CutOffShare != 26.0/30 || r.AgeP50Seconds > 25 {
		t.Errorf("%+v", r)
	}
}

func TestARunThatAsksNobodyMeetsNoFloor(t *testing.T) {
	f := newFixture(1)
	f.plan.Lines = []scenario.Line{{Odd: scenario.OddNarrow}}
	g := NewGrader(f.History)
	g.Observe(0, f.steady())
	if r := g.Report(); r.Eligible != 0 || r.AnsweredShare != 0 || r.FullShare != 0 || r.Verdict(scenario.File{MinAnswered: 0.5}) == nil {
		t.Errorf("%+v", r)
	}
}

func TestAgeAndAnsweredShare(t *testing.T) {
	f := newFixture(2)
	grade := func(sightings []Sighting) Report {
		g := NewGrader(f.History)
		g.Observe(0, sightings)
		return g.Report()
	}
	// Served 6 s after each end, and 30 s apart: the age is uniform from 6 to 36 s.
	r := grade(f.steady())
	if r.AnsweredShare != 1 || r.FullShare != 1 || r.EpochsChecked != 15 || math.Abs(r.AgeP50Seconds-21) > 0.1 || math.Abs(r.AgeP99Seconds-35.7) > 0.1 {
		t.Errorf("with every epoch answered: %+v", r)
	}
	// One refusal lets it grow to 66 s; the top 1% of 480 s is 4.8 s of that.
	r = grade(f.steady(4))
	if r.AnsweredShare != 14.0/15 || len(r.RefusedEpochs) != 1 || math.Abs(r.AgeP99Seconds-61.2) > 0.1 {
		t.Errorf("with one epoch refused: %+v", r)
	}
	f.Calm = at(3)
	if r = grade(f.steady(3.5, 4)); r.Unrecovered != 0 {
		t.Errorf("an answer within two epochs of the calm: %v", r.Findings)
	}
	lacking := f.steady(3.5, 4)
	lacking[7].Answer.changeField("loss", func(f *Field) { f.Mean = Number{} })
	if r = grade(lacking); r.Unrecovered != 1 {
		t.Errorf("an answer without a mean passes for recovery: %+v", r)
	}
	if r = grade(f.steady(3.5, 4, 4.5)); r.Unrecovered != 1 || r.Verdict(scenario.File{}) == nil {
		t.Errorf("no answer within two epochs of the calm: %+v", r)
	}
}

func TestRecoveryIsDueUnlessEveryPeersLineStillFails(t *testing.T) {
	for failing, unrecovered := range []int{1, 1, 0} {
		f := newFixture(3)
		f.Calm = at(3)
		for peer := 1; peer <= failing; peer++ {
			f.mishaps(peer).blackouts = []span{{From: at(3.6), To: at(3.7)}}
		}
		g := NewGrader(f.History)
		if g.Observe(0, f.steady(3.5, 4, 4.5)); g.Report().Unrecovered != unrecovered {
			t.Errorf("with %d of 2 peers in a blackout: %+v", failing, g.Report())
		}
	}
}

func TestAPeersBlackoutThatTouchesNoDueEpochExcusesNothing(t *testing.T) {
	for _, from := range []float64{2.1, 5.8} {
		f := newFixture(2)
		f.Calm = at(3)
		f.mishaps(1).blackouts = []span{{From: at(from), To: at(from + 0.01)}}
		g := NewGrader(f.History)
		if g.Observe(0, f.steady(3.5, 4, 4.5)); g.Report().Unrecovered != 1 {
			t.Errorf("with a blackout at %v: %+v", from, g.Report())
		}
	}
}
