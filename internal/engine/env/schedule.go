package env

import (
	"time"

	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// passesPerEpoch is the fewest. Passes are all that proves a router present, and two of them must fit in the E/4 that an absence may last unnoticed.
const passesPerEpoch = 12

// Schedule places passes in mesh time. Every epoch's end has one. Where the step is long there are more between them, which answer nothing.
type Schedule struct {
	mesh.Schedule
	// Period is the time from one pass to the next.
	Period  time.Duration
	perStep int64
}

// NewSchedule divides a mesh's step into passes.
func NewSchedule(s mesh.Schedule) Schedule {
	perStep := (passesPerEpoch + s.Steps() - 1) / s.Steps()
	return Schedule{Schedule: s, Period: s.Step / time.Duration(perStep), perStep: int64(perStep)}
}

// Part is the epoch divided by a number.
func (s Schedule) Part(divisor int) time.Duration { return s.Epoch / time.Duration(divisor) }

// Blur is how near an epoch's start or end an event may count either way.
func (s Schedule) Blur() time.Duration { return s.Part(30) }

// LongGap is the longest absence that an epoch may overlook, less a margin for clocks.
func (s Schedule) LongGap() time.Duration { return s.Part(4) - s.Part(480) }

// Passes is the number of passes that it takes to fill a time.
func (s Schedule) Passes(d time.Duration) wire.Pass { return wire.Pass((d + s.Period - 1) / s.Period) }

// Time is the moment that a pass is about: the end of its epoch, if it has one.
func (s Schedule) Time(p wire.Pass) meshtime.Time {
	steps, rest := int64(p)/s.perStep, int64(p)%s.perStep
	return meshtime.Time(steps*int64(s.Step) + rest*int64(s.Period))
}

// At is the newest pass whose Time has come by t.
func (s Schedule) At(t meshtime.Time) wire.Pass {
	steps, rest := int64(t)/int64(s.Step), int64(t)%int64(s.Step)
	return wire.Pass(steps*s.perStep + min(rest/int64(s.Period), s.perStep-1))
}

// EpochOf is the epoch that a pass answers for. If there is none, it is the last one before.
func (s Schedule) EpochOf(p wire.Pass) (e meshtime.EpochID, answers bool) {
	return meshtime.EpochID(int64(p) / s.perStep), int64(p)%s.perStep == 0
}

// PassOf is the pass that answers for an epoch.
func (s Schedule) PassOf(e meshtime.EpochID) wire.Pass { return wire.Pass(int64(e) * s.perStep) }

// Opens is when routers begin to submit: inside the blur, with E/120 to spare for a clock that is ahead.
func (s Schedule) Opens(p wire.Pass) meshtime.Time { return s.Time(p).Add(-s.Part(40)) }

// Opened is the newest pass that has opened by t.
func (s Schedule) Opened(t meshtime.Time) wire.Pass { return s.At(t.Add(s.Part(40))) }

// Overdue is when a router that still has no acknowledgement says so. Half of its tries are left, and time to unsay it.
func (s Schedule) Overdue(p wire.Pass) meshtime.Time { return s.Time(p).Add(s.Part(120)) }

// Closes is when keepers stop taking entries. A router that fails after the blur must be held by then.
func (s Schedule) Closes(p wire.Pass) meshtime.Time { return s.Time(p).Add(s.Part(34)) }
