package mixing

import "math"

const (
	// A side is taken for a minority if that is within deviations of the share of its contacts that answer, unless mostShare do.
	deviations, mostShare = 3, 0.6
	// Fewer contacts than leastSample are no sample, but all routers that can be dialed.
	leastSample = 24
	// Under manyRouters may be all that there are, so their number is not scaled up.
	manyRouters = 120
	// A minority takes itself for at most guessedShare of the mesh.
	guessedShare = 0.55
)

// Reach is how many of a router's contacts answered a survey. Routers is the fewest that all of its contacts can be.
type Reach struct{ Answered, Asked, Routers int }

// known counts the routers that this one has heard of, and itself.
func (r Reach) known() int { return min(r.Asked, r.Routers) + 1 }

// Poor reports whether so few answered that the router may be on a minority.
func (r Reach) Poor() bool { return r.Asked >= leastSample && r.share() < mostShare }

func (r Reach) share() float64 { return float64(r.Answered+1) / float64(r.Asked+1) }

// heard is the size of the mesh, as a side that has never been counted can tell it from the routers present. It is 0 unless the side seems to be a minority.
func (r Reach) heard(present float64) float64 {
	share, sample, known := r.share(), float64(r.Asked+1), float64(r.known())
	// There is no error if the contacts that answered are the whole side.
	margin := deviations * math.Sqrt(share*(1-share)/sample*max(1-share*known/max(present, 1), 0))
	switch {
	case r.Poor() && share-margin < 0.5 && r.Routers < manyRouters:
		return known
	case r.Poor() && share-margin < 0.5:
		return max(known, present/min(share+margin, guessedShare))
	case r.Answered < r.Asked && 2*present < known:
		return known
	}
	return 0
}
