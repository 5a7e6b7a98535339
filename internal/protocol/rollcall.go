package protocol

import (
	"cmp"
	"slices"
)

// rollCall collects the names in a pass of a small mesh, and the rosters to check them against. It is immutable.
type rollCall struct {
	named   uint32 // nodes that gave their names; the call is void unless all did
	names   []name
	claims  []claim // of those that are not listed with their badge, by name
	sighted []name  // of peers that are alive or covered, but made no report
	losses  []claim // by name
	// A roster travels only with the mixers and with nodes whose own is not the leader's.
	roster             *roster
	needsBase, hasBase bool
	unlisted           bool // some node comes from a side that has no roster
	findable           bool // some node is
	obscure            bool // some node has left itself out that may only have lacked an address on this side
	differs            bool // some node holds another, or none
	roomy              bool // every node would keep a roster that the mesh has outgrown
}

func codeCall(c *codec, p **rollCall) {
	if c.reading {
		*p = new(rollCall)
	}
	(*p).code(c)
}

func (k *rollCall) code(c *codec) {
	codeVarint(c, &k.named)
	hasRoster := k.roster != nil
	codeFlags(c, &hasRoster, &k.needsBase, &k.hasBase, &k.differs, &k.findable, &k.unlisted, &k.roomy, &k.obscure)
	codeNames(c, &k.names, maxCalled)
	codeNames(c, &k.sighted, maxCalled)
	for _, claims := range [...]*[]claim{&k.claims, &k.losses} {
		codeList(c, claims, maxCalled, func(x *claim) { x.code(c) })
	}
	if hasRoster {
		codeRoster(c, &k.roster)
	}
}

func codeNames(c *codec, names *[]name, limit uint32) {
	codeList(c, names, limit, func(who *name) { code32(c, who) })
	c.require(slices.IsSorted(*names))
}

func union(a, b []name) []name {
	all := slices.Concat(a, b)
	slices.Sort(all)
	return slices.Compact(all)
}

// claim is what a node says of itself, or of a link that it has lost.
type claim struct {
	name  name
	badge Badge
	since EpochID // the first pass that a lost one would have missed
}

func (x *claim) code(c *codec) {
	code32(c, &x.name)
	code32(c, &x.badge)
	codeVarint(c, &x.since)
}

// latest keeps the last date of each name.
func latest(a, b []claim) []claim {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y claim) int {
		return cmp.Or(cmp.Compare(x.name, y.name), cmp.Compare(y.since, x.since), cmp.Compare(y.badge, x.badge))
	})
	all = slices.CompactFunc(all, func(x, y claim) bool { return x.name == y.name })
	return all[:min(len(all), maxCalled)]
}

func includes(names []name, who name) bool {
	_, found := slices.BinarySearch(names, who)
	return found
}

// plus adds up two calls. Either may be nil, and so is a sum too long for its nodes.
func (k *rollCall) plus(other *rollCall) *rollCall {
	if k == nil || other == nil {
		return cmp.Or(k, other)
	}
	sum := &rollCall{
		named: k.named + other.named,
		names: union(k.names, other.names), claims: latest(k.claims, other.claims), sighted: union(k.sighted, other.sighted),
		losses:    latest(k.losses, other.losses),
		roster:    k.roster.merge(other.roster),
		needsBase: k.needsBase || other.needsBase, hasBase: k.hasBase || other.hasBase, differs: k.differs || other.differs,
		findable: k.findable || other.findable, unlisted: k.unlisted || other.unlisted, obscure: k.obscure || other.obscure, roomy: k.roomy && other.roomy,
	}
	if max(len(sum.names), len(sum.sighted)) > sum.capacity() {
		return nil
	}
	return sum
}

// settle works out the roster after a pass, and what the side lacks.
func (k *rollCall) settle(e EpochID, s schedule, forgive bool) (*roster, loss) {
	before := cmp.Or(k.roster, &roster{epoch: e, born: e})
	r, previous := k.mark(before, e), before.epoch
	r.sight(k.losses)
	if previous < e-1 {
		r.backdate(k.losses, previous)
	}
	r.sortLosses(previous)
	lack := r.writeOff(s, forgive)
	if !k.roomy {
		r.trim(shortRoster)
	}
	r.trim(r.room())
	return r.sealed(), lack
}

func (k *rollCall) reported(who name) bool    { return includes(k.names, who) }
func (k *rollCall) onlySighted(who name) bool { return !k.reported(who) && includes(k.sighted, who) }
func (k *rollCall) answered(who name) bool    { return k.reported(who) || k.onlySighted(who) }

// mark notes who has answered the call.
func (k *rollCall) mark(before *roster, e EpochID) *roster {
	r := &roster{epoch: e, born: before.born, wholeAt: before.wholeAt}
	size := uint32(before.weigh(func(m *member) bool { return m.state == attending || isMissing(m) }).nodes)
	if size < 1/churnShare {
		size += uint32(before.weigh(isAbsent).nodes) // they count toward the label for long, so toward the size too
	}
	for i := range before.members {
		r.members = append(r.members, k.marked(before.dated(i), r, size))
	}
	for _, who := range k.names {
		if _, listed := before.find(who); !listed {
			r.members = append(r.members, member{name: who, seen: e, joined: e})
		}
	}
	slices.SortFunc(r.members, byName)
	for _, x := range k.claims {
		i, listed := r.find(x.name)
		if !listed {
			continue
		}
		if r.members[i].badge = x.badge; !before.lists(x.name) {
			r.succeed(&r.members[i])
		}
	}
	// A joiner may have come and gone since the last pass.
	for _, x := range k.losses {
		i, listed := r.find(x.name)
		if !listed && x.badge != 0 && x.since > before.epoch && !k.answered(x.name) && r.weigh(wearing(x.badge)).nodes == 0 {
			of := max(size, uint32(len(r.members))) + 1
			r.members = slices.Insert(r.members, i, member{name: x.name, badge: x.badge, state: absent, joined: e, of: of, since: e, seen: min(x.since, e) - 1})
		}
	}
	return r
}

func wearing(b Badge) func(*member) bool { return func(m *member) bool { return m.badge == b } }

// succeed ends the former line of a router that has turned up under a new name: the last seen of those with its badge that are not here.
func (r *roster) succeed(moved *member) {
	var old *member
	r.each(wearing(moved.badge), func(m *member) {
		if (isLost(m) || isChurn(m)) && (old == nil || m.seen > old.seen) {
			old = m
		}
	})
	if old != nil && moved.badge != 0 {
		moved.joined = old.joined
		*old = member{name: old.name, state: gone, seen: r.epoch}
	}
}

// knows reports whether the roster has a line for at least so many of those who answered.
func (k *rollCall) knows(count float64) bool {
	moved := func(m *member) bool {
		return slices.ContainsFunc(k.claims, func(x claim) bool { return x.badge == m.badge })
	}
	return k.roster != nil && k.roster.weigh(func(m *member) bool { return k.reported(m.name) || moved(m) }).nodes >= count
}

// marked is a member's line in the next roster.
func (k *rollCall) marked(m member, next *roster, size uint32) member {
	e := next.epoch
	if m.joined < e-1 && m.joined <= next.wholeAt {
		m.joined = 0
	}
	switch {
	case k.answered(m.name):
		here := member{name: m.name, badge: m.badge, seen: e, joined: m.joined}
		if isMissing(&m) {
			here.of, here.since = m.of, m.since
		}
		return here
	case isBack(&m):
		m.state, m.since = missing, e
	case m.state == attending:
		m.state, m.of, m.since = absent, size, e
	case isAbsent(&m) && m.since < e-lossPasses && size > 2*m.of && next.wholeAt >= e-1:
		m.of = size // the mesh has outgrown the loss, which no label rests on
	}
	return m
}
