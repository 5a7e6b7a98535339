package mixing

import "testing"

func TestAFewHundredMixersOfALargeMeshGetEveryAttempt(t *testing.T) {
	if large, small := mostAttempts(8, 30_000), mostAttempts(8, 250); large != maxAttempts || small != usualAttempts {
		t.Errorf("%d attempts among 30,000 routers, and %d among 250", large, small)
	}
}
