package mixing

import "fmt"

// phase is where a mixer stands in one roll call. It only ever moves forward, through become.
type phase uint8

const (
	freezing  phase = iota // offers that are under way may still be answered
	pledging               // the ledger is frozen, and the mixer asks its executors to let it in
	calling                // it is in the seal and has reported its balance. Some lines are open, or an estate is being gathered
	cleared                // its sketch covers its balance and its lines, and has gone to its executors
	answering              // it was in touch at Close, and looks into the wards that have not cleared
	auditing               // its sketch covers its wards too, and it collects the sketches of those that it watches
	gossiping              // it has nothing left to report, and swaps sketches until it can trust its own
	sealed

	// A mixer that is out keeps silent, as if it had failed, and others account for it.
	stayedOut  // it never entered the seal
	droppedOut // it entered, and then lost touch
)

func (p phase) mayBecome(next phase) bool {
	switch next {
	case stayedOut:
		return p == pledging
	case droppedOut:
		return calling <= p && p < sealed
	default:
		return next == p+1
	}
}

// become moves a roll call on. Each caller has established what the next phase rests on from this mixer's own
// state, so a panic here is a bug, and no message can cause one.
func (m *Mixer) become(r *rollCall, next phase) {
	if !r.phase.mayBecome(next) || !m.fitFor(r, next) {
		panic(fmt.Sprintf("mixing: a roll call in phase %d is not fit for phase %d", r.phase, next))
	}
	switch r.phase = next; next {
	case stayedOut:
		m.noteSetback(r.candidate.Attempt, stayedAway)
	case droppedOut:
		m.noteSetback(r.candidate.Attempt, lostTouch)
	default:
	}
}

// fitFor is the invariant of entering a phase.
func (m *Mixer) fitFor(r *rollCall, next phase) bool {
	// Until auditing, a roll call works on the ledger and the wards, which belong to the present attempt.
	if next <= auditing && r != m.roll {
		return false
	}
	switch next {
	case pledging:
		return m.since != nil && !m.hasOffers()
	case calling:
		return m.hasMajority(r)
	case cleared, answering:
		return !r.hasOpenLines()
	case auditing:
		return m.wardsCovered()
	case gossiping:
		return len(r.watches) == 0
	case sealed:
		return r.token > 0
	default:
		return true
	}
}

// isFrozen reports whether the ledger is closed to exchanges.
func (r *rollCall) isFrozen() bool { return r != nil && r.phase != freezing }

// isIn reports whether the mixer is in the seal and speaks for itself.
func (r *rollCall) isIn() bool { return calling <= r.phase && r.phase <= sealed }

// entered reports whether the mixer's balance is part of the seal, as it stays after dropping out.
func (r *rollCall) entered() bool { return r.isIn() || r.phase == droppedOut }

func (r *rollCall) isOut() bool { return r.phase >= stayedOut }

// isUnderWay reports whether the mixer has frozen its ledger, and has neither sealed nor left.
func (r *rollCall) isUnderWay() bool { return pledging <= r.phase && r.phase < sealed }

// hasCleared reports whether the sketch covers the mixer's own balance and lines.
func (r *rollCall) hasCleared() bool { return cleared <= r.phase && r.phase <= sealed }

// hasReported reports whether it covers the wards too.
func (r *rollCall) hasReported() bool { return auditing <= r.phase && r.phase <= sealed }

// releasesLedger reports whether a further attempt may begin. A sketch only grows, so the wards need no report for
// one that is hopeless already: whoever hears from this mixer gets that sketch, and to others it has failed.
func (r *rollCall) releasesLedger() bool {
	return r.hasReported() || r.isOut() || r.phase == answering && r.Hopeless() && !r.onlyDoubted()
}
