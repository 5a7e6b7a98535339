package protocol

import (
	"slices"
)

// maxFormerNames is how many renamings a node can be ahead of the roster.
const maxFormerNames = 3

// listing is a node's roster, and its own line in it.
type listing struct {
	roster *roster
	addr   address // at which peers see it; zero until one of them or the disk has said
	former []name  // that it may still be listed under
	told   bool    // by a peer
	moved  bool    // since the whole mesh was last there to learn of it
	echoAt Instant // when a packet sent to addr last came back
}

func (n *Node) name() name {
	if n.listing.addr.port == 0 {
		return name(n.id) | 1
	}
	return nameOf(n.listing.addr)
}

// rename takes the address at which a peer sees the node. Of an IPv4 and an IPv6 one, the first stays.
func (n *Node) rename(to address) {
	l, was := &n.listing, n.name()
	if l.told && (to == l.addr || to.is4() != l.addr.is4()) {
		return
	}
	listed := false
	if l.roster != nil {
		_, listed = l.roster.find(nameOf(to))
	}
	switch {
	case to == l.addr:
	case listed && !l.told:
		l.former = nil // the disk is a copy of another member's
	case l.roster != nil || n.lastPass.Epoch != 0:
		l.former = appendBounded(slices.DeleteFunc(l.former, func(f name) bool { return f == was }), was, maxFormerNames)
		l.moved = l.addr.port != 0
		n.greeted = n.greeted && !l.moved
	}
	l.addr, l.told = to, true
}

// findable reports whether members that are cut off with this node know where to look for it.
// Two that have both moved would each take itself for all of their side.
func (n *Node) findable() bool {
	l := &n.listing
	return l.addr.port == 0 || !l.moved && l.echoAt != 0 && n.now-l.echoAt < n.schedule.part(2)
}

// rosterBase is what a leader tells its wave: its roster's digest, or 0 if the mesh is too large for one.
func (n *Node) rosterBase() uint32 {
	if n.size > smallMesh {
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
	p.outcome.name = p.node.name()
	k := &rollCall{named: 1, names: []name{p.outcome.name}, former: union(l.former, nil), losses: p.node.datedLosses(p.epoch)}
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

// datedLosses says when the node lost its links, where the roster cannot tell:
// if several passes have failed, or the link had joined since the last that did not.
func (n *Node) datedLosses(e EpochID) (losses []datedLoss) {
	r := n.listing.roster
	if r == nil {
		return nil
	}
	for _, l := range n.lost {
		_, listed := r.find(nameOf(l.addr))
		since := n.schedule.passAt(n.schedule.slotStart(l.slot)) + 1
		if l.id != 0 && since >= r.epoch && l.addr.is4() == n.listing.addr.is4() && (e-r.epoch > lossPasses || !listed && since > r.epoch) {
			losses = append(losses, datedLoss{nameOf(l.addr), since})
		}
	}
	return latest(losses, nil)
}

// listed is the roster in a result.
type listed struct {
	digest uint32 // 0 if the side has none
	// roster is left out when it is the one that every node of the pass holds already.
	roster *roster
}

func (m *listed) code(c *codec) {
	code32(c, &m.digest)
	full := m.roster != nil
	if codeFlags(c, &full); full {
		codeRoster(c, &m.roster)
	}
}

// adoptRoster takes over a result's roster. What the node knows besides is kept unless its pass has heard it.
func (n *Node) adoptRoster(o *outcome) {
	l, m := &n.listing, o.message
	next := m.listed.roster
	switch {
	case m.listed.digest == 0:
		l.roster = nil
		return
	case next == nil && l.roster.sum() == m.listed.digest:
		next = l.roster.carriedTo(o.epoch, !m.standing.partition())
	}
	o.roster = next
	if heard := o.name != 0 && m.vouched && next != nil; !heard {
		l.roster = l.roster.merge(next)
		return
	}
	l.roster = next
	if o.name == n.name() {
		l.former, l.moved = nil, l.moved && m.standing.partition()
	}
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
	l.addr.code(c)
	codeList(c, &l.former, maxFormerNames, func(who *name) { code32(c, who) })
	codeRoster(c, &l.roster)
}
