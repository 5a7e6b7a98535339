package protocol

import (
	"cmp"
	"slices"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/scope"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// hearsay is how routers that have no count learn how many they are.
type hearsay struct {
	// heard has the members that this router has heard from, and those that its links have. A tag outlasts restarts and new addresses.
	heard scope.Tags
	// told has the links that have been sent those. They go out again with each slot up to retellUntil, in case they were lost.
	told        []NodeID
	retellUntil meshtime.Slot
}

// gathersTags holds in a new mesh, and from a boot until the first answer if the mesh is small enough for an exact number.
func (n *Node) gathersTags() bool {
	return n.launching() || n.label.disk != nil && !n.label.heard && max(n.memory.Count, n.memory.Usual) < scope.KeptTags
}

// hearOf adds to the routers that have been heard of.
func (n *Node) hearOf(routers scope.Tags) {
	h := &n.launch.hearsay
	all := cmp.Or(h.heard, scope.TagsOf(n.origin().Tag)).With(routers)
	if all == h.heard {
		return
	}
	if was, is := max(h.heard.Routers().Fewest, 1), all.Routers().Fewest; n.launching() {
		n.widenWord(is - was)
	}
	h.heard, h.told, h.retellUntil = all, h.told[:0], n.presence.Slot()+1
}

// tellHeard has a link's beat pass those on, if the link may lack some.
func (n *Node) tellHeard(to wire.Peer, b *wire.Beat) {
	if !n.gathersTags() {
		return
	}
	h := &n.launch.hearsay
	if h.heard == "" {
		n.hearOf("")
	}
	if !slices.Contains(h.told, to.ID) {
		b.Heard, h.told = h.heard, append(h.told, to.ID)
	} else if !b.Again && n.presence.Slot() <= h.retellUntil {
		b.Heard = h.heard
	}
}

// takeHeard takes what tellHeard has sent.
func (n *Node) takeHeard(b *wire.Beat) {
	if n.gathersTags() && b.Heard != "" && b.Heard != n.launch.heard {
		n.hearOf(b.Heard)
	}
}
