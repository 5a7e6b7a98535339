package envelope

import "time"

// A tick is mesh time in 128ths of an epoch, and a period is mesh time in halves.
type (
	tick   int64
	period int64
)

// A header has the low bits of a tick or a period, which span two epochs. They are read as up to half an epoch
// ahead, for a clock that is, and so as at least one epoch behind, for a slow line.
const (
	ticksPerEpoch  = 128
	ticksPerPeriod = ticksPerEpoch / 2
)

func tickAt(t time.Time, epoch time.Duration) tick {
	return tick(t.UnixNano() / int64(epoch/ticksPerEpoch))
}

func (t tick) period() period { return period(t / ticksPerPeriod) }

// earliest and latest are the ends of the window in which a datagram must have been sealed, to be bound at t.
func (t tick) earliest() tick { return t.latest() - 2*ticksPerEpoch + 1 }
func (t tick) latest() tick   { return t + ticksPerPeriod }

// InWindow reports whether a long datagram sealed at one mesh time can be bound at another. For a short one, both are rounded to half an epoch.
func InWindow(sealed, opened time.Time, epoch time.Duration) bool {
	sent, now := tickAt(sealed, epoch), tickAt(opened, epoch)
	return now.earliest() <= sent && sent <= now.latest()
}
