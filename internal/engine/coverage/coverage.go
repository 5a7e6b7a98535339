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
	// started is 0 where a keeper judges.
	started       meshtime.Time
	name          uint16
	settled, held wire.Pass
	// proofs are the last passes since settled, the latest first, with one for each shape.
	proofs [3]proof
}

type proof struct {
	pass  wire.Pass
	shape uint16
}

func (was *past) add(r wire.Ring) {
	if shape := max(uint16(r.Shape), 1); was.proofs[0].shape != shape {
		was.proofs = [...]proof{{shape: shape}, was.proofs[0], was.proofs[1]}
	}
	was.proofs[0].pass = max(was.proofs[0].pass, r.Pass)
}

// newest is the last pass that the router knows of.
func (was *past) newest() wire.Pass { return max(was.settled, was.proofs[0].pass) }

// proved is the last pass that the router has in common with a ring that is kin. An unsettled one may have been of another side.
func (was *past) proved(r wire.Ring) wire.Pass {
	last := was.settled
	if was.name == uint16(r.Name) && r.Name != r.Shape { // the far side of a one-way cut may have settled one more
		last = min(last, max(ring.Settled(r), ring.Shared(r, last, was.name)))
	}
	for _, p := range was.proofs {
		if p.shape != 0 {
			last = max(last, ring.Shared(r, p.pass, p.shape))
		}
	}
	return last
}

// Judge says what a ring makes of the time from a router's evidence, as sent for a pass, until now.
func Judge(s env.Schedule, e wire.Evidence, p wire.Pass, r wire.Ring, now meshtime.Time) wire.Standing {
	was := past{name: e.Name, settled: p - wire.Pass(e.Settled), held: p - wire.Pass(e.Held)}
	was.proofs[0] = proof{p - wire.Pass(e.Proved), e.Shape}
	return was.judge(s, r, now)
}

func (was *past) judge(s env.Schedule, r wire.Ring, now meshtime.Time) wire.Standing {
	if !was.kin(r) {
		// Both rings have settled apart, unless this one has not been working, or one keeper has settled a pass that the others never ended.
		forked := was.name == uint16(r.Parent) && was.settled <= r.Renamed+1
		if !forked && ring.Proven(r) >= was.settled-s.Passes(s.Part(4)) && r.Strained < was.settled {
			return wire.Out
		}
		return wire.InDoubt
	}
	// A pass that has ended shows that its seats were connected when it closed. While all are settled, so does each acknowledgement.
	proved := was.proved(r)
	since, unbroken := max(s.Closes(proved), was.started), r.Run != 0 && r.Run <= proved && proved == was.newest()
	if unbroken {
		since = max(since, s.Opens(min(was.held, r.Pass)))
	}
	// An outcome comes with the acknowledgement of the next pass, so the router may have been in that one, and in the ring's last.
	reached := max(proved+1, was.held)
	switch {
	case time.Duration(now-since) <= s.LongGap():
		return wire.In
	case ring.Proven(r)-1 > reached && r.Strained < reached, unbroken && r.Pass > reached && r.Strained < proved && time.Duration(now-s.Opens(r.Pass)) <= s.LongGap():
		return wire.Out
	}
	return wire.InDoubt
}

// kin is ring.Kin for a router. One that is a pass ahead may know the ring by the name that it is about to take.
func (was *past) kin(r wire.Ring) bool {
	return was.name == 0 || was.name == uint16(r.Name) || was.name == uint16(r.Shape) || was.name == uint16(r.Parent) && was.settled <= r.Renamed
}

// Excuses reports whether a ring lets a router's own evidence of a fault stand in a pass. While loss is general, every router has some.
func Excuses(s env.Schedule, r wire.Ring, p wire.Pass) bool { return r.Strained < p-s.Passes(s.Epoch) }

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
