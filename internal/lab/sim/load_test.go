package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/testenv"
)

const (
	underLoad = "testdata/load/"
	rigEpoch  = 48 * time.Second
)

func storms(r Report) error { return errors.Join(multiplies(r), losesTwoRunning(r)) }

// multiplies holds the majority to twice the packets of its first half epoch, and three times the mixers of its median pass.
func multiplies(r Report) error {
	var mixers []int
	var problems []error
	for _, half := range r.Load {
		sent, calm := half.Majority.PacketsEach(), r.Load[0].Majority.PacketsEach()
		problems = append(problems, errorIf(sent > 2*calm, "a node sent %.0f packets up to %v, and %.0f in calm", sent, half.End, calm))
		mixers = append(mixers, half.Majority.Mixers)
	}
	most, usual := slices.Max(mixers), slices.Sorted(slices.Values(mixers))[len(mixers)/2]
	problems = append(problems, errorIf(most > 3*usual, "the passes had %v mixers", mixers))
	return errors.Join(problems...)
}

func losesTwoRunning(r Report) error {
	var problems []error
	for i, e := range r.Epochs[1:] {
		problems = append(problems, errorIf(majorityLoses(r.Epochs[i]) && majorityLoses(e), "the id that ends at %v is the second lost", e.End))
	}
	return errors.Join(problems...)
}

func majorityLoses(e check.EpochGrade) bool {
	side := slices.MaxFunc(e.Sides, func(a, b check.SideGrade) int { return cmp.Compare(a.Eligible, b.Eligible) })
	return 100*side.Answered < 99*side.Eligible
}

// About one seed in 15 shows it, and the search begins at one whose cut takes the winner.
func TestOpenACutThatTakesTheWinnerDoesNotMultiply(t *testing.T) {
	t.Parallel()
	f := openBug{file: underLoad + "storm", epochs: 2}.load(t)
	f.Seed = 70015
	var failure error
	for report := range reportsOf(t, f, rigEpoch, 100) {
		if report.Wrong > 0 {
			t.Errorf("seed %d: %v", report.Seed, report.Findings)
		}
		if failure = multiplies(report); failure != nil {
			break
		}
	}
	testenv.KnownBug(t, 1581, failure)
}

// TestTroubleDoesNotMultiply holds each seed to its limits. TestAnsweredShare has the scenarios whose floors apply to the mean.
func TestTroubleDoesNotMultiply(t *testing.T) {
	t.Parallel()
	for _, c := range []openBug{
		{file: underLoad + "storm", epoch: rigEpoch, seeds: 2, shows: storms},
		{file: underLoad + "election", epoch: rigEpoch, seeds: 1, shows: storms},
		{file: underLoad + "winner-dies", epoch: rigEpoch, seeds: 2, shows: storms},
		{file: underLoad + "close-election", epoch: rigEpoch, seeds: 1, shows: storms},
		{file: underLoad + "squeezed-hand-in", epoch: rigEpoch, seeds: 3, shows: multiplies}, // its lost ids are bug 2521
		{file: underLoad + "starved", epoch: rigEpoch, seeds: 3, shows: finding(check.KindUnrecovered)},
		{file: underLoad + "overload-on-slower-machines", epoch: time.Minute, seeds: 3, shows: finding(check.KindUnrecovered)},
		{file: "testdata/all-mix-on-a-busy-machine", epochs: 3, epoch: 8 * time.Second, seeds: 4, shows: answersUnder(0.97)},
		{file: underLoad + "mixers-on-slow-machines", epoch: time.Minute, seeds: 4, shows: answersUnder(0.97)},
	} {
		for seed := range c.seeds {
			f := c.load(t)
			f.Seed += seed
			t.Run(fmt.Sprintf("%s-%d", f.Name, f.Seed), func(t *testing.T) {
				t.Parallel()
				report := simulateAt(t, f, c.epoch, NoSabotage, 1)
				if err := errors.Join(c.shows(report), report.Verdict(f)); err != nil {
					t.Error(err)
				}
			})
		}
	}
}
