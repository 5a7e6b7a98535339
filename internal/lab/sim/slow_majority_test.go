package sim

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
)

func TestNoPromptFewAnswerForThemselvesAmidSlowLines(t *testing.T) {
	t.Parallel()
	for report := range reportsOf(t, openBug{file: "testdata/most-lines-are-slow"}.load(t), time.Minute, 3) {
		if gravest, _ := report.Gravest(); report.Unsound() || report.AnsweredShare == 0 {
			t.Errorf("seed %d answers %.3f: %v", report.Seed, report.AnsweredShare, gravest)
		}
	}
}

func TestOpenNobodyIsLeftOutWhereJustOverHalfAreSlow(t *testing.T) {
	expectBugs(t, []openBug{
		{number: 3022, file: open + "just-over-half-are-slow", seeds: 60, shows: finding(check.KindCoverage)},
	}, (*testing.T).Logf)
}
