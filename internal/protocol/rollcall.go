package protocol

import (
	"cmp"
	"slices"
)

// rollCall collects the names in a pass of a small mesh, and the rosters to check them against. It is immutable.
type rollCall struct {
	named   uint32 // nodes that gave their names; the call is void unless all did
	names   []name
	former  []name      // that some of them may still be listed under
	sighted []name      // of peers that are alive or covered, but made no report
	losses  []datedLoss // by name
	// A roster travels only with the mixers and with nodes whose own is not the leader's.
	roster             *roster
	needsBase, hasBase bool
	unlisted           bool // some node comes from a side that has no roster
	findable           bool // some node is
	differs            bool // some node holds another, or none
}

func (k *rollCall) code(c *codec) {
	codeVarint(c, &k.named)
	hasRoster := k.roster != nil
	codeFlags(c, &hasRoster, &k.needsBase, &k.hasBase, &k.differs, &k.findable, &k.unlisted)
	for _, names := range [...]*[]name{&k.names, &k.former, &k.sighted} {
		codeList(c, names, smallMesh, func(who *name) { code32(c, who) })
		c.require(slices.IsSorted(*names))
	}
	codeList(c, &k.losses, smallMesh, func(l *datedLoss) { code32(c, &l.name); codeVarint(c, &l.since) })
	if hasRoster {
		codeRoster(c, &k.roster)
	}
}

func union(a, b []name) []name {
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}

// datedLoss is the first pass that a member would have missed, by the word of one of its links.
type datedLoss struct {
	name  name
	since EpochID
}

// latest keeps the last date of each name.
func latest(a, b []datedLoss) []datedLoss {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y datedLoss) int { return cmp.Or(cmp.Compare(x.name, y.name), cmp.Compare(y.since, x.since)) })
	all = slices.CompactFunc(all, func(x, y datedLoss) bool { return x.name == y.name })
	return all[:min(len(all), smallMesh)]
}

func includes(names []name, who name) bool {
	_, found := slices.BinarySearch(names, who)
	return found
}

// plus adds up two calls. Either may be nil, and so is a sum too long for a small mesh.
func (k *rollCall) plus(other *rollCall) *rollCall {
	if k == nil || other == nil {
		return cmp.Or(k, other)
	}
	sum := &rollCall{
		named: k.named + other.named,
		names: union(k.names, other.names), former: union(k.former, other.former), sighted: union(k.sighted, other.sighted),
		losses:    latest(k.losses, other.losses),
		roster:    k.roster.merge(other.roster),
		needsBase: k.needsBase || other.needsBase, hasBase: k.hasBase || other.hasBase, differs: k.differs || other.differs,
		findable: k.findable || other.findable, unlisted: k.unlisted || other.unlisted,
	}
	if max(len(sum.names), len(sum.former), len(sum.sighted)) > smallMesh {
		return nil
	}
	return sum
}

// settle works out the roster after a pass, and what the side lacks.
func (k *rollCall) settle(e EpochID, s schedule, forgive bool) (*roster, loss) {
	before := cmp.Or(k.roster, &roster{epoch: e, born: e})
	r, previous := k.mark(before, e), before.epoch
	if e-previous > lossPasses && r.backdate(k.losses) {
		previous = e - 1
	}
	r.sortLosses(previous)
	lack := r.writeOff(s, forgive)
	r.trim()
	return r.sealed(), lack
}

func (k *rollCall) answered(who name) bool { return includes(k.names, who) || includes(k.sighted, who) }

// mark notes who has answered the call.
func (k *rollCall) mark(before *roster, e EpochID) *roster {
	r := &roster{epoch: e, born: before.born, wholeAt: before.wholeAt}
	size := uint32(before.weigh(func(m *member) bool { return m.state == attending || isMissing(m) }).nodes)
	for i := range before.members {
		r.members = append(r.members, k.marked(before.dated(i), r, size))
	}
	for _, who := range k.names {
		if _, listed := before.find(who); !listed {
			r.members = append(r.members, member{name: who, seen: e, joined: e})
		}
	}
	// A joiner may have come and gone since the last pass.
	for _, l := range k.losses {
		if _, listed := before.find(l.name); !listed && l.since > before.epoch && !k.answered(l.name) && !includes(k.former, l.name) {
			of := max(size, uint32(len(r.members))) + 1
			r.members = append(r.members, member{name: l.name, state: absent, joined: e, of: of, since: e, seen: min(l.since, e) - 1})
		}
	}
	slices.SortFunc(r.members, byName)
	return r
}

// marked is a member's line in the next roster.
func (k *rollCall) marked(m member, next *roster, size uint32) member {
	e := next.epoch
	if m.joined < e-1 && m.joined <= next.wholeAt {
		m.joined = 0
	}
	switch {
	case includes(k.former, m.name) && !includes(k.names, m.name):
		return member{name: m.name, state: gone, seen: e}
	case k.answered(m.name):
		if isMissing(&m) {
			return member{name: m.name, of: m.of, since: m.since, seen: e, joined: m.joined}
		}
		return member{name: m.name, seen: e, joined: m.joined}
	case isBack(&m):
		m.state, m.until = missing, 0
	case m.state == attending:
		m.state, m.of, m.since = absent, size, e
	}
	return m
}
