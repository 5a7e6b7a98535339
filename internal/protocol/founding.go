package protocol

import "slices"

// founding is what decides whether a node that has never been counted may begin a mesh. Joiners may
// if each has a seed among the others, for then their seeds go round in a circle and lead to no older mesh.
// One that has met a member or lost its seeds may still, if everyone it has ever heard of is among them.
type founding struct {
	port        uint16  // that it listens on; 0 if unknown
	founder     bool    // it had nobody to join, or was told to join itself
	sawMesh     bool    // a peer has said that it has been counted
	bereftUntil Instant // a link has been lost, and others may still take it for a seed that is in touch
}

// seedMemoryPart of an epoch is how long a seed that has answered is taken to be among the joiners.
const seedMemoryPart = 3

func (n *Node) inTouch(s seed) bool {
	return n.linkAt(s.addr) != nil || s.answered && n.now-s.heardAt < n.schedule.part(seedMemoryPart)
}

// mourn notes that a link has failed or left. It may have been the one joiner whose seed is a member.
func (n *Node) mourn() { n.bereftUntil = n.now + n.schedule.part(seedMemoryPart) }

// drift is the node's part of a census's adrift and rootless.
func (n *Node) drift() (adrift, rootless bool) {
	known := n.standing.Share > 0 && (n.tenure != tenureNone || n.greeted || n.size > smallMesh)
	adrift = !known && !n.forgive && (!n.founder || n.sawMesh)
	circular := !n.sawMesh && slices.ContainsFunc(n.seeds, n.inTouch)
	return adrift, adrift && (n.now < n.bereftUntil || !circular && !n.missesNobody())
}

// missesNobody reports whether the node has a link at every address that it knows.
func (n *Node) missesNobody() bool {
	return !slices.ContainsFunc(n.seeds, func(s seed) bool { return n.linkAt(s.addr) == nil }) &&
		!slices.ContainsFunc(n.contacts, func(k contact) bool { return k.addr != n.listing.addr && n.linkAt(k.addr) == nil })
}

// onOwnPacket notes that an address leads back to this node. A seed that merely echoes packets does too,
// and must not make it a founder. Only the port tells them apart, since the node's own address may be a translated one.
func (n *Node) onOwnPacket(from address) {
	isSender := func(s seed) bool { return s.addr == from }
	listed := slices.ContainsFunc(n.seeds, isSender)
	if listed && n.port != 0 && from.port != n.port && from != n.listing.addr {
		return
	}
	n.self, n.founder = from, n.founder || listed
	n.echo(from)
	n.forget(from)
	n.seeds = slices.DeleteFunc(n.seeds, isSender)
}
