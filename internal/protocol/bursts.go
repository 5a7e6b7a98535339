package protocol

import "slices"

// Small cuts look like churn, one by one. Only where losses come in a burst, or a router
// says that it was cut off, may they be added up for the label.

// beyondChurn reports whether the lost may be labelled. Unless the missing are enough for that, it takes dates that are certain.
func (r *roster) beyondChurn() bool {
	return r.together(isAbsent) || r.sudden() && (r.weigh(isMissed).notable() || r.struck())
}

// sudden reports whether more than ordinary churn takes were lost within one epoch, of those that are
// still away or just back. If not, what remains of several faults is churn, however much it adds up to.
// It goes by the likeliest dates, which must be certain for a loss that is not notable by itself.
func (r *roster) sudden() bool {
	away := func(m *member) bool { return isLost(m) || isBack(m) }
	return slices.ContainsFunc(r.members, func(m member) bool {
		if !away(&m) {
			return false
		}
		within := func(first, last EpochID) loss {
			return r.weigh(func(x *member) bool {
				later := x.likelyDate() - m.likelyDate()
				return away(x) && later >= first && later <= last
			})
		}
		all := within(0, 2)
		return m.loss().beyondChurn() || all.share >= suddenShare && (all.notable() || m.date() != 0) &&
			(within(0, 1).beyondChurn() || within(1, 2).beyondChurn())
	})
}

// isSuspect holds for a loss that may be one of several small cuts, though it passed for churn by itself.
func (r *roster) isSuspect(m *member) bool { return isChurn(m) && m.since >= r.epoch-gonePasses }

// isRecent also holds for those that still count toward the label, however long ago they were lost.
func (r *roster) isRecent(m *member) bool { return isLost(m) || r.isSuspect(m) }

// together reports whether some lost members went faster than churn takes them: in one pass, or by a margin in two.
func (r *roster) together(chosen func(*member) bool) bool {
	byDate := map[EpochID]loss{}
	r.each(chosen, func(m *member) {
		if date := m.date(); date != 0 {
			byDate[date] = byDate[date].plus(m.loss())
		}
	})
	for date, one := range byDate {
		if two := one.plus(byDate[date-1]); one.beyondChurn() || two.nodes >= cutNodes && two.share >= suddenShare {
			return true
		}
	}
	return false
}

// burst weighs the recent losses that certainly fell in so many passes, up to the last.
func (r *roster) burst(passes, last EpochID) loss {
	return r.weigh(func(m *member) bool { return r.isRecent(m) && m.seen >= last-passes && m.since <= last })
}

// struck reports whether more were lately lost together than churn takes in an epoch. Older dates may be a pass off.
func (r *roster) struck() bool {
	return slices.ContainsFunc(r.members, func(m member) bool {
		passes := EpochID(1)
		if m.since >= r.epoch-1 {
			passes = lossPasses
		}
		return r.isRecent(&m) && (m.loss().beyondChurn() || r.burst(passes, m.since).beyondChurn())
	})
}

// left counts the members that an epoch lacks for having been lost, during it or in a sudden loss. After a fault, all the recent count.
func (r *roster) left(faulted bool) float64 {
	first := r.epoch - 1
	if r.sudden() {
		first = 0
	}
	return r.weigh(func(m *member) bool {
		return m.joined < r.epoch-1 && (isLost(m) && m.since >= first || faulted && r.isRecent(m))
	}).nodes
}
