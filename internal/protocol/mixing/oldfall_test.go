package mixing

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/scope"
)

func TestAFallIsOldOnlyAfterTwoAnswersOfTheSameCount(t *testing.T) {
	for _, c := range []struct {
		name  string
		last  scope.Memory
		count float64
		want  bool
	}{
		{"two blackouts", scope.Memory{Before: 40, Count: 39}, 38, true},
		{"one answer since the fall", scope.Memory{Before: 60, Count: 40}, 40, false},
		{"one answer in all", scope.Memory{Count: 40}, 40, false},
		{"another fall", scope.Memory{Before: 40, Count: 40}, 37, false},
		{"joiners make up for another", scope.Memory{Before: 40, Count: 40, Joining: 8}, 40, false},
		{"a heal may", scope.Memory{Before: 40, Count: 40}, 45, false},
		{"a few routers", scope.Memory{Before: 7, Count: 7}, 7, false},
	} {
		if got := settledAt(c.last, c.count); got != c.want {
			t.Errorf("%s: got %v", c.name, got)
		}
	}
}
