package sampling

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/coverage"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// repliers are the last routers to have answered a probe. Any other contact may be behind NAT or long gone, so that its silence says nothing.
type repliers struct {
	// latest has the latest first.
	latest []wire.Address
	turn   int
}

func (r *repliers) note(from wire.Address) {
	others := slices.DeleteFunc(r.latest, func(a wire.Address) bool { return a == from })
	r.latest = slices.Insert(others[:min(len(others), coverage.AimedAsks-1)], 0, from)
}

// Replier is the next in turn of those that have lately answered a probe, or none.
func (s *Sampler) Replier() wire.Address {
	r := &s.repliers
	if len(r.latest) == 0 {
		return wire.Address{}
	}
	r.turn = (r.turn + 1) % len(r.latest)
	return r.latest[r.turn]
}
