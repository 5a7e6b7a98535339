package sim

import (
	"encoding/json"
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// uncoveredAmongThree counts the replies that do not cover their router, where one of three is cut off for a while after some other events.
func uncoveredAmongThree(t *testing.T, before string) int {
	t.Helper()
	f := calmMeshWith(t, 3, `{}`)
	if err := json.Unmarshal([]byte(`[`+before+`{"at": 2.02, "do": "partition", "nodes": "1", "for": 0.3}]`), &f.Events); err != nil {
		t.Fatal(err)
	}
	uncovered := 0
	for end := f.Seed + 8; f.Seed < end; f.Seed++ {
		uncovered += simulate(t, f, NoSabotage, 1).Uncovered
	}
	return uncovered
}

func TestOpenARouterThatIsBackInASmallMeshServesTheIDsThatItMissed(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, 1220, errorIf(uncoveredAmongThree(t, "") == 0, "it served none in eight runs"))
}

// aFourthJoins at a time, and is cut off from 1.8 on, before any count can show it.
func aFourthJoins(at float64) string {
	return fmt.Sprintf(`{"at": %v, "do": "join", "nodes": "random:1"}, {"at": 1.8, "do": "partition", "nodes": "3", "for": 2},`, at)
}

func TestARouterThatIsBackTakesNoHalfForTheMesh(t *testing.T) {
	t.Parallel()
	for _, at := range []float64{1.55, 1.8} { // known as a contact, and not at all
		if n := uncoveredAmongThree(t, aFourthJoins(at)); n != 0 {
			t.Errorf("with a join at %v, two of four were taken for the mesh in %d replies", at, n)
		}
	}
}
