package daemon

import (
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

// watchdog notices that the process did not run: whenever that held up a timer, a datagram or a step
// for longer than its tolerance, and so always if it lasted an eighth of an epoch.
// A shorter stop that holds up nothing changes nothing, so the loop need not wake only to show that it runs.
type watchdog struct {
	// tolerance is less than the protocol takes for a pause.
	tolerance time.Duration
	// longestSleep is how long the loop may go without a step.
	longestSleep time.Duration

	lastRan protocol.Instant
	// lastRead is when a datagram was last read, or a stop reported. What a datagram has waited until then was not for a new stop.
	lastRead protocol.Instant
	stalls   uint64
}

// newWatchdog lets only seats sleep long. A stop is reported from the last wake on, and the mixers take a blur from that moment.
func newWatchdog(epoch time.Duration, engine mesh.Engine) watchdog {
	w := watchdog{tolerance: epoch / 64, longestSleep: epoch / 64}
	if datesArrivals && engine == mesh.Seats {
		w.longestSleep = epoch/8 - w.tolerance
	}
	return w
}

// lost returns for how long the process may have been stopped before now, or 0 if it came in time for what was due.
// A stop can have begun right after the last sign of life, so the whole gap counts: no stop is reported as shorter than it was.
func (w *watchdog) lost(now, due protocol.Instant) time.Duration {
	gap := now - w.lastRan
	w.lastRan = now
	if min(gap, now-due) <= w.tolerance {
		return 0
	}
	return w.report(now, gap)
}

// lostBefore is the same for a datagram that has just been read. Any stop that it reports was too short to hold up the loop's timer.
func (w *watchdog) lostBefore(now protocol.Instant, waited func() time.Duration) time.Duration {
	unread := now - w.lastRead
	if w.lastRead = now; unread > w.tolerance {
		unread = min(unread, waited())
	}
	if unread <= w.tolerance {
		return 0
	}
	return w.report(now, unread)
}

func (w *watchdog) report(now protocol.Instant, lost time.Duration) time.Duration {
	w.stalls++
	w.lastRead = now
	return lost
}
