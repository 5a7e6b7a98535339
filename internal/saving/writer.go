package saving

import (
	"sync/atomic"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/store"
)

// A router writes up to these many bytes a day unasked. Each kind of fact has a ration of its own, so none waits for another.
const (
	// countRation is over 300 entries: twice the changes in a mesh of 100 of which 6% leave or join each hour.
	countRation store.Ration = 768 << 10
	// contactRation renews a list of 256 about every three hours.
	contactRation store.Ration = 128 << 10
	// historyRation is 30 entries of the reference mesh at 4 million, of which a calm day takes four.
	historyRation store.Ration = 256 << 10
)

// The wait after a failed write grows from the first of these to the second.
const (
	firstRetry = time.Second
	lastRetry  = 2 * time.Hour
)

// writer is one process's attempts on one log.
type writer struct {
	// spentAt is when the log's budgets were loaded or last charged.
	spentAt, retryAt protocol.Instant
	// retryIn is the wait that followed the last write, if that failed.
	retryIn time.Duration
	delayed atomic.Bool
}

// wrote notes the outcome of a write, and reports whether it is to be charged.
func (w *writer) wrote(err error, now protocol.Instant) (charged bool) {
	switch { // the store reports a fault
	case err == nil:
		w.spentAt, w.retryIn = now, 0
	case store.NoRoom(err):
		w.retryIn = min(2*w.retryIn+firstRetry, lastRetry)
	default: // This may have worn the flash, and attempts must not empty the budget.
		w.spentAt, w.retryIn = now, min(30*w.retryIn+firstRetry, lastRetry)
	}
	w.retryAt = now + w.retryIn
	return !store.NoRoom(err)
}

// Hurry ends the wait after a failed write, for a process that is about to stop.
func (w *writer) Hurry() { w.retryAt = 0 }

// Delayed reports whether a write is waiting for its budget. Any goroutine may ask.
func (w *writer) Delayed() bool { return w.delayed.Load() }
