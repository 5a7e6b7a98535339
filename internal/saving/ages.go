package saving

import (
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

// After promptAgeWrites since the record was set, a clock that keeps leaping costs the flash one write in slowAgeWrite.
const promptAgeWrites, slowAgeWrite = 16, 12 * time.Hour

// A change of the stopwatch has a ration of its own, so that it cannot delay a date or an expiry.
const promptMarkWrites = 4

// Ages is what the disk knows of how old the record's values are.
type Ages struct {
	// Confirms, if set, reports whether a time service agrees with mesh time.
	Confirms      func(meshTime time.Time) bool
	Process       mesh.Process
	Saved         mesh.StoredRecord
	writes, marks int
	writtenAt     protocol.Instant
	confirmed     bool
}

// Moment is the present, for a write of the record by a process that has or has not had a link yet.
func (a *Ages) Moment(node protocol.Engine, now protocol.Instant, linked bool) mesh.Moment {
	a.Process.Alone = !linked && Isolated(node.Status(now))
	m := node.Moment(now)
	m.Confirmed = a.Confirms != nil && a.Confirms(m.Time)
	return m
}

// Confirmed notes that a changed record is on disk.
func (a *Ages) Confirmed(stored mesh.StoredRecord) {
	a.Saved, a.writes, a.marks, a.confirmed = stored, 0, 0, true
}

// HasConfirmed reports whether this process has confirmed a record. An earlier one's sync may have failed.
func (a *Ages) HasConfirmed() bool { return a.confirmed }

// Renew replaces Saved, and reports that it is to be written, if the time has become known or has leapt, a value has expired, or the stopwatch is new.
func (a *Ages) Renew(r mesh.Record, q *mesh.Questions, now mesh.Moment, epoch time.Duration, stopping bool) bool {
	stored := r.Stored(now, a.Process)
	due := stored.Redates(a.Saved, epoch/30) || stored.ExpiredSince(a.Saved, q)
	switch rested := stopping || now.Uptime-a.writtenAt >= slowAgeWrite; {
	case due && (rested || a.writes < promptAgeWrites):
		a.writes++
	case (rested || a.marks < promptMarkWrites) && stored.Remarks(a.Saved, q, now, epoch/12):
		a.marks++
	default:
		return false
	}
	a.Saved, a.writtenAt = stored, now.Uptime
	return true
}
