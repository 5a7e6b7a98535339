package env

import (
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/protocol/meshtime"
)

func TestQuestionsThatKeepCostingAnAnswerRestEverLonger(t *testing.T) {
	var r ridersRest
	var got strings.Builder
	answered := meshtime.EpochID(999)
	for id := answered + 1; id < 1090; id++ {
		switch r.BeginRidden(id, answered); {
		case r.RidersRest(id):
			answered = id
			got.WriteByte('-')
		case id < 1035 || id == 1085:
			r.NoteRidersQueued(id)
			got.WriteByte('x')
		default:
			answered = id
			got.WriteByte('o')
		}
	}
	long := "x" + strings.Repeat("-", longestRest)
	if want := "x-x---x-------" + long + long + strings.Repeat("o", 39) + "x-ooo"; got.String() != want {
		t.Errorf("got\n%s, want\n%s", &got, want)
	}
}
