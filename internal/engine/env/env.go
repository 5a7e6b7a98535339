// Package env is what every room of the engine shares: the router's name, the time, chance and timers.
package env

import (
	"math"
	"math/rand/v2"
	"time"

	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// Never is later than any instant.
const Never = time.Duration(math.MaxInt64)

// LongAgo is earlier than any instant, and can be subtracted from one.
const LongAgo = time.Duration(math.MinInt64 / 2)

// Env belongs to one router.
//
// There is no list of timers. After every event each room looks at all that it waits for, and Due notes the earliest.
type Env struct {
	Schedule
	ID wire.ID
	// Now is the monotonic clock, and Mesh the mesh time at that instant.
	Now  time.Duration
	Mesh meshtime.Time
	// Wake is the earliest instant that Due has been asked about in vain since it was last reset.
	Wake time.Duration
	Rand *rand.Rand
	// Trace is nil unless the lab follows this router.
	Trace func(format string, args ...any)
}

// New is the Env of a process. Its id seeds every random choice.
func New(id wire.ID, s Schedule) Env {
	return Env{Schedule: s, ID: id, Rand: rand.New(rand.NewPCG(uint64(id), 0)), Wake: Never}
}

// Due reports whether an instant has come, and asks to be woken then if not.
func (e *Env) Due(at time.Duration) bool {
	if at > e.Now {
		e.Wake = min(e.Wake, at)
	}
	return at <= e.Now
}

// Reached is Due for a mesh time.
func (e *Env) Reached(t meshtime.Time) bool { return e.Due(e.Instant(t)) }

// Instant converts a mesh time that is near the present.
func (e *Env) Instant(t meshtime.Time) time.Duration { return e.Now + time.Duration(t-e.Mesh) }

// Every reports whether a repeating timer is due, and if so sets it again.
func (e *Env) Every(timer *time.Duration, period time.Duration) bool {
	if !e.Due(*timer) {
		return false
	}
	*timer = e.Now + max(period, 1)
	e.Due(*timer)
	return true
}

// Since is the time since an instant.
func (e *Env) Since(at time.Duration) time.Duration { return e.Now - at }

// stampPart of an epoch is the unit of a Stamp, which then wraps after six epochs.
const stampPart = 9600

// Stamp is the clock, for a reply to echo. It is never 0.
func (e *Env) Stamp() uint16 { return max(uint16(e.Now/e.Part(stampPart)), 1) }

// Trip is the time since a Stamp.
func (e *Env) Trip(echo uint16) time.Duration {
	return time.Duration(e.Stamp()-echo) * e.Part(stampPart)
}

// Within draws a time from 0 up to d.
func (e *Env) Within(d time.Duration) time.Duration {
	return time.Duration(e.Rand.Int64N(int64(max(d, 1))))
}

// Current is the newest pass that has opened.
func (e *Env) Current() wire.Pass { return e.Opened(e.Mesh) }

// Tracef tells the lab of a decision.
func (e *Env) Tracef(format string, args ...any) {
	if e.Trace != nil {
		e.Trace(format, args...)
	}
}

// Sample draws up to so many items that stand together, from a random place on, into a new slice.
func Sample[T any](e *Env, all []T, most int) []T {
	drawn := make([]T, 0, min(most, len(all)))
	if len(all) == 0 {
		return drawn
	}
	for first := e.Rand.IntN(len(all)); len(drawn) < cap(drawn); {
		drawn = append(drawn, all[(first+len(drawn))%len(all)])
	}
	return drawn
}
