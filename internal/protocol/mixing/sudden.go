package mixing

import (
	"math"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/sampling"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A site that mixes with the rest through its gateway shows no second circle, and its passes seldom answer. If the gateway then fails just after an end, the rest see the site's crash.
// So once the routers have stopped looking for a gateway (protocol/gateways.go), a pass must lack no more than the one before.

// The estimates of mixers that have converged differ by less than settledGap.
const settledGap = 0.05

// searched reports whether the routers look for a gateway in a pass, if no answer comes before it.
func (m *Mixer) searched(e meshtime.EpochID) bool {
	last := m.council.Memory
	return e-meshtime.EpochID(last.Epoch) <= sampling.GatewayPasses(int(last.Count))
}

// countToTell is the estimate for a canvass. A large mesh gets one only if the next pass will have no search.
func (m *Mixer) countToTell(token float64) uint16 {
	if m.council.Memory.Count > sampling.MostContacts && m.searched(m.epoch+1) {
		return 0
	}
	return uint16(min((m.balance.Weight()+m.balance.Joining())/token+0.5, math.MaxUint16))
}

// lacksSite reports whether more routers are missing than a gateway carries the records of.
func (m *Mixer) lacksSite(present float64) bool {
	missing := m.expected() - math.Round(present)
	return missing > wire.MaxExecutors+1 && missing >= usualGap*m.expected()
}

// sudden reports whether a site's worth of routers is missing, and the pass before had some of them.
func (m *Mixer) sudden(present float64) bool {
	return !m.searched(m.epoch) && m.lacksSite(present) && present < (1-settledGap)*float64(m.presence.Canvassed.In(m.epoch-1))
}
