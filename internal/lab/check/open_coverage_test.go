package check

import (
	"errors"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// Real processes do not say whom an answer holds, so the judge has only its numbers.
func TestAMissingRouterCannotHideAmongManyBlurredOnes(t *testing.T) {
	convicted := func(blurred int) bool {
		const sure = 50
		f, missing := newFixture(sure+blurred), []int{7}
		for node := sure; node < sure+blurred; node++ {
			f.records[node] = f.records[node%(sure-1)]
			f.SetRecord(node, at(0), f.records[node])
			if f.Stop(node, at(3.01)); node%5 < 2 {
				missing = append(missing, node)
			}
		}
		return f.grade(0, answerOf(3, Whole, f.without(missing...))).firstKind() == KindCoverage
	}
	if !convicted(5) {
		t.Fatal("it hides even among five")
	}
	var failure error
	if !convicted(maxChoices + 50) {
		failure = errors.New("an answer that lacks a sound router passes")
	}
	testenv.KnownBug(t, 77, failure)
}
