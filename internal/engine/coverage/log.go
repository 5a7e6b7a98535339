package coverage

import (
	"cmp"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// Log is one router's evidence.
type Log struct {
	past past
	// size is that of the last pass that it was with. parted is the last settled one before it was alone, or 0 while it is not.
	size   uint32
	parted wire.Pass
	// An epoch that starts before out leaves the router out, and one that starts before doubt has it in doubt.
	out, doubt meshtime.Time
	// resumed is the end of its last pause, and failed that of the last silence of its line.
	resumed, failed meshtime.Time
	// A silence that ended by excusedFrom shows nothing: loss was general, or so few were left that all its calls may have missed them.
	excusedFrom meshtime.Time
	// crowd is the size of its last settled pass.
	crowd uint32
	// estranged is the end of the last gap that it may have spent with many others.
	estranged meshtime.Time
	// answered is set once the router has served anything.
	answered bool
	// left is nil unless it has lately come back from a side.
	left *side
}

// NewLog is that of a process that started at some time. An absence is timed from then.
func NewLog(s env.Schedule, started meshtime.Time) Log {
	return Log{past: past{started: started, settled: s.At(started - (s.Closes(0) - s.Time(0)))}}
}

// Held notes that the router's seat holds its entry for a pass. After a gap that shows nothing, since the seat may have been away too.
func (l *Log) Held(s env.Schedule, p wire.Pass, now meshtime.Time) {
	if was := &l.past; time.Duration(now-max(s.Opens(was.held), s.Closes(was.newest()), was.started)) <= s.LongGap() {
		was.held = max(was.held, p)
	}
}

// Meet takes the ring of any router that has just replied. It can only carry the router on, since that ring need not be the one that it stays with.
func (l *Log) Meet(s env.Schedule, r wire.Ring, now meshtime.Time) {
	if was := &l.past; r.Pass > was.newest() && was.judge(s, r, now) == wire.In {
		was.add(r)
	}
}

// Moved notes that the router has found another seat. Nothing shows that the former was in the same ring.
func (l *Log) Moved() { l.past.held = 0 }

// Answered notes that the router has served an answer. From then on, others have done so without it only if it was apart from them.
func (l *Log) Answered() { l.answered = true }

// Failed notes that many calls have gone unanswered up to some time.
func (l *Log) Failed(at meshtime.Time) { l.failed = max(l.failed, at) }

// Paused notes that the process has not run for a while, up to now.
func (l *Log) Paused(s env.Schedule, now meshtime.Time, d time.Duration) {
	if l.resumed = now; d > s.LongGap() {
		l.out, l.left = max(l.out, now.Add(-s.Blur()/2)), nil
	}
}

// Alone takes a pass of a router that has proof that nobody else is in reach. Only a pause can part it from such a side.
// Until the pass is settled its ring still has the name of the one that it has left, so the router goes by the shape.
func (l *Log) Alone(r wire.Ring) {
	l.parted = cmp.Or(l.parted, l.past.settled)
	l.past, l.size, l.doubt = past{started: l.past.started, name: uint16(r.Shape), settled: r.Pass, held: r.Pass}, r.Size, 0
}

// Prove takes the ring of a keeper with which the router has just had a round trip, and returns what that makes of the time since the last.
func (l *Log) Prove(s env.Schedule, r wire.Ring, now meshtime.Time) wire.Standing {
	l.recall(s, r, now)
	was := &l.past
	standing := was.judge(s, r, now)
	if standing != wire.In && r.Pass <= was.proved(r) && was.kin(r) { // only a later pass can show what the gap was
		return wire.In
	}
	if standing == wire.Out && !l.answered { // it may only have been slow to find the others, as they all started
		standing = wire.InDoubt
	}
	if 4*r.Size < l.crowd || r.Name == 0 || r.Strained >= r.Pass-1 {
		l.excusedFrom = now.Add(s.Period)
	}
	// The absence ended before this proof. An epoch may overlap it by the blur.
	back := now.Add(-s.Blur() / 2)
	switch {
	case standing == wire.In:
	case l.left != nil && (was.kin(r) || was.settled <= l.left.past.newest()+s.Passes(s.Part(4))): // else it has stayed, and leaves this ring
		l.left.doubt = back
	case !was.kin(r) && l.size > 1 && 125*l.size >= r.Size:
		l.leave(s, now)
	}
	switch standing {
	case wire.Out:
		l.out, l.doubt = max(l.out, min(back, l.lastOut(s, r))), max(l.doubt, back)
	case wire.InDoubt:
		l.doubt = max(l.doubt, back)
	default:
	}
	if standing != wire.In {
		if r.Fell > cmp.Or(l.parted, was.settled)-s.Passes(s.Epoch) || (!was.kin(r) || was.newest() > was.proved(r)) && l.size > 1 && 125*l.size >= r.Size {
			l.estranged = back
		}
		l.parted = 0
	}
	if settled := ring.Settled(r); standing != wire.In || settled >= was.settled {
		was.name, was.settled = uint16(r.Name), settled
	}
	if r.Run != 0 || standing != wire.In {
		was.proofs = [len(was.proofs)]proof{}
	}
	if r.Run == 0 && r.Pass != 0 {
		was.add(r)
	}
	if l.size = r.Size; r.Run != 0 {
		l.crowd = r.Size
	}
	return standing
}

// lastOut is the latest start of an epoch that may leave the router out, for having missed a ring's settled passes.
// After a cut it has E/4 to come back, after a pause only the blur, and after a poor spell nothing.
func (l *Log) lastOut(s env.Schedule, r wire.Ring) meshtime.Time {
	if l.resumed > max(s.Closes(l.past.newest()), l.failed) {
		return l.resumed.Add(s.Blur() * 3 / 4)
	}
	if missed := s.Time(ring.Proven(r) - 1); !l.past.kin(r) || l.failed > missed {
		return missed.Add(s.LongGap())
	}
	return s.Time(ring.Proven(r))
}

// Evidence is what the router shows with its entry for a pass.
func (l *Log) Evidence(p wire.Pass) wire.Evidence {
	was := &l.past
	ago := func(q wire.Pass) uint8 { return uint8(min(max(p-q, 0), wire.Distant)) }
	return wire.Evidence{Name: was.name, Settled: ago(was.settled), Proved: ago(was.newest()), Shape: was.proofs[0].shape, Held: ago(was.held)}
}

// Standing is how a pass is to take the router, if no new gap has opened since its last proof.
func (l *Log) Standing(s env.Schedule, p wire.Pass) (standing wire.Standing, blurred bool) {
	start := s.Time(p).Add(-s.Epoch)
	blurred = l.resumed > start || l.failed > max(start, l.excusedFrom)
	switch {
	case l.past.started > s.Time(p).Add(-2*s.Blur()): // its router's last process may be in this pass, and a joiner is missed if it is not counted an epoch later
		return wire.Out, blurred
	case l.past.started > start:
		return wire.Joining, blurred
	case l.out > start:
		return wire.Out, blurred
	case l.doubt > start:
		return Worse(wire.In, wire.InDoubt, blurred), blurred
	}
	return wire.In, blurred
}

// Away reports whether the router has a gap in the epoch of a pass, and whether it spent every such gap alone or with very few.
func (l *Log) Away(s env.Schedule, p wire.Pass) (away, alone bool) {
	start := s.Time(p).Add(-s.Epoch)
	return max(l.out, l.doubt) > start, l.estranged <= start
}

// Rejoining reports whether the epoch of a pass began so soon after the router came back with others that some of them may still be out.
func (l *Log) Rejoining(s env.Schedule, p wire.Pass) bool {
	return l.estranged.Add(s.Part(8)) > s.Time(p).Add(-s.Epoch)
}

// Size is that of the last pass that the router was with.
func (l *Log) Size() uint32 { return l.size }

// Redate moves the start of the process, when mesh time has moved by less than a leap.
func (l *Log) Redate(started meshtime.Time) { l.past.started = started }

// Started is when the process began.
func (l *Log) Started() meshtime.Time { return l.past.started }
