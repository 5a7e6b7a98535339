package protocol

import "time"

// slotID counts eighths of an epoch in mesh time. Slot 4e starts shortly before pass e.
type slotID int64

const slotsPerPass = 4

func (s slotID) epoch() EpochID { return EpochID(s / slotsPerPass) }

// schedule places slots and passes in mesh time. Its value is the epoch length E.
//
//	-0.0875 E  a slot starts; its flood names the leader and weeds out dead links
//	-0.025 E   the pass starts, and each node fixes its record
//	 0         the epoch ends
//	+0.023 E   a node that has no place yet shows its balance to its neighbours
//	+0.1 E     the result is served, at the earliest
type schedule time.Duration

func (s schedule) part(divisor int64) time.Duration { return time.Duration(s) / time.Duration(divisor) }

// passLead is how long before its epoch's end a pass starts. It stays inside the
// E/30 in which a failure or a new record may count either way, with E/120 to
// spare for clock error.
func (s schedule) passLead() time.Duration { return s.part(40) }

// lateAfter is the time into a pass after which a death no longer excuses
// leaving a node out. It leaves E/100 before that E/30 ends for the node to be heard.
func (s schedule) lateAfter() time.Duration { return s.passLead() + s.part(30) - s.part(100) }

func (s schedule) slotLead() time.Duration { return s.passLead() + s.part(16) }

func (s schedule) end(e EpochID) meshTime { return meshTime(e) * meshTime(s.part(2)) }

func (s schedule) passStart(e EpochID) meshTime { return s.end(e) - meshTime(s.passLead()) }

func (s schedule) passAt(t meshTime) EpochID { return s.endedAt(t + meshTime(s.passLead())) }

// passAfter is the first pass that a peer lost in a slot would have missed.
func (s schedule) passAfter(id slotID) EpochID { return s.passAt(s.slotStart(id)) + 1 }

func (s schedule) endedAt(t meshTime) EpochID { return EpochID(t / meshTime(s.part(2))) }

func (s schedule) slotStart(id slotID) meshTime {
	return s.end(id.epoch()) + meshTime(id%slotsPerPass)*meshTime(s.part(8)) - meshTime(s.slotLead())
}

func (s schedule) slotAt(t meshTime) slotID {
	t += meshTime(s.slotLead())
	e := s.endedAt(t)
	return slotID(e)*slotsPerPass + min(slotID((t-s.end(e))/meshTime(s.part(8))), slotsPerPass-1)
}
