package saving

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// longestUnwritten is how long a router that answers can go without writing its history.
const longestUnwritten = 7 * time.Hour

// Lived is a moment of a router's life. It tells a later process which mesh times the router may have been through, and so taken packets in.
type Lived struct {
	At time.Time `json:"at"`
	// Run is the start of the run of mesh time, or 0 if that is not known yet.
	Run       uint64        `json:"run,omitempty"`
	Boot      string        `json:"boot,omitempty"`
	SinceBoot time.Duration `json:"since_boot,omitempty"`
	// Confirmed is set if a time service agreed with At.
	Confirmed bool `json:"confirmed,omitempty"`
	// Again is set while the router is going through times for a second time, to their end.
	Again time.Time `json:"again,omitzero"`
}

// Until is the latest mesh time that a process which saved l may have reached. next began at that time, boot and uptime, and knows of that run.
func (l Lived) Until(next Lived, historyAt time.Time) time.Time {
	until := later(l.At, historyAt).Add(longestUnwritten)
	switch {
	case l.At.IsZero():
		return time.Time{}
	case l.Boot != "" && l.Boot == next.Boot:
		until = l.At.Add(next.SinceBoot - l.SinceBoot)
	case l.Run != 0 && meshtime.SameRun(l.Run, next.Run): // some peer has kept the time since
		until = l.At
	case l.Confirmed && next.Confirmed: // both are the true time, which has only gone on
		until = later(l.At, next.At)
	}
	return later(until, l.Again)
}

// Repeating notes how long the times that follow l are ones that the router has been through.
// It keeps no more than a power cut would bring, so that a clock that was once years ahead is forgotten.
func (l Lived) Repeating(until time.Time) Lived {
	if until.After(l.At) {
		l.Again = slices.MinFunc([]time.Time{until, l.At.Add(longestUnwritten)}, time.Time.Compare)
	}
	return l
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }
