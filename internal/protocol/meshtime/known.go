package meshtime

import "time"

// earliest is the start of 2025, before this program was written. Mesh time that no clock has set runs from 1970, and never gets there.
const earliest = Time(1_735_689_600 * time.Second)

// Known reports whether t is a date. If not, it only counts from some router's start: it may
// repeat after the next power cut, and says nothing beside a date or a time of an earlier process.
func (t Time) Known() bool { return t >= earliest }

// Known is Time.Known for a reading of a wall clock or of mesh time.
func Known(t time.Time) bool { return !t.Before(time.Unix(0, int64(earliest))) }

// Known is Time.Known for the epoch's end, in a mesh whose epochs have the given length.
func (e EpochID) Known(length time.Duration) bool { return Schedule(length).End(e).Known() }
