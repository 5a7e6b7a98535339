package protocol

// Stakes are exact only while nearly every node holds the same one, which growth in troubled times undoes. So a mesh
// that grows past smallMesh keeps its roster until it is whole and at rest, and only then leaves the label to the stakes.

const (
	// maxCalled names fit in a roll call: room for a full small mesh to triple.
	maxCalled = 2000
	// roomyBalance is the most bytes of a balance that leave room in a message for the longest roll call.
	roomyBalance = 8 << 10
)

// keepsNames reports whether the node's side has a roster, or is small enough to begin one.
func (n *Node) keepsNames() bool { return n.size <= smallMesh || n.listing.roster != nil }

// roomy reports whether the node would keep a roster that the mesh has outgrown. A member of a
// large mesh that holds none would not, so an old disk cannot bring back one that was given up.
func (p *pass) roomy() bool {
	n := p.node
	without := n.listing.roster == nil && n.tenure != tenureNone && n.standing.Stake > 0 && n.standing.Stake*smallMesh < n.standing.Share*(1-tolerance)
	return !without && p.layout.EstimateBytes(maxCalled) <= roomyBalance
}

// capacity is how many names the call can hold.
func (k *rollCall) capacity() int {
	if k.roomy {
		return maxCalled
	}
	return smallMesh
}

// long reports whether a call is more than a router that is never roomy can read. It then travels where such a router sees no call.
func (k *rollCall) long() bool {
	return k != nil && (max(len(k.names), len(k.sighted), len(k.claims), len(k.losses)) > smallMesh ||
		k.roster != nil && len(k.roster.members) > shortRoster)
}

// room is how many lines the roster may have.
func (r *roster) room() int {
	listed := len(r.members) - int(r.weigh(isGone).nodes)
	return min(max(listed+smallMesh, shortRoster), maxRoster)
}

// atRest reports whether the stakes can take over: the mesh is whole, and all but churn hold the stakes of the last pass.
func (k *census) atRest(f *finding, e EpochID) bool {
	return !f.standing.partition() && !f.healing && k.before.epoch == e-1 &&
		!k.shifted(k.nodes(1-k.whole)+f.left) && !k.shifted(float64(k.newcomers)) && !k.shifted(float64(k.present)-k.nodes(1))
}
