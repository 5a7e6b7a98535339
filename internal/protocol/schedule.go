package protocol

import "time"

// Schedule places a mesh's epochs in time: each lasts Epoch, and one ends every Step.
// Outside the engines, nothing else turns an id into a time or a time into an id.
type Schedule struct{ Epoch, Step time.Duration }

// Schedule is the one that the engine's ids follow.
func (c *Config) Schedule() Schedule {
	if c.Step == 0 {
		return Schedule{c.Epoch, c.Epoch / 2}
	}
	return Schedule{c.Epoch, c.Step}
}

// End is when an epoch ends.
func (s Schedule) End(e EpochID) time.Time { return time.Unix(0, int64(e)*int64(s.Step)).UTC() }

// Start is when it starts.
func (s Schedule) Start(e EpochID) time.Time { return s.End(e).Add(-s.Epoch) }

// EndedBy is the newest epoch that has ended by t.
func (s Schedule) EndedBy(t time.Time) EpochID { return EpochID(t.UnixNano() / int64(s.Step)) }

// Date counts half epochs of mesh time since 1970, whatever the step.
// Disks and signed documents hold dates and never ids, so they keep their meaning when the step changes.
type Date = int64

// Date is the newest date that has come when an epoch ends. What holds from a date holds for e if that is at most Date(e).
func (s Schedule) Date(e EpochID) Date { return s.DateAt(s.End(e)) }

// DateAt is the newest date that has come by t.
func (s Schedule) DateAt(t time.Time) Date { return t.UnixNano() / int64(s.Epoch/2) }

// TimeOf is when a date comes.
func (s Schedule) TimeOf(d Date) time.Time { return time.Unix(0, d*int64(s.Epoch/2)).UTC() }

// FirstFrom is the first epoch to end on a date or after it.
func (s Schedule) FirstFrom(d Date) EpochID { return s.EndedBy(s.TimeOf(d).Add(s.Step - 1)) }
