package check

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// badLuck is node 0's asks in vain: so many, at even steps from one time to another, to some peers in turn.
type badLuck struct {
	nodes, asks, peers int
	loss, from, to     float64
}

func (b badLuck) fixture() *fixture {
	f := newFixture(b.nodes)
	f.plan.File.Network.Loss = b.loss
	var asks []Ask
	for i := range b.asks {
		asks = append(asks, Ask{at(b.from + (b.to-b.from)*float64(i)/float64(b.asks-1)), 1 + i%b.peers})
	}
	f.NoteUnanswered(0, asks)
	return f
}

func TestAnUnluckyRouterMayBeLeftOut(t *testing.T) {
	unlucky := badLuck{100, 24, 3, 0.31, 2.2, 2.29}
	for name, c := range map[string]struct {
		badLuck
		then    func(*fixture)
		excused bool
	}{
		"24 asks of three":           {unlucky, nil, true},
		"23 asks":                    {badLuck{100, 23, 3, 0.31, 2.2, 2.29}, nil, false},
		"of two":                     {badLuck{100, 24, 2, 0.31, 2.2, 2.29}, nil, false},
		"of the only two":            {badLuck{3, 24, 2, 0.31, 2.2, 2.29}, nil, true},
		"at 30% loss":                {badLuck{100, 24, 3, 0.3, 2.2, 2.29}, nil, false},
		"within E/12":                {badLuck{100, 24, 3, 0.31, 2.2, 2.28}, nil, false},
		"some before the epoch":      {badLuck{100, 24, 3, 0.31, 1.99, 2.29}, nil, false},
		"one is answered late":       {unlucky, func(f *fixture) { f.NoteAnswered(0, at(2.25)) }, false},
		"an earlier one is answered": {unlucky, func(f *fixture) { f.NoteAnswered(0, at(2.19)) }, true},
		"a peer is in a blackout":    {unlucky, func(f *fixture) { f.mishaps(1).blackouts = []span{{From: at(2.2), To: at(2.22)}} }, false},
	} {
		f := c.fixture()
		if c.then != nil {
			c.then(f)
		}
		a := answerOf(3, Whole, f.without(0))
		a.Baseline = true
		if r := f.grade(2, a); (r.Wrong == 0) != c.excused || r.Unlucky != 1-r.Wrong {
			t.Errorf("%s: %d wrong and %d excused, want it excused: %v", name, r.Wrong, r.Unlucky, c.excused)
		}
		if r := f.grade(2, answerOf(3, Whole, f.records)); r.Wrong != 0 || r.Unlucky != 0 {
			t.Errorf("%s: with the router counted, %d are wrong and %d excused", name, r.Wrong, r.Unlucky)
		}
	}
}

func TestAnUnluckyRouterAnswersForItselfOnlyIfNoReplyCame(t *testing.T) {
	for silentFrom, wrong := range map[float64]int{1.9: 0, 2.1: 1} {
		f := badLuck{100, 24, 3, 0.98, 2.2, 2.9}.fixture()
		f.NoteSilence(0, scenario.Span{From: at(silentFrom), To: at(3.2)})
		a := answerOf(3, Partition, f.records[:1])
		a.Baseline = true
		if r := f.grade(0, a); r.Wrong != wrong || r.Unlucky != 1-wrong {
			t.Errorf("without a reply from %v on: %d wrong and %d excused", silentFrom, r.Wrong, r.Unlucky)
		}
	}
}
