package sim

import (
	"path/filepath"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/testenv"
)

func TestOpenCalmIDsAreAnswered(t *testing.T) {
	expectBugs(t, []openBug{
		{number: 55, file: open + "slow-after-a-lossy-spell", seeds: 400, shows: finding(check.KindUnrecovered)},
		{number: 73, file: open + "sixty-round-trips-an-epoch", seeds: 10, shows: answersUnder(0.97)},
	}, (*testing.T).Errorf)
}

func TestOpenEveryCaseHasAFloorOfItsOwn(t *testing.T) {
	paths, err := filepath.Glob("testdata/cases/*.json")
	if err != nil {
		t.Fatal(err)
	}
	lax := 0
	for _, path := range paths {
		if (openBug{file: strings.TrimSuffix(path, ".json")}).load(t).MinAnswered <= leastAnswered {
			lax++
		}
	}
	testenv.KnownBug(t, 76, errorIf(lax > 0, "%d of %d cases would pass with an answered share of %v", lax, len(paths), leastAnswered))
}
