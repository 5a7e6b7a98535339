package tally

import (
	"cmp"
	"fmt"
	"math"

	"tidepool.example/tidepool/internal/mesh"
)

// groupInWords names the routers that a rank is among, to follow "routers in".
func groupInWords(group string, partial bool) string {
	switch {
	case !partial:
		return cmp.Or(group, "the mesh")
	case group == "":
		return "reach"
	}
	return "reach in " + group
}

// rankInWords speaks from the end that the value is nearer: the fastest line is "faster than", not "slower than 0–5%".
func rankInWords(r Rank, f *mesh.Field, group string, oneBin bool) (verdict, text string) {
	if oneBin { // "0–100%" would say nothing
		return "not told apart from the others in " + group, "in the same range as all routers in " + group
	}
	word, opposite := f.Comparatives()
	beaten := r.Higher
	if beaten.Low+beaten.High < 1 {
		word, beaten = opposite, Span{Low: 1 - beaten.High, High: 1 - beaten.Low}
	}
	// Round outward, but not for the last bit of a fraction such as 7/10.
	const lastBit = 1e-12
	low, high := int(math.Floor(beaten.Low*100+lastBit)), int(math.Ceil(beaten.High*100-lastBit))
	switch {
	case low >= 90:
		verdict = fmt.Sprintf("%s than almost all in %s", word, group)
	case low > 50 && low+high >= 2*60:
		verdict = fmt.Sprintf("%s than most in %s", word, group)
	case low == 50 && high == 100:
		verdict = fmt.Sprintf("%s than at least half in %s", word, group)
	case high > 80: // the bin reaches so far to one side that the value may be an extreme
		verdict = "in the same range as many in " + group
	default:
		verdict = "typical of routers in " + group
	}
	share := fmt.Sprintf("%d–%d%%", low, high)
	if low == high {
		share = fmt.Sprintf("%d%%", low)
	}
	return verdict, fmt.Sprintf("%s than %s of routers in %s", word, share, group)
}
