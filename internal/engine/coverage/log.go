package coverage

import (
	"cmp"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// maxProofs bounds the log while a ring does not settle. An epoch has at most 64 passes, and older proofs bear on none.
const maxProofs = 96

// Log is one router's evidence.
type Log struct {
	started meshtime.Time
	// past goes as far as the last settled pass, and proofs have the unsettled ones since.
	past   past
	proofs []proof
	// size is that of its ring's newest pass.
	size uint32
	// An epoch that starts before out leaves the router out, and one that starts before doubt has it in doubt.
	out, doubt meshtime.Time
	// blurred is when its own evidence last showed a fault of its line or process.
	blurred meshtime.Time
	// parted is the last settled pass that it knows of with company, if that is not past.settled.
	parted wire.Pass
	// estranged is the end of the last gap that it may have spent with many others.
	estranged meshtime.Time
}

// proof says that the router was with so many others at some time from the close of a pass until a moment.
type proof struct {
	pass  wire.Pass
	until meshtime.Time
	size  uint32
}

// NewLog is that of a process that started at some time. An absence is timed from then.
func NewLog(s env.Schedule, started meshtime.Time) Log {
	first := s.At(started - (s.Closes(0) - s.Time(0)))
	return Log{started: started, past: past{settled: first, proved: first}}
}

// Held notes that the router's seat holds its entry for a pass.
func (l *Log) Held(p wire.Pass) { l.past.held = max(l.past.held, p) }

// Moved notes that the router has found another seat. Nothing shows that the former was in the same ring.
func (l *Log) Moved() { l.past.held = 0 }

// Blurred notes a fault of the router's own line or process.
func (l *Log) Blurred(at meshtime.Time) { l.blurred = max(l.blurred, at) }

// Paused notes that the process has not run for a while, up to now.
func (l *Log) Paused(s env.Schedule, now meshtime.Time, d time.Duration) {
	if l.Blurred(now); d > s.LongGap() {
		l.out = max(l.out, now.Add(-s.Blur()/2))
	}
}

// Alone takes a pass of a router that has proof that nobody else is in reach. Only a pause can part it from such a side.
func (l *Log) Alone(r wire.Ring) {
	l.parted = cmp.Or(l.parted, l.past.settled)
	l.past = past{name: uint16(r.Name), settled: r.Pass, proved: r.Pass, held: r.Pass}
	l.proofs, l.size, l.doubt = nil, r.Size, 0
}

// Prove takes the ring of a keeper with which the router has just had a round trip.
func (l *Log) Prove(s env.Schedule, r wire.Ring, now meshtime.Time) {
	formerSize := l.size
	l.size = r.Size
	was, doubt := l.followProofs(s)
	// The absence ended before this proof. An epoch may overlap it by the blur.
	back := now.Add(-s.Blur() / 2)
	switch was.judge(s, r, now) {
	case wire.Out:
		l.out = max(l.out, back)
		l.noteGap(was, r, formerSize, back)
		l.past, l.proofs, doubt = past{name: uint16(r.Name), settled: ring.Settled(r), proved: r.Pass, held: l.past.held}, nil, 0
	case wire.InDoubt:
		doubt = back
		l.noteGap(was, r, formerSize, back)
	default:
	}
	switch last := len(l.proofs) - 1; {
	case r.Run != 0 || !was.kin(r):
		l.past = past{name: uint16(r.Name), settled: ring.Settled(r), proved: r.Pass, held: l.past.held}
		l.proofs, l.doubt = nil, max(l.doubt, doubt)
	case last < 0 || l.proofs[last].pass < r.Pass:
		l.proofs = append(l.proofs[max(last+2-maxProofs, 0):], proof{r.Pass, now, r.Size})
	}
}

// noteGap remembers a gap that the router may have spent with many: the ring has lost many since, or the router's former ring was no small one.
func (l *Log) noteGap(was past, r wire.Ring, formerSize uint32, back meshtime.Time) {
	if r.Fell > cmp.Or(l.parted, was.settled) || !was.kin(r) && formerSize > 1 && 125*formerSize >= r.Size {
		l.estranged = back
	}
	l.parted = 0
}

// followProofs goes through the unsettled passes, and returns how far they carry the router, and the end of the last gap between them.
// Such a pass may have been one of several. It counts if it had over half of the routers that the ring has now, as no other can have had.
func (l *Log) followProofs(s env.Schedule) (was past, doubt meshtime.Time) {
	was = l.past
	for _, p := range l.proofs {
		if 2*p.size <= l.size {
			continue
		}
		if time.Duration(p.until-s.Closes(was.proved)) > s.LongGap() {
			doubt = p.until.Add(-s.Blur() / 2)
		}
		was.proved = max(was.proved, p.pass)
	}
	return was, doubt
}

// Evidence is what the router shows with its entry for a pass.
func (l *Log) Evidence(s env.Schedule, p wire.Pass) wire.Evidence {
	was, _ := l.followProofs(s)
	ago := func(q wire.Pass) uint8 { return uint8(min(max(p-q, 0), wire.Distant)) }
	return wire.Evidence{Name: was.name, Settled: ago(was.settled), Proved: ago(was.proved), Held: ago(was.held)}
}

// Standing is how a pass is to take the router, if no new gap has opened since its last proof.
func (l *Log) Standing(s env.Schedule, p wire.Pass) (standing wire.Standing, blurred bool) {
	start := s.Time(p).Add(-s.Epoch)
	_, doubt := l.followProofs(s)
	blurred = l.blurred > start
	switch {
	case l.started > start:
		return wire.Joining, blurred
	case l.out > start:
		return wire.Out, blurred
	case max(l.doubt, doubt) > start:
		return Worse(wire.In, wire.InDoubt, blurred), blurred
	}
	return wire.In, blurred
}

// Away reports whether the router has a gap in the epoch of a pass, and whether it spent every such gap alone or with very few.
func (l *Log) Away(s env.Schedule, p wire.Pass) (away, alone bool) {
	start := s.Time(p).Add(-s.Epoch)
	_, doubt := l.followProofs(s)
	return max(l.out, l.doubt, doubt) > start, l.estranged <= start
}

// Started is when the process began.
func (l *Log) Started() meshtime.Time { return l.started }
