package mixing

import "math"

// A mesh that has just been overloaded is near its limit. A queue then leaves many calls unanswered, and asking them all
// again in every hop brings the overload back. A call that is not sent is as one that is lost: the bound reports its lines.

// thriftyCalls are repeated in a hop, the largest terms first.
const thriftyCalls = 3

// thrifty reports whether the mixer's side is large, and has lately shared an overload.
func (m *Mixer) thrifty() bool {
	return m.council.Memory.Count > fewToCanvass && m.presence.Convalescent()
}

// callsPerHop is how many partners the mixer asks again in a hop, for itself or for one ward.
func (m *Mixer) callsPerHop() int {
	if m.thrifty() {
		return thriftyCalls
	}
	return math.MaxInt
}
