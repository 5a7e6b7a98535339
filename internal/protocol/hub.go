package protocol

// Where few routers can be dialled, the one that can is linked to nearly all. It is the only mixer that they all reach.

// knownSize is the side's count, or what stands in for it in a small mesh that has none. It is 0 if neither includes this router.
func (n *Node) knownSize() int {
	if n.included {
		return n.size()
	}
	return n.sampler.Uncounted()
}

// central reports whether the router is linked to all of its side. If the others are behind NAT, no check can show that it is not.
func (n *Node) central() bool { return n.knownSize() > 2 && n.knownSize() <= n.presence.Count()+1 }

// confined reports whether many running routers do not answer this one. If it is linked to three quarters of its side,
// the silent addresses are only other ports of its links, which their gateways opened for other peers.
func (n *Node) confined() bool {
	return n.sampler.Confined() && (n.knownSize() == 0 || 4*n.presence.Count() < 3*(n.knownSize()-1))
}
