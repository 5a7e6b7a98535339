// Package stopwatch measures how long a router was off, by the uptimes of the peers that ran on.
//
// A mesh keeps one stopwatch, which no clock sets. Its name is random, so none that is started after a power cut of all can pass for it.
// Nothing in a pass depends on it. See journal/ages-of-values.md.
package stopwatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	// A span counts once so many peers have run through it. The uptime of one or two may have stood still, as a saved virtual machine's does.
	witnesses = 3
	// The last replies of so many peers steer, for votingEpochs.
	voters, votingEpochs = 8, 4
	never                = time.Duration(math.MaxInt64)
)

// Lap is what a stopwatch showed at one moment. The zero Lap is of none.
type Lap struct {
	Name uint64        `json:"name"`
	At   time.Duration `json:"at"`
}

// Reading is the present Lap.
type Reading struct {
	Lap
	// Witnessed is how far back enough peers have kept it, or 0.
	Witnessed time.Duration `json:"witnessed,omitzero"`
}

// Since is the time that has passed since an earlier lap, if the witnesses have run through all of it.
func (r Reading) Since(earlier Lap) (passed time.Duration, ok bool) {
	passed = r.At - earlier.At
	return passed, r.Name == earlier.Name && r.Witnessed > 0 && 0 <= passed && passed <= r.Witnessed
}

// Saved lets the next process of the same boot go on with a Watch.
type Saved struct {
	Reading
	Held time.Duration `json:"held"`
	// SinceBoot is the system's uptime at the reading.
	SinceBoot time.Duration `json:"since_boot"`
}

// Watch is one router's copy of the stopwatch. A nil Watch takes no part.
type Watch struct {
	id       wire.NodeID
	schedule meshtime.Schedule
	account
	// witnessedFrom is the earliest reading from which on enough peers are known to have held it.
	witnessedFrom time.Duration
	votes         []vote
}

// account is a stopwatch as one router has it.
type account struct {
	name uint64
	// zero is the process's uptime at which it showed 0. From the reading held on, that router's own uptime bears it out.
	zero, held time.Duration
}

// vote is a peer's account. The time on the way leaves its zero up to trip too late.
type vote struct {
	account
	peer     wire.Peer
	at, trip time.Duration
}

// nearest is the zero that the vote allows, and that differs least from another.
func (v vote) nearest(zero time.Duration) time.Duration {
	return min(max(zero, v.zero-v.trip-time.Millisecond), v.zero)
}

// New has no stopwatch until it hears of one, or starts one that is named after the process.
func New(id wire.NodeID, epoch time.Duration) *Watch {
	return &Watch{id: id, schedule: meshtime.Schedule(epoch), witnessedFrom: never}
}

// Read is the zero Reading while there is no stopwatch.
func (w *Watch) Read(now time.Duration) Reading {
	if w == nil || w.name == 0 {
		return Reading{}
	}
	at := now - w.zero
	return Reading{Lap{w.name, at}, at - min(w.witnessedFrom, at)}
}

// Tell is for a reply to a probe.
func (w *Watch) Tell(now time.Duration) *wire.Stopwatch {
	r := w.Read(now)
	if r.Name == 0 {
		return nil
	}
	return &wire.Stopwatch{Name: r.Name, At: r.At.Milliseconds(), Held: w.held.Milliseconds()}
}

// Hear takes a full reply to a probe. Of two stopwatches the lesser name prevails, so a router starts none while its peers have one.
func (w *Watch) Hear(from wire.Peer, told *wire.Stopwatch, now, trip time.Duration) {
	if w == nil || trip > w.schedule.SlotLength() {
		return
	}
	v := vote{peer: from, at: now, trip: trip}
	if told != nil {
		v.account = account{told.Name, now - time.Duration(told.At)*time.Millisecond, time.Duration(told.Held) * time.Millisecond}
	}
	w.votes = slices.DeleteFunc(w.votes, func(old vote) bool {
		return old.peer.ID == from.ID || old.peer.Addr == from.Addr || now-old.at > votingEpochs*w.schedule.Part(1)
	})
	w.votes = append(slices.Delete(w.votes, 0, max(len(w.votes)+1-voters, 0)), v)
	switch zero := v.zero - trip/2; {
	case v.name != 0 && (w.name == 0 || v.name < w.name):
		w.account, w.witnessedFrom = account{v.name, zero, now - zero}, never
	case w.name == 0 && len(w.votes) >= witnesses:
		w.account = account{name: cmp.Or(uint64(w.id)&wire.StopwatchNames, 1), zero: now}
	}
	if w.name != 0 {
		w.steer(now)
		w.countWitnesses()
	}
}

// steer follows the median of the peers and the router itself.
func (w *Watch) steer(now time.Duration) {
	zeros := []time.Duration{w.zero}
	for _, v := range w.votes {
		if v.name == w.name {
			zeros = append(zeros, v.nearest(w.zero))
		}
	}
	slices.Sort(zeros)
	zero := min(max(w.zero, zeros[(len(zeros)-1)/2]), zeros[len(zeros)/2])
	if !w.agree(zero, w.zero) { // some uptime has gone wrong, so the router vouches for no reading that either has shown
		w.held, w.witnessedFrom = max(w.held, now-min(zero, w.zero)), never
	}
	w.zero = zero
}

func (w *Watch) agree(a, b time.Duration) bool { return (a - b).Abs() <= w.schedule.SlotLength() }

func (w *Watch) countWitnesses() {
	var held []time.Duration
	for _, v := range w.votes {
		if v.name == w.name && w.agree(v.nearest(w.zero), w.zero) {
			held = append(held, v.held)
		}
	}
	if slices.Sort(held); len(held) >= witnesses {
		w.witnessedFrom = min(w.witnessedFrom, held[witnesses-1])
	}
}

// Saved is for a process whose uptime began so long after the boot.
func (w *Watch) Saved(now, began time.Duration) Saved {
	if w.name == 0 {
		return Saved{}
	}
	return Saved{w.Read(now), w.held, began + now}
}

// Resume is for a later process of the same boot.
func (w *Watch) Resume(s Saved, began time.Duration) {
	w.account = account{s.Name, s.SinceBoot - began - s.At, s.Held}
	if s.Witnessed > 0 {
		w.witnessedFrom = s.At - s.Witnessed
	}
}
