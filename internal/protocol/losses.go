package protocol

import (
	"math"
	"slices"
)

const (
	// lossPasses is how far back a loss is added to a later one: an outage within one epoch can span three passes.
	lossPasses = 2
	// maxAbsentPasses bounds how long a loss too small for the label counts toward it.
	maxAbsentPasses = 64
	// suddenShare of a mesh lost within three passes is no churn. It lies halfway to a cut, since a date may be off either way.
	suddenShare = (churnShare + cutShare) / 2
	// gonePasses is how long a whole mesh goes on listing a member that it last saw.
	gonePasses = 8
)

// loss is some lost members and their part of the mesh.
type loss struct{ nodes, share float64 }

func (m *member) loss() loss { return loss{1, 1 / float64(max(m.of, 1))} }

func (l loss) plus(more loss) loss { return loss{l.nodes + more.nodes, l.share + more.share} }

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
			l = l.plus(m.loss())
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

func isAttending(m *member) bool { return m.state == attending }
func isAbsent(m *member) bool    { return m.state == absent }
func isMissing(m *member) bool   { return m.state == missing }
func isLost(m *member) bool      { return m.state == absent || m.state == missing }
func isGone(m *member) bool      { return m.state == gone }

// isBack holds in the pass in which a missing member returns, which may be a short lull of a cut.
func isBack(m *member) bool   { return m.state == attending && m.of != 0 }
func isMissed(m *member) bool { return isMissing(m) || isBack(m) }

// isChurn holds for a loss that has not been put down to a cut, but still could be.
func isChurn(m *member) bool { return isAbsent(m) || isGone(m) && m.of != 0 }

func lostIn(first, last EpochID, which func(*member) bool) func(*member) bool {
	return func(m *member) bool { return m.since >= first && m.since <= last && which(m) }
}

func miss(m *member) { m.state, m.until = missing, 0 }

// sortLosses decides which of the lost are missing, and how long the others count toward the label.
func (r *roster) sortLosses(previous EpochID) {
	e := r.epoch
	fresh := lostIn(e, e, isAbsent)
	if previous == e-lossPasses {
		fresh = lostIn(e-1, e, isAbsent) // one epoch, whichever half the links name
	}
	now := r.weigh(fresh)
	if now.notable() {
		r.each(fresh, miss)
	}
	r.findOutage(e-lossPasses, e)
	// Sides that meet may each have lost too few for the label, at the same time.
	for _, date := range r.datesOf(isChurn) {
		for last := date; last <= date+lossPasses; last++ {
			r.findOutage(last-lossPasses, last)
		}
	}
	if cut := r.weigh(isMissing); cut.nodes > 0 && !cut.notable() && now.beyondChurn() && r.weigh(isLost).notable() {
		r.each(fresh, miss) // another side has seen some of the missing since this one did
	}
	if r.weigh(isMissed).notable() {
		return
	}
	// The few that a heal leaves over count for a little longer, unless they left long ago.
	r.each(isMissing, func(m *member) {
		m.state, m.until = absent, min(e, m.since+2*gonePasses)+m.loss().passes()
	})
	// Small cuts add up. So does chance churn, too often for a label that lasts a day.
	if r.weigh(r.isSuspect).notable() && r.together(r.isSuspect) {
		r.each(r.isSuspect, func(m *member) { m.state, m.until = absent, m.since+maxAbsentPasses })
	}
}

// findOutage takes the losses of a few passes for missing if they are notable together.
// Ordinary churn at the edge of a cut is left alone for as long as the label does not need it.
func (r *roster) findOutage(first, last EpochID) {
	churn := lostIn(first, last, isChurn)
	all := r.weigh(lostIn(first, last, func(m *member) bool { return isChurn(m) || isMissing(m) }))
	if all.notable() && (r.weigh(churn).beyondChurn() || !r.weigh(isMissing).notable()) {
		r.each(churn, miss)
	}
}

// writeOff gives up on those whose time is over, and returns what the side still lacks.
func (r *roster) writeOff(s schedule, forgive bool) loss {
	e, cut := r.epoch, r.weigh(isMissing)
	majority := cut.share*(1+tolerance) < 0.5 && cut.nodes < r.weigh(isAttending).nodes
	together := map[EpochID]loss{}
	r.each(isAbsent, func(m *member) { together[m.since] = together[m.since].plus(m.loss()) })
	for i := range r.members {
		switch m := &r.members[i]; {
		case forgive && m.state != attending, majority && isMissing(m) && s.end(e)-s.end(m.since) >= meshTime(majorityMemory):
			*m = member{name: m.name, state: gone, seen: m.seen}
		case isAbsent(m) && m.until < e && m.since+together[m.since].passes() < e:
			m.state, m.until = gone, 0
		}
	}
	if r.weigh(isLost).notable() && !r.beyondChurn() {
		r.each(lostIn(0, e-lossPasses-1, isLost), func(m *member) { m.state, m.until = gone, 0 })
	}
	lack := r.weigh(isLost)
	if !lack.notable() {
		r.wholeAt = e
		r.members = slices.DeleteFunc(r.members, func(m member) bool { return isGone(&m) && m.seen < e-gonePasses })
	}
	return lack
}

// veterans counts those of some attending members that were listed before the epoch began.
func (r *roster) veterans(among func(name) bool) float64 {
	return r.weigh(func(m *member) bool { return m.state == attending && m.joined < r.epoch-1 && among(m.name) }).nodes
}
