package protocol

// dates holds, by name, the first pass that each lost router would have missed, as its last links tell it.
// After failed passes the losses of all that time are found at once, and only these tell churn from an outage.
type dates []claim

// of is a member's date, or 0 if no link has heard it since it was last seen. It may have failed in that very pass.
func (d dates) of(m *member, now EpochID) EpochID {
	for _, x := range d {
		if x.name == m.name && x.since >= m.seen {
			return min(max(x.since, m.seen+1), now)
		}
	}
	return 0
}

// sight moves the dates of those that were lost already, if their links have heard them since. A side that is cut off loses the living.
func (r *roster) sight(d dates) {
	r.each(lostIn(0, r.epoch-1, isMissing), func(m *member) {
		if date := d.of(m, r.epoch); date != 0 {
			m.since, m.seen = max(m.since, date), date-1
		}
	})
}

// backdate books the losses that a pass finds after a gap since the previous one.
func (r *roster) backdate(d dates, previous EpochID) {
	e := r.epoch
	// One that came back and was lost again, all between the passes, is a new loss.
	r.each(func(m *member) bool { return isChurn(m) && d.of(m, e) > m.since+1 }, func(m *member) {
		m.state, m.since, m.until = absent, e, 0
	})
	if !r.spreadOut(d) {
		r.findOutage(previous-lossPasses+1, e)
	}
	r.each(lostIn(e, e, isLost), func(m *member) {
		if date := d.of(m, e); date != 0 {
			m.since, m.seen = date, date-1
		}
	})
}

// spreadOut reports whether the dates show that no three passes in a row can have lost enough for the label. A cut
// can make them wrong, so they are not trusted in a mesh so small that each loss is more than ordinary churn.
func (r *roster) spreadOut(d dates) bool {
	e := r.epoch
	fresh := lostIn(e, e, isAbsent)
	for last := e; last > e-maxAbsentPasses; last-- {
		together := r.weigh(func(m *member) bool {
			date := m.since
			if fresh(m) {
				date = d.of(m, e)
			}
			return isAbsent(m) && (date == 0 || date <= last && date >= last-lossPasses)
		})
		if together.notable() {
			return false
		}
	}
	return !r.anyBeyondChurn(fresh)
}
