package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

// openBug is a scenario that shows a bug of journal/bugs.
type openBug struct {
	number int
	// file is a path without ".json".
	file string
	// seeds is the most that are played. At the measured rate, all of them miss the bug less than once in 1,000 redraws.
	seeds uint64
	shows symptom
	// These replace the default epoch, and the file's size and turn.
	epoch               time.Duration
	nodes, epochs, turn int
}

// symptom describes what a run shows of a bug, or is nil.
type symptom func(Report) error

const open = "testdata/open/"

var wrongAnswers = []openBug{
	{number: 300, file: open + "set-while-the-time-was-ahead", seeds: 3, shows: finding(check.KindCoverage)},
	{number: 420, file: open + "clocks-stand-still-without-power", seeds: 3, shows: finding(check.KindCoverage)},
}

var missingAnswers = []openBug{
	{number: 41, file: scenarios + "/real-day", nodes: 900, epochs: 12, epoch: 40 * time.Second, seeds: 60, shows: answersUnder(0.99)},
	{number: 46, file: open + "queued-lines", epoch: 48 * time.Second, seeds: 8, shows: answersUnder(0.97)},
	{number: 54, file: open + "checker-paused-go-between", seeds: 4000, shows: finding(check.KindUnrecovered)},
	{number: 50, file: open + "wave-restarts-behind-a-cut", epoch: 26 * time.Second, seeds: 8, shows: answersUnder(0.5)},
	{number: 880, file: open + "one-machine-too-slow", epoch: rigEpoch, seeds: 80, shows: answersUnder(0.97)},
	{number: 1240, file: open + "full-machines", epoch: rigEpoch, seeds: 8, shows: answersUnder(0.99)},
	{number: 1240, file: open + "sick-machines", epoch: rigEpoch, seeds: 8, shows: answersUnder(0.99)},
	{number: 2521, file: underLoad + "squeezed-hand-in", epoch: rigEpoch, seeds: 12, shows: losesTwoRunning},
	{number: 881, file: open + "ten-slow-and-poor", epoch: rigEpoch, seeds: 24, shows: answersUnder(0.99)},
	{number: 59, file: open + "crowd-joins-at-once", seeds: 8, shows: answersUnder(0.5)},
	{number: 60, file: scenarios + "/real-day", nodes: 3000, epochs: 2, epoch: 40 * time.Second, seeds: 3, shows: missesTargets(30, 200)},
	{number: 822, file: open + "few-homes", seeds: 10, shows: answersUnder(0.97)},
	{number: 3000, file: open + "many-homes", seeds: 8, shows: answersUnder(0.97)},
	{number: 681, file: open + "majority-on-uneven-lines", epoch: 16 * time.Second, seeds: 60, shows: aSideRefusesFrom(2.5)},
}

// The limits that tests had before they were loosened. The loose ones still apply in TestScenario and TestRace.
var strictLimits = []openBug{
	{number: 71, file: scenarios + "/cut-one-way", seeds: 12, shows: refusesOver(4)},
	{number: 71, file: scenarios + "/cut-region", seeds: 12, shows: refusesOver(4)},
	{number: 71, file: scenarios + "/cut-sliver", seeds: 12, shows: refusesOver(4)},
	{number: 71, file: scenarios + "/cut-three-ways", seeds: 12, shows: refusesOver(4)},
	{number: 71, file: scenarios + "/cut-start", seeds: 12, shows: answersUnder(0.9)},
	{number: 71, file: "testdata/races/halved-after-a-small-cut", seeds: raceSeeds, shows: answersUnder(0.95)},
	{number: 71, file: "testdata/races/wiped-behind-nat", seeds: raceSeeds, shows: answersUnder(0.88)},
	{number: 71, file: "testdata/cut-one-mute", seeds: 12, shows: answersWithLonersUnder(43.0 / 45)},
	{number: 75, file: open + "only-peer-has-blackouts", seeds: 2000, shows: stranded},
	{number: 79, file: "testdata/races/deaf-mixer-returns", seeds: raceSeeds, shows: answersUnder(0.94)},
	{number: 79, file: "testdata/races/minority-meets-a-remnant", seeds: raceSeeds, shows: answersUnder(0.85)},
	{number: 79, file: "testdata/overload-at-launch", seeds: 4, shows: answersUnder(leastAnswered)},
}

// TestOpenWrongAnswer expects each scenario to give its wrong answer.
func TestOpenWrongAnswer(t *testing.T) { expectBugs(t, wrongAnswers, (*testing.T).Logf) }

// TestOpenMissingAnswer expects too few answers, but none that is wrong.
func TestOpenMissingAnswer(t *testing.T) { expectBugs(t, missingAnswers, (*testing.T).Errorf) }

// TestOpenStrictLimit expects the same.
func TestOpenStrictLimit(t *testing.T) { expectBugs(t, strictLimits, (*testing.T).Errorf) }

// expectBugs plays each scenario up to the first seed that shows its bug, and gives wrong answers to onWrong.
func expectBugs(t *testing.T, bugs []openBug, onWrong func(t *testing.T, format string, args ...any)) {
	t.Parallel()
	for _, bug := range bugs {
		f, epoch := bug.load(t), cmp.Or(bug.epoch, time.Minute)
		t.Run(fmt.Sprintf("%d-%s", bug.number, f.Name), func(t *testing.T) {
			t.Parallel()
			var failure error
			for report := range reportsOf(t, f, epoch, bug.seeds) {
				if gravest, _ := report.Gravest(); report.Wrong > 0 {
					onWrong(t, "seed %d has a wrong answer: %v", report.Seed, gravest)
				}
				if err := bug.shows(report); err != nil {
					failure = fmt.Errorf("seed %d: %w", report.Seed, err)
					break
				}
			}
			testenv.KnownBug(t, bug.number, failure)
		})
	}
}

func (bug openBug) load(t *testing.T) scenario.File {
	t.Helper()
	f, err := scenario.Load(bug.file + ".json")
	if err != nil {
		t.Fatal(err)
	}
	f.Nodes, f.Epochs, f.Turn = cmp.Or(bug.nodes, f.Nodes), cmp.Or(bug.epochs, f.Epochs), cmp.Or(bug.turn, f.Turn)
	return f
}

func errorIf(shows bool, format string, args ...any) error {
	if !shows {
		return nil
	}
	return fmt.Errorf(format, args...)
}

func finding(kind check.Kind) symptom {
	return func(r Report) error {
		return errorIf(slices.ContainsFunc(r.Findings, func(f check.Finding) bool { return f.Kind == kind }), "the checker finds %q", kind)
	}
}

func answersUnder(share float64) symptom {
	return func(r Report) error {
		return errorIf(r.AnsweredShare < share, "the answered share is %.4f, below %v", r.AnsweredShare, share)
	}
}

func answersWithLonersUnder(share float64) symptom {
	return func(r Report) error {
		return errorIf(r.CutOffShare < share, "with the routers cut off alone, the answered share is %.4f, below %.4f", r.CutOffShare, share)
	}
}

func refusesOver(ids int) symptom {
	return func(r Report) error {
		return errorIf(len(r.RefusedEpochs) > ids, "%d ids were refused, more than %d", len(r.RefusedEpochs), ids)
	}
}

func aSideRefusesFrom(end float64) symptom {
	refused := func(e check.EpochGrade) bool {
		return e.End >= end && slices.ContainsFunc(e.Sides, check.SideGrade.Refused)
	}
	return func(r Report) error {
		return errorIf(slices.ContainsFunc(r.Epochs, refused), "a side refused an epoch that ends at %v or later", end)
	}
}

func missesTargets(seconds, bytesPerSecond float64) symptom {
	return func(r Report) error {
		age, bytes := r.AgeP99Seconds, r.SentBytesPerSecondMean
		return errorIf(age > seconds || bytes > bytesPerSecond, "the age's p99 is %.1f s at %.0f B/s", age, bytes)
	}
}

func stranded(r Report) error {
	return errorIf(r.Stranded > 0, "%d routers on sound lines had no new answer for an epoch", r.Stranded)
}

// TestStrictLimit holds scenarios to their former limits, or to their own under more seeds.
func TestStrictLimit(t *testing.T) {
	t.Parallel()
	for _, c := range []openBug{
		{file: "testdata/minority-dwindles-before-its-answer", seeds: 20, shows: aSideRefusesFrom(3)},
		{file: "testdata/minority-boots-before-an-epoch", seeds: 20, shows: aSideRefusesFrom(4)},
		{file: scenarios + "/cut-even", seeds: 2, shows: refusesOver(4)},
		{file: scenarios + "/clock-fast-few-left", seeds: 20, shows: answersUnder(0.8)},
		{file: "testdata/races/one-way-after-flapping", seeds: 8, shows: answersUnder(0.42)},
	} {
		f := c.load(t)
		for end := f.Seed + c.seeds; f.Seed < end; f.Seed++ {
			report := simulate(t, f, NoSabotage, 1)
			if err := errors.Join(c.shows(report), report.Verdict(f)); err != nil {
				t.Errorf("%s, seed %d: %v", f.Name, f.Seed, err)
			}
		}
	}
}

// About one launch in 30 loses one of its three ids, so the floor applies to the median.
func TestALaunchWithNearlyAllBehindNAT(t *testing.T) {
	t.Parallel()
	f := openBug{file: "testdata/nat-95"}.load(t)
	shares := make([]float64, 5)
	for i := range shares {
		report := simulateAt(t, f, 48*time.Second, NoSabotage, 1)
		if gravest, found := report.Gravest(); found {
			t.Errorf("seed %d: %v", f.Seed, gravest)
		}
		shares[i] = report.AnsweredShare
		f.Seed++
	}
	if slices.Sort(shares); shares[len(shares)/2] < f.MinAnswered {
		t.Errorf("the answered shares are %.3f", shares)
	}
}
