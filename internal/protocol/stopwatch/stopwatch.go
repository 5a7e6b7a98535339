// Package stopwatch measures how long a router was off, by the uptimes of the peers that ran on.
//
// A mesh keeps one stopwatch, which no clock sets. Its name is random, so none that is started after a power cut of all can pass for it.
// Nothing in a pass depends on it. See journal/ages-of-values.md.
package stopwatch

import (
	"cmp"
	"math"
	"math/rand/v2"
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
	// youngEpochs are enough for one name to reach millions, at two replies an epoch.
	youngEpochs = 24
	never       = time.Duration(math.MaxInt64)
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
	// sharedAt is when it last took a stopwatch, or found that shared.
	sharedAt time.Duration
	votes    []vote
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

// New has no stopwatch until it hears of one, or starts one. The process's id seeds the names.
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

// Hear takes a full reply to a probe. A router starts a stopwatch if its peers have none, or have long had none that it may take.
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
	if w.shared() {
		w.sharedAt = now
	}
	switch zero := v.zero - trip/2; {
	case w.yieldsTo(v, now):
		w.take(account{v.name, zero, now - zero}, now)
	case len(w.votes) >= witnesses && (w.stranded(now) || w.name == 0 && len(w.bearers(account{})) == len(w.votes)):
		name := rand.NewPCG(uint64(w.id), uint64(now)).Uint64()
		w.take(account{name: cmp.Or(name&wire.StopwatchNames, 1), zero: now}, now)
	}
	if w.name != 0 {
		w.steer(now)
	}
	if held := w.bearers(w.account); w.name != 0 && len(held) >= witnesses {
		w.witnessedFrom = min(w.witnessedFrom, held[witnesses-1])
	}
}

func (w *Watch) take(a account, now time.Duration) {
	w.account, w.witnessedFrom, w.sharedAt = a, never, now
}

// yieldsTo lets the older prevail, or the lesser name among the young, whose order must be the same on all routers.
// Only a young stopwatch is taken from fewer than three, so none lives on through an uptime that stood still.
func (w *Watch) yieldsTo(v vote, now time.Duration) bool {
	switch {
	case v.name == 0 || v.name == w.name:
		return false
	case w.young(w.account, now) && w.young(v.account, now):
		return v.name < w.name
	case len(w.bearers(v.account)) < witnesses:
	case !w.shared():
		return true
	case w.agree(v.zero, w.zero):
		return v.name < w.name
	default:
		return v.zero < w.zero
	}
	return w.young(v.account, now) && (w.name == 0 || w.stranded(now))
}

func (w *Watch) young(a account, now time.Duration) bool {
	return a.name != 0 && now-a.zero < youngEpochs*w.schedule.Part(1)
}

// shared reports whether the router and its peers are enough to pass its stopwatch on.
func (w *Watch) shared() bool { return w.name != 0 && len(w.bearers(w.account))+1 >= witnesses }

func (w *Watch) stranded(now time.Duration) bool {
	return !w.young(w.account, now) && now-w.sharedAt > votingEpochs*w.schedule.Part(1)
}

// bearers lists since when each peer that agrees with an account has held it, in order.
func (w *Watch) bearers(a account) (held []time.Duration) {
	for _, v := range w.votes {
		if v.name == a.name && w.agree(v.nearest(a.zero), a.zero) {
			held = append(held, v.held)
		}
	}
	slices.Sort(held)
	return held
}

func (w *Watch) agree(a, b time.Duration) bool { return (a - b).Abs() <= w.schedule.SlotLength() }

// steer follows the median of the peers and the router itself. If that is far off, some uptime has gone wrong, and it gives its copy up.
func (w *Watch) steer(now time.Duration) {
	zeros := []time.Duration{w.zero}
	for _, v := range w.votes {
		if v.name == w.name {
			zeros = append(zeros, v.nearest(w.zero))
		}
	}
	slices.Sort(zeros)
	if zero := min(max(w.zero, zeros[(len(zeros)-1)/2]), zeros[len(zeros)/2]); w.agree(zero, w.zero) {
		w.zero = zero
	} else {
		w.take(account{}, now)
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
