package sim

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/check"
)

func TestOpenNoPromptFewAnswerForThemselvesAmidSlowLines(t *testing.T) {
	expectBugs(t, []openBug{
		{number: 3022, file: open + "most-lines-are-slow", seeds: 3, shows: finding(check.KindCoverage)},
		{number: 3022, file: open + "just-over-half-are-slow", seeds: 30, shows: finding(check.KindCoverage)},
	}, (*testing.T).Logf)
}
