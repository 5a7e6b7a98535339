package protocol

// sharedBadges lines may have one badge. A new one could be lost with the next restart, if flash may not be
// written; but among many copies of an image, each joiner would be taken for one of the lost that has moved.
const sharedBadges = 2

// maxPages of contacts cover a full list.
const maxPages = smallMeshContacts/pageContacts + 1

// listing is a node's roster, and its own line in it.
type listing struct {
	roster *roster
	whereabouts
	badge        Badge
	blank        bool    // badge was drawn for want of one on the disk
	pages        uint8   // of contacts that it may still fetch to find the members that it does not know
	obscureUntil Instant // it has lately not been well known
	introduction introduction
	strangers    []name // members that may not know addr, in order
	departures   departures
}

func (n *Node) name() name {
	if n.listing.addr.port == 0 {
		return name(n.id) | 1
	}
	return nameOf(n.listing.addr)
}

func (n *Node) drawBadge() { n.listing.badge = Badge(n.rand.Uint32()) | 1 }

// recoverBadge gives a router that has lost its disk the badge of its line, so that it can move before a pass has listed a new one.
func (n *Node) recoverBadge() {
	if l := &n.listing; l.blank && l.roster != nil {
		if i, listed := l.roster.find(n.name()); listed && l.roster.members[i].badge != 0 {
			l.badge, l.blank = l.roster.members[i].badge, false
		}
	}
}

// claims is what the node must say of itself: nothing, if it is listed as it is.
func (n *Node) claims() []claim {
	l := &n.listing
	if l.roster != nil {
		if i, listed := l.roster.find(n.name()); listed && l.roster.members[i].badge == l.badge && l.roster.members[i].state == attending {
			elders := roster{members: l.roster.members[:i]}
			if elders.weigh(wearing(l.badge)).nodes < sharedBadges {
				return nil
			}
			n.drawBadge() // its disk is a copy of an image that many run
		}
	}
	return []claim{{name: n.name(), badge: l.badge}}
}

// askNewcomers learns the badges of links that the roster does not list yet. Without one, a link that is lost before a pass has counted it cannot be missed.
func (n *Node) askNewcomers() {
	r := n.listing.roster
	if r == nil || !n.small() {
		return
	}
	for i := range n.links {
		if l := &n.links[i]; l.badge == 0 && !r.lists(nameOf(l.addr)) {
			n.knock(l.addr, knockToProbe)
		}
	}
}

// knownNames are those of the node and its contacts, in order.
func (n *Node) knownNames() []name {
	names := make([]name, 0, len(n.contacts)+1)
	for _, k := range n.contacts {
		names = append(names, nameOf(k.addr))
	}
	return union(names, []name{n.name()})
}

// knowsRoster reports whether every attending member is a contact.
func (n *Node) knowsRoster() bool {
	names := n.knownNames()
	return n.listing.roster.weigh(func(m *member) bool { return m.state == attending && !includes(names, m.name) }).nodes == 0
}

// rosterBase is what a leader tells its wave: its roster's digest, or 0 if the mesh is too large for one.
func (n *Node) rosterBase() uint32 {
	if !n.keepsNames() {
		return 0
	}
	return n.listing.roster.sum()
}

// rollCall is the node's own part of the pass's, or nil if there is none.
func (p *pass) rollCall() *rollCall {
	if p.rosterBase == 0 {
		return nil
	}
	l := &p.node.listing
	if l.roster != nil && l.roster.epoch > p.epoch {
		l.roster = l.roster.redated(p.epoch)
	}
	p.outcome.name, p.outcome.guessed = p.node.name(), l.doubted && !l.told
	k := &rollCall{named: 1, names: []name{p.outcome.name}, claims: p.node.claims(), losses: p.node.datedLosses(p.epoch), findable: p.findable(), roomy: p.roomy()}
	k.obscure = p.own != nil && p.entry == entryOut && p.node.obscureIn(p.epoch)
	k.unlisted = l.roster == nil && p.node.tenure == tenureHeld && p.node.standing.partition()
	switch isBase := l.roster.sum() == p.rosterBase; {
	case isBase && p.mixer == nil:
		k.needsBase = l.roster != nil
	default:
		k.roster, k.hasBase, k.differs = l.roster, isBase, !isBase
	}
	for i := range p.peers {
		if q := &p.peers[i]; len(q.doubt) > 0 || q.heard && !q.dead && q.phase == phaseAside {
			k.sighted = union(k.sighted, []name{nameOf(q.addr)})
		}
	}
	return k
}

// adoptRoster takes over a result's roster. What the node knows besides is kept unless its pass has heard it.
func (n *Node) adoptRoster(o *outcome) {
	l, m := &n.listing, o.message
	if m.listed.digest == 0 {
		if o.counted || m.present > smallMesh {
			*l = listing{whereabouts: whereabouts{addr: l.addr, told: l.told}, badge: l.badge}
		}
		return
	}
	if m.listed.digest != l.roster.sum() && m.present <= smallMesh {
		l.pages = maxPages
	}
	next := m.listed.after(l.roster, o.epoch, !m.standing.partition())
	o.roster = next
	before := l.roster
	if heard := o.name != 0 && m.vouched && next != nil; heard {
		l.roster = next
	} else {
		l.roster = l.roster.merge(next)
	}
	if o.guessed && m.present == 1 && before != nil && l.roster != nil {
		l.roster = l.roster.unseenSince(before, o.name) // it may have left that address long ago
	}
	n.reviewStrangers(before)
	n.recoverBadge()
}

func (l *listing) save() []byte {
	if l.roster == nil {
		return nil
	}
	var c codec
	l.code(&c)
	return c.buf
}

// restore ignores what it cannot read, since peers have a roster too.
func (l *listing) restore(saved []byte) {
	c := codec{buf: saved, reading: true}
	var read listing
	if read.code(&c); c.ok() {
		*l = read
	}
}

func (l *listing) code(c *codec) {
	codeFlags(c) // reserved
	codeRoster(c, &l.roster)
	if c.more(len(l.strangers) > 0) {
		codeNames(c, &l.strangers, maxRoster)
	}
}
