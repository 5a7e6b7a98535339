package protocol

import (
	"net/netip"
	"slices"
)

const (
	// joinSteps of a random walk take a joiner far from its seed, so that links
	// are random however the mesh was started.
	joinSteps = 9
	// youngSlots is how long a new node walks faster, while the mesh around it may be forming too.
	youngSlots = 8
	// In a large mesh a node walks in one pass of thriftyWalks.
	thriftyWalks = 3
	// partitionProbes contacts are tried in each slot of a cut, and until a node's first result.
	partitionProbes = 4
	// Whatever a side's size, about meshProbes of its nodes try a contact in each pass,
	// cutProbes look for the far side of a cut, and seedProbes try a seed that has answered before.
	meshProbes = 2000
	cutProbes  = 200
	seedProbes = 8
	// waitingProbes seeds are tried at a time by a joiner that has met no member, so that it finds one that returns within a slot.
	waitingProbes = 8
)

// walk is a random walk over the links. It samples peers evenly, which copied
// contact lists do not: those favour old members.
type walk struct {
	next     []address // links of the last peer visited
	steps    uint8     // left to take now
	due      Instant   // when to give up on the step under way
	seedsDue Instant
	cursor   address // where the next page of contacts starts
}

type seed struct {
	addr     address
	answered bool
	heardAt  Instant
}

func (n *Node) walkOn(m *welcome) {
	if m.purpose != knockToWalk && m.purpose != knockToSwap && len(n.walk.next) > 0 {
		return
	}
	n.walk.due = n.now
	if m.links > 0 {
		n.walk.next = n.walk.next[:0]
	}
	for _, k := range m.contacts[:m.links] {
		n.walk.next = append(n.walk.next, k.addr)
	}
	if len(m.contacts) > welcomeLinks+welcomeKin {
		n.walk.cursor = m.contacts[len(m.contacts)-1].addr
	}
}

func (n *Node) setSeeds(seeds []netip.AddrPort) {
	old := n.seeds
	n.seeds = nil
	for _, a := range seeds {
		s := seed{addr: addressOf(a)}
		if i := slices.IndexFunc(old, func(o seed) bool { return o.addr == s.addr }); i >= 0 {
			s = old[i]
		} else if s.addr != n.self {
			n.knock(s.addr, knockToProbe)
			n.walk.seedsDue = n.now + n.timeout()
			n.search = search{due: n.walk.seedsDue}
		}
		if s.addr != n.self {
			n.seeds = append(n.seeds, s)
		}
	}
}

// stepWalk takes the walk's next step. Every third of a run ends in a swap.
func (n *Node) stepWalk() {
	w := &n.walk
	if n.now-n.born < n.schedule.part(4) && len(n.seeds) > 0 && !slices.ContainsFunc(n.seeds, func(s seed) bool { return s.answered }) {
		// Other joiners may supply all its links, but only a seed ties them to the mesh.
		if n.reached(w.seedsDue) {
			w.seedsDue = n.now + 2*n.timeout()
			n.wake(w.seedsDue)
			n.probeSeeds()
		}
	}
	if w.steps == 0 || len(n.links)+len(w.next) == 0 || !n.reached(w.due) {
		return
	}
	w.steps--
	why := knockToWalk
	if w.steps%3 == 0 && n.shortOfLinks() == 0 {
		why = knockToSwap
	}
	if len(w.next) == 0 {
		n.knock(n.anyPeer(), knockToWalk)
	} else {
		n.knock(n.takeStep(), why)
	}
	w.due = n.now + n.timeout()
	if w.steps > 0 {
		n.wake(w.due)
	}
}

// jump has the walk go on from a random contact. Walks alone seldom cross the few links
// between two former sides, which would fall apart again when those are given up.
func (n *Node) jump() {
	if len(n.contacts) > 0 && n.oneIn(meshProbes) {
		n.walk.next = append(n.walk.next[:0], n.contacts[n.rand.IntN(len(n.contacts))].addr)
	}
}

// takeStep picks where the walk goes next.
func (n *Node) takeStep() address {
	i := n.rand.IntN(len(n.walk.next))
	to := n.walk.next[i]
	n.walk.next = slices.Delete(n.walk.next, i, i+1)
	return to
}

// explore runs once a slot, at a quiet moment: it renews links and looks for other sides.
func (n *Node) explore() {
	if l := &n.listing; l.pages > 0 {
		if l.pages--; l.roster == nil || n.knowsRoster() {
			l.pages = 0
		}
	}
	quiet := n.flood.slot%slotsPerPass == slotsPerPass-2 // farthest from a pass
	switch {
	case n.now-n.born < youngSlots*n.schedule.part(8) && n.flood.slot%slotsPerPass >= 2:
		n.walk.steps = max(n.walk.steps, 3)
		n.jump()
	case quiet && (!n.thrifty() || n.rand.IntN(thriftyWalks) == 0):
		n.walk.steps = max(n.walk.steps, 2)
		n.jump()
	case n.small() && (n.lacksContacts() || n.addressIsStale()):
		n.knock(n.anyPeer(), knockToWalk)
	}
	n.greet()
	n.askNewcomers()
	n.askStrangers()
	n.canvass()
	n.checkWhereabouts()
	n.probeLost()
	n.probeSeeds()
	probes := 0
	switch {
	case n.search.exhausted && n.shortOfLinks() > 0:
		probes = searchBatch
		if n.thrifty() {
			probes = partitionProbes
		}
	case n.size == 0, n.standing.partition() && n.oneIn(cutProbes): // joiners that have only each other get no result to label them
		probes = partitionProbes
	case quiet && n.oneIn(meshProbes):
		probes = 1
	}
	n.probeContacts(min(probes, len(n.contacts)))
}

// anyPeer is a random link, or failing that the zero address, to which nothing is sent.
func (n *Node) anyPeer() address {
	if len(n.links) == 0 {
		return address{}
	}
	return n.links[n.rand.IntN(len(n.links))].addr
}

// oneIn is true for about count nodes of the mesh.
func (n *Node) oneIn(count uint32) bool { return n.rand.Uint32N(max(n.size, 1)) < count }

func (n *Node) probeSeeds() {
	if len(n.seeds) == 0 {
		return
	}
	count := 1
	if !n.sawMesh && !n.veteran && n.tenure == tenureNone {
		count = min(len(n.seeds), waitingProbes)
	}
	first := n.rand.IntN(len(n.seeds))
	for i := range count {
		if s := n.seeds[(first+i)%len(n.seeds)]; !s.answered || n.linkAt(s.addr) == nil && n.oneIn(seedProbes) {
			n.knock(s.addr, knockToProbe)
		}
	}
}
