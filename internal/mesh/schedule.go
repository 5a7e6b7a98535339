package mesh

import (
	"cmp"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// Schedule places a mesh's epochs in time: each lasts Epoch, and one ends every Step.
// Outside the engines, nothing else turns an id into a time or a time into an id.
type Schedule struct{ Epoch, Step time.Duration }

// Halved is the schedule in which an epoch ends every half epoch.
func Halved(epoch time.Duration) Schedule { return Schedule{epoch, epoch / 2} }

// Schedule is the one that the mesh's ids follow.
func (f *File) Schedule() Schedule {
	return Schedule{f.Epoch, cmp.Or(f.Step, f.Engine.DefaultStep(f.Epoch))}
}

// Steps is how many epochs end in the length of one.
func (s Schedule) Steps() int { return int(s.Epoch / s.Step) }

// End is when an epoch ends.
func (s Schedule) End(e meshtime.EpochID) time.Time {
	return time.Unix(0, int64(e)*int64(s.Step)).UTC()
}

// Start is when it starts.
func (s Schedule) Start(e meshtime.EpochID) time.Time { return s.End(e).Add(-s.Epoch) }

// EndedBy is the newest epoch that has ended by t.
func (s Schedule) EndedBy(t time.Time) meshtime.EpochID {
	return meshtime.EpochID(t.UnixNano() / int64(s.Step))
}

// Date counts half epochs of mesh time since 1970, whatever the step.
// Disks and signed documents hold dates and never ids, so they keep their meaning when the step changes.
type Date = int64

// Date is the newest date that has come when an epoch ends. What holds from a date holds for e if that is at most Date(e).
func (s Schedule) Date(e meshtime.EpochID) Date {
	steps := int64(s.Steps())
	return int64(e)/steps*2 + int64(e)%steps*2/steps
}

// DateAt is the newest date that has come by t.
func (s Schedule) DateAt(t time.Time) Date { return t.UnixNano() / int64(s.Epoch/2) }

// TimeOf is when a date comes.
func (s Schedule) TimeOf(d Date) time.Time { return time.Unix(0, d*int64(s.Epoch/2)).UTC() }

// FirstFrom is the first epoch to end on a date or after it.
func (s Schedule) FirstFrom(d Date) meshtime.EpochID {
	// The date is split, so that under two steps none that a signer can write overflows.
	steps := int64(s.Steps())
	return meshtime.EpochID(d/2*steps + (d%2*steps+1)/2)
}
