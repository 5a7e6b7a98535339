// Package logqueue keeps a log whose reader has stalled from holding up those who write to it.
package logqueue

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

// capacity is in lines. A node logs a problem only as it begins and ends, so this lasts for days.
const capacity = 256

// entry is a line, or a request to be told when all before it has been written.
type entry struct {
	line    []byte
	reached chan struct{}
}

// A Queue is a writer that never waits. Each Write is one line.
type Queue struct {
	to      io.Writer
	entries chan entry
	lost    atomic.Uint32
}

// New returns a queue in front of a writer. Nothing gets there without Drain.
func New(to io.Writer) *Queue { return &Queue{to: to, entries: make(chan entry, capacity)} }

// Write queues a line, or counts it as lost if the queue is full.
func (q *Queue) Write(line []byte) (int, error) {
	select {
	case q.entries <- entry{line: bytes.Clone(line)}:
	default:
		q.lost.Add(1)
	}
	return len(line), nil
}

// Drain passes lines on for ever. When it has caught up after a loss, it says how many were lost.
func (q *Queue) Drain(report func(lines uint32)) {
	for e := range q.entries {
		if e.reached != nil {
			close(e.reached)
		} else {
			_, _ = q.to.Write(e.line) // there is nowhere else to say so
		}
		if len(q.entries) == 0 && q.lost.Load() > 0 {
			report(q.lost.Swap(0))
		}
	}
}

// Flush waits until the lines queued so far have been written, but for no longer than patience.
func (q *Queue) Flush(patience time.Duration) {
	reached, late := make(chan struct{}), time.After(patience)
	select {
	case q.entries <- entry{reached: reached}:
	case <-late:
		return
	}
	select {
	case <-reached:
	case <-late:
	}
}
