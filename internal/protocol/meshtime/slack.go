package meshtime

import (
	"slices"
	"time"
)

// slack is how far the node's time may be from the mesh's in one direction.
type slack struct {
	most time.Duration
	// at is when votes last bounded that, or 0.
	at time.Duration
}

// bound goes by the tightest of the votes that agree with the node's own time. A spell of slow ones does not undo what prompt ones have shown.
func (k *slack) bound(samples []Sample, v View, allowedBy func(Sample) Time) {
	bounds, margin := make([]time.Duration, 0, voters), v.margin()
	for _, s := range samples {
		if d := time.Duration(allowedBy(s)); d >= -margin && d <= 2*s.Error+margin {
			bounds = append(bounds, max(d, 0))
		}
	}
	if len(bounds) == 0 {
		*k = slack{}
		return
	}
	if k.at != 0 {
		bounds = append(bounds, k.most+(v.Now-k.at)/slowestClock)
	}
	*k = slack{slices.Min(bounds), v.Now}
}
