package mixing

import (
	"math"

	"tidepool.example/tidepool/internal/tally"
)

// A mixer that fails early takes parts of records with it. The others then agree on counts that are not whole, so no candidate fits them,
// and the mixing never grows calm. Only an heir mends that, in the roll call, to which each further round adds two calls a mixer.

const (
	// The mixing stands still when calmExchanges partners in a row are as far from the candidate as the mixer itself, to within stillGap.
	stillGap = calmGap / 3
	// A roll call among fewer than costlyPartners costs little however long the mixing was.
	costlyPartners = 2 * manyPartners
)

// compareWithOwn goes on from compare. gap is that of the partner's half, whose token is theirs.
func (m *Mixer) compareWithOwn(candidate *tally.Candidate, token float64, gap tally.Gap, theirs float64) {
	if m.Turn.Partners < costlyPartners {
		return
	}
	m.still++
	for class, own := range candidate.Residual(m.balance.Vector, token) {
		if !(math.Abs(own/token-gap[class]/theirs) <= stillGap) {
			m.still = 0
		}
	}
}

// standsStill reports whether further rounds would not make the mixing calm.
func (m *Mixer) standsStill(lateness int) bool {
	return m.calm == 0 && m.still >= calmExchanges+2*lateness
}
