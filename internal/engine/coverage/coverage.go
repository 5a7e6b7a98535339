// Package coverage decides whether an epoch covers a router: evidence goes in, and in, out or in doubt comes out. It is pure.
//
// A router is in if no stretch of E/4 lacks a proof that it was with its ring. It is out if it has such a gap, and the ring settled
// passes without it meanwhile: only a fault of its own line or process can cause that. With a gap and no such passes it is in doubt.
package coverage

import (
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// past is wire.Evidence in whole passes.
type past struct {
	name                  uint16
	settled, proved, held wire.Pass
}

// Judge says what a ring makes of the time from a router's evidence, as sent for a pass, until now.
func Judge(s env.Schedule, e wire.Evidence, p wire.Pass, r wire.Ring, now meshtime.Time) wire.Standing {
	was := past{e.Name, p - wire.Pass(e.Settled), p - wire.Pass(e.Proved), p - wire.Pass(e.Held)}
	return was.judge(s, r, now)
}

func (was past) judge(s env.Schedule, r wire.Ring, now meshtime.Time) wire.Standing {
	if !was.kin(r) {
		// Both rings have settled apart, unless this one has not been working.
		if ring.Proven(r) >= was.settled-s.Passes(s.Part(4)) {
			return wire.Out
		}
		return wire.InDoubt
	}
	// A pass that has ended shows that its seats were connected when it closed. While all are settled, so does each acknowledgement.
	since := s.Closes(was.proved)
	if r.Run != 0 && r.Run <= was.settled {
		since = max(since, s.Opens(min(was.held, r.Pass)))
	}
	missed := ring.Proven(r)-1 > max(was.settled+1, was.held)
	if missed { // whoever it was with meanwhile, it was not this ring
		since = min(since, max(s.Closes(was.settled), s.Opens(was.held)))
	}
	switch {
	case time.Duration(now-since) <= s.LongGap():
		return wire.In
	case missed:
		return wire.Out
	}
	return wire.InDoubt
}

// kin is ring.Kin for a router. One that is a pass ahead may know the ring by the name that it is about to take.
func (was past) kin(r wire.Ring) bool {
	return was.name == 0 || was.name == uint16(r.Name) || was.name == uint16(r.Shape) || was.name == uint16(r.Parent) && was.settled <= r.Renamed
}

// Worse combines two judgements of one router. Whichever lets the epoch leave it out decides.
func Worse(a, b wire.Standing, blurred bool) wire.Standing {
	switch {
	case a == wire.Joining:
		return a
	case a == wire.Out || b == wire.Out:
		return wire.Out
	case a == wire.In && b == wire.In:
		return wire.In
	case blurred:
		return wire.Out
	}
	return wire.InDoubt
}
