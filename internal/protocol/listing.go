package protocol

import (
	"cmp"
	"slices"
)

// maxFormerNames is how many renamings a node can be ahead of the roster.
const maxFormerNames = 3

// listing is a node's roster, and its own line in it.
type listing struct {
	roster *roster
	name   name   // 0 until a peer or the disk has told it
	former []name // that it may still be listed under
	told   bool   // by a peer
}

// rename takes the name under which a peer sees the node.
func (l *listing) rename(to name) {
	if !l.told && l.roster != nil {
		if _, listed := l.roster.find(to); listed {
			l.name = to // the disk may be a copy of another member's
		}
	}
	l.told = true
	if l.name != to && l.name != 0 && !slices.Contains(l.former, l.name) {
		l.former = appendBounded(l.former, l.name, maxFormerNames)
	}
	l.name = to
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
	l.name = cmp.Or(l.name, name(p.node.id)|1)
	p.outcome.name = l.name
	k := &rollCall{named: 1, names: []name{l.name}, former: union(l.former, nil)}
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
func (l *listing) adoptRoster(o *outcome) {
	m := o.message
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
	if o.name == l.name {
		l.former = nil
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
	code32(c, &l.name)
	codeRoster(c, &l.roster)
}
