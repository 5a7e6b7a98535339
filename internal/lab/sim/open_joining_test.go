package sim

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/check"
)

func TestOpenAJoinerBehindASlowHubIsSaidToBeJoining(t *testing.T) {
	expectBugs(t, []openBug{{number: 609, file: open + "joiner-behind-a-slow-hub", seeds: 70_000, shows: finding(check.KindScope)}}, (*testing.T).Logf)
}
