package check

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

func TestTheChanceOfARoundTripInTimeIsThatOfDrawnOnes(t *testing.T) {
	const trips, limit = 100_000, 2 * time.Second
	rng := rand.New(rand.NewPCG(1, 1))
	upTo := func(d time.Duration) time.Duration { return time.Duration(rng.Float64() * float64(d)) }
	for range 20 {
		s := lineState{queued: upTo(limit / 4), hold: upTo(limit) * time.Duration(rng.IntN(2)), delay: upTo(limit), delayShare: rng.Float64()}
		inTime := 0.0
		for range trips {
			wait := 2*s.queued + upTo(s.hold) + upTo(s.hold)
			for range 2 {
				if rng.Float64() < s.delayShare {
					wait += upTo(s.delay)
				}
			}
			if wait <= limit {
				inTime++
			}
		}
		if got := s.inTime(limit); math.Abs(got-inTime/trips) > 0.01 {
			t.Errorf("%+v: %v, but %v were drawn", s, got, inTime/trips)
		}
	}
}

func TestWhatMakesALinePoor(t *testing.T) {
	during := scenario.Span{From: at(2.2), To: at(2.4)}
	line := func(loss, hold float64) func(*fixture) {
		return func(f *fixture) {
			f.plan.Conditions = []scenario.Condition{
				{Span: during, Kind: scenario.DoSetLoss, Share: loss, Nodes: []bool{true}},
				{Span: during, Kind: scenario.DoDelay, Share: 1, UpTo: at(hold), Nodes: []bool{true}},
			}
		}
	}
	machines := func(queued int, q Queue) func(*fixture) {
		return func(f *fixture) {
			f.Queues = make([][]Queue, 4)
			for machine := range queued {
				f.Queues[machine] = []Queue{q}
			}
		}
	}
	for name, c := range map[string]struct {
		spoil func(*fixture)
		want  Kind
	}{
		"55% loss":                        {line(0.55, 0), KindCoverage},
		"61% loss":                        {line(0.61, 0), ""},
		"holds of 0.03":                   {line(0, 0.03), KindCoverage},
		"holds of 0.034":                  {line(0, 0.034), ""},
		"45% loss and holds of 0.03":      {line(0.45, 0.03), KindCoverage},
		"50% loss and holds of 0.03":      {line(0.5, 0.03), ""},
		"its machine queues for 0.015":    {machines(1, Queue{Span: during, Hold: at(0.015)}), KindCoverage},
		"its machine queues for 0.02":     {machines(1, Queue{Span: during, Hold: at(0.02)}), ""},
		"its machine drops 70%":           {machines(1, Queue{Span: during, Loss: 0.7}), ""},
		"three machines of four drop 70%": {machines(3, Queue{Span: during, Loss: 0.7}), KindCoverage},
	} {
		f := newFixture(100)
		c.spoil(f)
		expectKind(t, name, f.grade(1, answerOf(3, Whole, f.without(0))), c.want)
	}
}
