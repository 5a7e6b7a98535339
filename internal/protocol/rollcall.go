package protocol

import (
	"cmp"
	"math"
	"slices"
)

const (
	// lossPasses is how far back a loss is added to the newest one: an outage within one epoch can span three passes.
	lossPasses = 2
	// maxAbsentPasses bounds how long a loss too small for the label is kept in mind.
	maxAbsentPasses = 64
	// staleRoster passes behind the side's standing, a roster is from before the mesh outgrew it.
	staleRoster = 64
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
	differs            bool // some node holds another, or none
}

func (k *rollCall) code(c *codec) {
	codeVarint(c, &k.named)
	hasRoster := k.roster != nil
	codeFlags(c, &hasRoster, &k.needsBase, &k.hasBase, &k.differs)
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
	}
	if max(len(sum.names), len(sum.former), len(sum.sighted)) > smallMesh {
		return nil
	}
	return sum
}

// loss is some lost members and their part of the mesh.
type loss struct{ nodes, share float64 }

func (l loss) notable() bool {
	share := l.share * (1 + tolerance)
	return share >= 0.5 || l.nodes >= cutNodes && share >= cutShare
}

func (l loss) beyondChurn() bool { return l.share*(1+tolerance) >= churnShare }

// passes is how long a loss stays in mind: until ordinary churn would have taken as many.
func (l loss) passes() EpochID {
	if !l.beyondChurn() {
		return lossPasses
	}
	return min(lossPasses+EpochID(math.Ceil(2*l.share/churnShare)), maxAbsentPasses)
}

func (r *roster) weigh(chosen func(*member) bool) (l loss) {
	for i := range r.members {
		if m := &r.members[i]; chosen(m) {
			l.nodes++
			l.share += 1 / float64(max(m.of, 1))
		}
	}
	return l
}

func (r *roster) each(chosen func(*member) bool, change func(*member)) {
	for i := range r.members {
		if m := &r.members[i]; chosen(m) {
			change(m)
		}
	}
}

func isAbsent(m *member) bool  { return m.state == absent }
func isMissing(m *member) bool { return m.state == missing }
func isLost(m *member) bool    { return m.state == absent || m.state == missing }
func isGone(m *member) bool    { return m.state == gone }

// isMissed also holds for one that is back for the first time, as it may be in a short lull of a cut.
func isMissed(m *member) bool { return m.state == missing || m.state == attending && m.of != 0 }

func writeOff(m *member) { *m = member{name: m.name, state: gone, seen: m.seen} }

// settle works out the roster after a pass, and what the side lacks.
func (k *rollCall) settle(e EpochID, s schedule, forgive bool) (*roster, loss) {
	before := cmp.Or(k.roster, &roster{epoch: e, born: e})
	r := k.mark(before, e)
	previous := min(before.epoch, e)
	if e-previous > lossPasses && r.backdate(k.losses) {
		previous = e - 1
	}
	r.sortLosses(previous)
	if r.weigh(isMissing).share*(1+tolerance) < 0.5 {
		r.each(func(m *member) bool { return isMissing(m) && s.end(e)-s.end(m.since) >= meshTime(majorityMemory) }, writeOff)
	}
	r.each(func(m *member) bool { return isAbsent(m) && m.until < e || forgive && isLost(m) }, writeOff)
	lack := r.weigh(isLost)
	if !lack.notable() {
		r.wholeAt, r.members = e, slices.DeleteFunc(r.members, func(m member) bool { return isGone(&m) })
	}
	r.trim()
	return r.sealed(), lack
}

// mark notes who has answered the call.
func (k *rollCall) mark(before *roster, e EpochID) *roster {
	// Mesh time may have gone back.
	r := &roster{epoch: e, born: min(before.born, e), wholeAt: min(before.wholeAt, e)}
	size := uint32(before.weigh(func(m *member) bool { return m.state == attending || isMissing(m) }).nodes)
	for i := range before.members {
		m := before.dated(i)
		m.seen, m.since, m.until = min(m.seen, e), min(m.since, e), min(m.until, e+maxAbsentPasses)
		if m.joined < e-1 || m.joined > e {
			m.joined = 0
		}
		switch {
		case includes(k.former, m.name) && !includes(k.names, m.name):
			m = member{name: m.name, state: gone, seen: e}
		case includes(k.names, m.name), includes(k.sighted, m.name):
			if m.state != missing {
				m.of, m.since = 0, 0
			}
			m.state, m.seen, m.until = attending, e, 0
		case m.state == attending && m.of != 0:
			m.state = missing
		case m.state == attending:
			m.state, m.of, m.since = absent, size, e
		}
		r.members = append(r.members, m)
	}
	for _, who := range k.names {
		if _, listed := before.find(who); !listed {
			r.members = append(r.members, member{name: who, seen: e, joined: e})
		}
	}
	// A joiner may have come and gone since the last pass.
	for _, l := range k.losses {
		if _, listed := before.find(l.name); !listed && l.since > before.epoch && !includes(k.names, l.name) && !includes(k.former, l.name) && !includes(k.sighted, l.name) {
			r.members = append(r.members, member{name: l.name, state: absent, of: size, since: e, seen: min(l.since, e) - 1})
		}
	}
	slices.SortFunc(r.members, func(a, b member) int { return cmp.Compare(a.name, b.name) })
	return r
}

// backdate tells churn from an outage after several failed passes, whose losses are all found
// at once. If no three passes in a row can have lost enough, each loss gets its own date.
func (r *roster) backdate(losses []datedLoss) (done bool) {
	dates := map[name]EpochID{}
	for _, l := range losses {
		dates[l.name] = min(l.since, r.epoch)
	}
	for _, last := range dates {
		together := func(m *member) bool {
			date, dated := dates[m.name]
			if m.since != r.epoch {
				date, dated = m.since, true
			}
			return isAbsent(m) && (!dated || date <= last && date >= last-lossPasses)
		}
		if r.weigh(together).notable() {
			return false
		}
	}
	r.each(func(m *member) bool { return isAbsent(m) && m.since == r.epoch && dates[m.name] != 0 }, func(m *member) {
		m.since = dates[m.name]
		m.until = m.since + loss{1, 1 / float64(max(m.of, 1))}.passes()
		m.since = min(m.since, r.epoch-1)
	})
	return len(dates) > 0
}

// sortLosses decides which of the lost are missing, and how long the others stay in mind.
func (r *roster) sortLosses(previous EpochID) {
	e := r.epoch
	fresh := func(m *member) bool { return isAbsent(m) && m.since == e }
	recent := func(m *member) bool { return isAbsent(m) && m.since > previous-lossPasses }
	earlier := func(m *member) bool { return recent(m) && !fresh(m) }
	miss := func(m *member) { m.state, m.until = missing, 0 }
	keep := func(l loss) func(*member) {
		return func(m *member) { m.state, m.until = absent, max(m.until, e+l.passes()) }
	}
	now, cut := r.weigh(fresh), r.weigh(isMissed)
	switch {
	case now.notable() && !r.weigh(earlier).beyondChurn():
		r.each(fresh, miss)
	case now.nodes > 0 && r.weigh(recent).notable(),
		now.beyondChurn() && r.weigh(func(m *member) bool { return isLost(m) && m.since > previous-lossPasses }).notable():
		r.each(recent, miss)
	case now.beyondChurn() && !cut.notable() && cut.nodes > 0 && (loss{cut.nodes + now.nodes, cut.share + now.share}).notable():
		r.each(fresh, miss) // another side had seen some of the missing since
	case now.nodes > 0 && now.beyondChurn() && r.weigh(isLost).notable():
		r.each(isAbsent, keep(now))
	default:
		r.each(fresh, keep(now))
	}
	if !r.weigh(isMissed).notable() {
		r.each(isMissing, keep(r.weigh(isMissing)))
	}
}

// veterans counts the attending members that were listed before the epoch began.
func (r *roster) veterans() float64 {
	return r.weigh(func(m *member) bool { return m.state == attending && m.joined == 0 }).nodes
}
