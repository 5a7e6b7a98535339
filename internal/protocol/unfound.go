package protocol

// fewUnfound is the size up to which a side that lacks someone needs a member that all can find.
// The members of a larger one all move only over a long time, and should not refuse for ever.
const fewUnfound = 8

// findable reports whether all who are cut off with this node know where to look for it. A side
// of routers that have all moved, or joined during a cut, may be one of several that cannot find each other.
func (n *Node) findable() bool {
	l := &n.listing
	stayed := len(n.links) > 0 || l.addr.port == 0 || l.echoAt != 0 && n.now-l.echoAt < n.schedule.part(4)
	return stayed && !l.moved && !l.outsider
}

// unfound reports whether a side must refuse, since some whom its roster lacks may be on it and unable to find it.
func (k *census) unfound(r *roster) bool {
	return !k.call.findable && k.present <= fewUnfound && r.weigh(isLost).nodes > 0
}
