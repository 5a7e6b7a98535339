package protocol

import "slices"

// Small cuts look like churn, one by one. Only where losses come in a burst, or a router
// says that it was cut off, may they be added up for the label.

// beyondChurn reports whether the lost may be labelled. Unless the missing are enough for that, it takes dates that are certain.
func (r *roster) beyondChurn() bool {
	return r.together(isAbsent) || r.sudden() && (r.weigh(isMissed).notable() || r.struck())
}

// lostWithin holds for those that were certainly lost in so many passes, up to the last.
func lostWithin(passes, last EpochID, which func(*member) bool) func(*member) bool {
	return func(m *member) bool { return m.since <= last && m.earliest() > last-passes && which(m) }
}

// perhapsLostFrom holds for those that may have been lost in an outage whose first pass is given.
func perhapsLostFrom(first EpochID, which func(*member) bool) func(*member) bool {
	return func(m *member) bool { return m.since >= first && m.earliest() <= first+lossPasses && which(m) }
}

// datesOf lists the passes that found the chosen lost, in order.
func (r *roster) datesOf(chosen func(*member) bool) (dates []EpochID) {
	r.each(chosen, func(m *member) { dates = append(dates, m.since) })
	slices.Sort(dates)
	return slices.Compact(dates)
}

// sudden reports whether more than ordinary churn takes were lost within one epoch, of those that are
// still away or just back. If not, what remains of several faults is churn, however much it adds up to.
// An outage need only be possible by the dates. A smaller loss must be certain.
func (r *roster) sudden() bool {
	away := func(m *member) bool { return isLost(m) || isBack(m) }
	surely := func(last EpochID) bool { return r.weigh(lostWithin(lossPasses, last, away)).beyondChurn() }
	return r.anyBeyondChurn(away) || slices.ContainsFunc(r.datesOf(away), func(first EpochID) bool {
		all := r.weigh(perhapsLostFrom(first, away))
		return all.notable() || all.share >= suddenShare && (surely(first) || surely(first+1) || surely(first+2))
	})
}

// anyBeyondChurn reports whether the mesh was so small that one of the chosen is more than churn by itself.
func (r *roster) anyBeyondChurn(chosen func(*member) bool) bool {
	return r.weigh(func(m *member) bool { return chosen(m) && m.loss().beyondChurn() }).nodes > 0
}

// isSuspect holds for a loss that may be one of several small cuts, though it passed for churn by itself.
func (r *roster) isSuspect(m *member) bool { return isChurn(m) && m.since >= r.epoch-gonePasses }

// isRecent also holds for those that still count toward the label, however long ago they were lost.
func (r *roster) isRecent(m *member) bool { return isLost(m) || r.isSuspect(m) }

// together reports whether some lost members went faster than churn takes them: in one pass, or by a margin in two.
func (r *roster) together(chosen func(*member) bool) bool {
	return slices.ContainsFunc(r.datesOf(chosen), func(last EpochID) bool {
		epoch := lostWithin(lossPasses, last, chosen)
		two := r.weigh(epoch)
		return r.weigh(lostIn(last, last, epoch)).beyondChurn() || two.nodes >= cutNodes && two.share >= suddenShare
	})
}

// struck reports whether more were lately lost together than churn takes in an epoch. Older dates may be a pass off.
func (r *roster) struck() bool {
	return r.anyBeyondChurn(r.isRecent) || slices.ContainsFunc(r.datesOf(r.isRecent), func(last EpochID) bool {
		passes := EpochID(1)
		if last >= r.epoch-1 {
			passes = lossPasses
		}
		return r.weigh(lostWithin(passes, last, r.isRecent)).beyondChurn()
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
