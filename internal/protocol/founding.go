package protocol

import "slices"

// founding is what decides whether a node that has never been counted may begin a mesh.
type founding struct {
	founder bool // it had nobody to join, or was told to join itself
	sawMesh bool // a peer has said that it has been counted
}

// drift is the node's part of a census's adrift and rootless.
func (n *Node) drift() (adrift, rootless bool) {
	known := n.standing.Share > 0 && (n.tenure != tenureNone || n.greeted || n.size > smallMesh)
	adrift = !known && !n.forgive && (!n.founder || n.sawMesh)
	return adrift, adrift && (n.sawMesh || !slices.ContainsFunc(n.seeds, n.inTouch))
}
