package check

import (
	"errors"
	"math"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// Real processes do not say whom an answer holds, so the judge has only its numbers.
// The missing router's uplink is 21.9, and the blurred ones are whole numbers, so none of their sets gives the mean.
func TestAMissingRouterCannotHideAmongManyBlurredOnes(t *testing.T) {
	convicted := func(blurred int) bool {
		const sure = 50
		f, missing := newFixture(sure+blurred), []int{7}
		for node := sure; node < sure+blurred; node++ {
			f.records[node] = f.records[node%(sure-1)]
			f.records[node].UplinkMbps = math.Round(f.records[node].UplinkMbps)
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
