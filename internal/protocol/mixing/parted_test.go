package mixing_test

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// The outlier's mixer swaps with nobody, so the candidate is wrong, every other balance matches it, and no call carries the term.
// A cut then takes its family and a crowd away, at some moment of the roll call.
func TestThoseWhoMatchAWrongCandidateAreParted(t *testing.T) {
	testenv.Long(t)
	swaps := only(wire.KindOffer, wire.KindAccept)
	for _, hops := range []int{0, 3, 6, 9, 13} {
		t.Run(fmt.Sprint(hops, " hops after the first pledge"), func(t *testing.T) {
			t.Parallel()
			seals := 0
			for seed := range *seedsPerCase {
				h := amongMany(seed, start.drop(ward, anyone, swaps, long), start.drop(anyone, ward, swaps, long),
					at(anyone, wire.KindPledge).plus(time.Duration(hops)*hop).cut(family|deputy|crowd, long))
				h.Crowd = 0.2 * float64(seed%5)
				seals += mustBeRight(t, h).seals
			}
			if seals == 0 {
				t.Error("nobody sealed, so no bound was tested")
			}
		})
	}
}
