package protocol

import (
	"cmp"
	"hash/crc32"
	"slices"
)

const (
	// shortRoster leaves a full small mesh as much room again for those who have left.
	shortRoster = 2 * smallMesh
	// maxRoster leaves the same room to a mesh that has outgrown its roster.
	maxRoster = maxCalled + smallMesh
	// A roster that is half of staleRoster passes behind another is no live side's, but an old disk's.
	staleRoster = 64
)

// name stands for the address at which peers see a router. Unlike anything on its disk, that outlasts a wipe and is not cloned.
type name uint32

func nameOf(a address) name {
	return name(scramble(uint64(crc32.ChecksumIEEE(a.ip[:]))<<16|uint64(a.port))) | 1
}

// Badge is a random number that a router keeps on its disk, by which the roster follows it to a new address.
// Copies of a disk share one for a while, so it counts only when the address is new. Zero means unknown.
type Badge uint32

// attendance is what a side knows of a member. Between two views of the same age, the greater wins.
type attendance uint8

const (
	attending attendance = iota
	absent               // lost lately, perhaps to ordinary churn
	missing              // lost to a cut or an outage
	gone                 // written off; listed so that the far side of a cut learns it
)

// member is one line of a roster.
type member struct {
	name  name
	badge Badge
	state attendance
	// of is how many members the mesh had when this one was lost. An attending member
	// keeps it, and since, in the pass in which it comes back.
	of     uint32
	since  EpochID // the pass that found it lost
	until  EpochID // it is absent and not gone at least until then
	seen   EpochID // the last pass that it attended; 0 for the roster's own
	joined EpochID // the first pass that it attended; 0 once that no longer matters
}

// roster lists the members of a small mesh, so that the partition label rests on
// who is missing and not only on how many. It is immutable.
type roster struct {
	epoch EpochID
	// Whoever was last seen between born and gonePasses before wholeAt, and is not listed, has been written off.
	born, wholeAt EpochID
	members       []member // by name
	digest        uint32   // of the members; never 0
}

// noRoster is the digest of a node that has none.
const noRoster uint32 = 1

func (r *roster) sum() uint32 {
	if r == nil {
		return noRoster
	}
	return r.digest
}

// sealed completes a roster whose members are in place.
func (r *roster) sealed() *roster {
	h := uint64(r.born)
	for i := range r.members {
		m := &r.members[i]
		if m.state == attending && m.seen == r.epoch {
			m.seen = 0
		}
		for _, x := range [...]EpochID{EpochID(m.name)<<32 | EpochID(m.of)<<2 | EpochID(m.state), EpochID(m.badge), m.since, m.until, m.seen, m.joined} {
			h = scramble(h ^ uint64(x))
		}
	}
	r.digest = uint32(h) | 2
	return r
}

func byName(a, b member) int { return cmp.Compare(a.name, b.name) }

func (r *roster) find(who name) (int, bool) {
	return slices.BinarySearchFunc(r.members, who, func(m member, who name) int { return cmp.Compare(m.name, who) })
}

// dated returns a member with the pass in which it was last seen spelled out.
func (r *roster) dated(i int) member {
	m := r.members[i]
	m.seen = cmp.Or(m.seen, r.epoch)
	return m
}

// date is when a member was lost, or 0 if it was only found lost several passes after it was last seen.
func (m *member) date() EpochID {
	if m.since > m.seen+lossPasses {
		return 0
	}
	return m.since
}

// earliest is the first pass that a member can have missed, as since is the last. One that is back keeps only since.
func (m *member) earliest() EpochID {
	if m.state == attending {
		return m.since
	}
	return min(m.seen+1, m.since)
}

// merge joins what two sides, or a side and an old disk, know. Either may be nil.
func (r *roster) merge(other *roster) *roster {
	if r == nil || other == nil {
		return cmp.Or(r, other)
	}
	if r.epoch < other.epoch {
		r, other = other, r
	}
	if r.digest == other.digest || other.epoch+staleRoster/2 < r.epoch {
		return r
	}
	both := roster{epoch: r.epoch, born: min(r.born, other.born), wholeAt: max(r.wholeAt, other.wholeAt)}
	both.members = other.appendUnsettled(r.appendUnsettled(nil, other), r)
	slices.SortStableFunc(both.members, func(a, b member) int {
		return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(b.seen, a.seen), cmp.Compare(b.state, a.state), cmp.Compare(b.date(), a.date()), cmp.Compare(b.since, a.since))
	})
	both.members = slices.CompactFunc(both.members, func(a, b member) bool { return a.name == b.name })
	both.trim(both.room())
	return both.sealed()
}

// appendUnsettled appends the members that another roster has not written off and forgotten.
func (r *roster) appendUnsettled(to []member, other *roster) []member {
	// A few routers that have lost their disks may take themselves for a whole mesh.
	trusted := float64(len(other.members)*maxDilution) >= r.weigh(isMissing).nodes
	for i := range r.members {
		m := r.dated(i)
		if _, listed := other.find(m.name); listed || !trusted || m.seen < other.born || m.seen >= other.wholeAt-gonePasses {
			to = append(to, m)
		}
	}
	return to
}

// trim forgets what does not fit: first those who came and went during a cut, of whom no other side knows.
func (r *roster) trim(lines int) {
	if len(r.members) <= lines {
		return
	}
	slices.SortStableFunc(r.members, func(a, b member) int {
		return cmp.Or(cmp.Compare(a.state, b.state), cmp.Compare(a.joined, b.joined), cmp.Compare(b.seen, a.seen))
	})
	r.members = r.members[:lines]
	slices.SortFunc(r.members, byName)
}

// redated is a roster from before mesh time went back, made so old that any live one outranks it.
func (r *roster) redated(now EpochID) *roster {
	earlier := *r
	earlier.members = slices.Clone(r.members)
	shift := func(dates ...*EpochID) {
		for _, date := range dates {
			if *date != 0 {
				*date += now - staleRoster - r.epoch
			}
		}
	}
	shift(&earlier.epoch, &earlier.born, &earlier.wholeAt)
	for i := range earlier.members {
		m := &earlier.members[i]
		shift(&m.since, &m.until, &m.seen, &m.joined)
	}
	return earlier.sealed()
}

// unseenSince is the roster with a member's last sighting as an earlier roster has it.
func (r *roster) unseenSince(earlier *roster, who name) *roster {
	i, listed := r.find(who)
	j, was := earlier.find(who)
	if !listed || !was {
		return r
	}
	undone := *r
	undone.members = slices.Clone(r.members)
	undone.members[i].seen = earlier.dated(j).seen
	return undone.sealed()
}

// lists reports whether a name is a member's, attending or not.
func (r *roster) lists(who name) bool {
	i, listed := r.find(who)
	return listed && !isGone(&r.members[i])
}

// carriedTo is the roster after a pass that changed no member.
func (r *roster) carriedTo(e EpochID, whole bool) *roster {
	later := *r
	later.epoch = e
	if whole {
		later.wholeAt = e
	}
	return &later
}

// codeRoster carries a roster. One that is read shares nothing with the payload.
func codeRoster(c *codec, p **roster) {
	var r roster
	if !c.reading {
		r = **p
	}
	codeVarint(c, &r.epoch)
	codeVarint(c, &r.born)
	codeVarint(c, &r.wholeAt)
	codeList(c, &r.members, maxRoster, func(m *member) { m.code(c, r.epoch) })
	if c.reading {
		for i := 1; i < len(r.members); i++ {
			c.require(r.members[i-1].name < r.members[i].name)
		}
		*p = r.sealed()
	}
}

// code takes nine bytes for a member with nothing unusual about it.
func (m *member) code(c *codec, epoch EpochID) {
	code32(c, &m.name)
	code32(c, &m.badge)
	dates := [...]*EpochID{&m.since, &m.until, &m.seen, &m.joined}
	lost, written := m.state&1 != 0, m.state&2 != 0
	has := [...]bool{m.since != 0, m.until != 0, m.seen != 0, m.joined != 0, m.of != 0}
	codeFlags(c, &lost, &written, &has[0], &has[1], &has[2], &has[3], &has[4])
	for i, date := range dates {
		if has[i] {
			codeNear(c, date, epoch)
		}
	}
	if has[4] {
		codeVarint(c, &m.of)
	}
	if c.reading && lost {
		m.state |= 1
	}
	if c.reading && written {
		m.state |= 2
	}
}
