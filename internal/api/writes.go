package api

import (
	"fmt"
	"net/http"
	"time"

	"tidepool.example/tidepool"
)

const (
	// maxWrites may be with the node at once. A hung disk can hold no more of a listener's places.
	maxWrites = maxConnections / 4
	// queueTimeout leaves a write that gets its turn most of writeTimeout.
	queueTimeout = writeTimeout / 3
	// diskTimeout leaves the time to say that a write has not ended.
	diskTimeout = writeTimeout - time.Second
)

// writeQueue holds an item for each write that is with the node.
type writeQueue chan struct{}

func newWriteQueue() writeQueue { return make(writeQueue, maxWrites) }

func (q writeQueue) inTurn(serve endpoint) endpoint {
	return func(r *http.Request, body []byte) (reply, error) {
		late := time.After(diskTimeout)
		if !q.enter(r) {
			return reply{}, fail(http.StatusInternalServerError, "earlier writes are still waiting for the disk; nothing was changed")
		}
		var out reply
		done := make(chan error, 1)
		go func() {
			var err error
			out, err = serve(r, body)
			<-q
			done <- err
		}()
		select {
		case err := <-done:
			return out, err
		case <-late:
			return reply{}, fmt.Errorf("the write is still waiting for the disk, so %w", tidepool.ErrOutcomeUnknown)
		}
	}
}

// enter waits for a turn, during which the gate may give the connection's place to another.
func (q writeQueue) enter(r *http.Request) bool {
	select {
	case q <- struct{}{}: // also for a client that has closed its sending half, which ends the context
		return true
	default:
	}
	if place, gated := r.Context().Value(placeKey{}).(place); gated {
		place.gate.waitFor(place.conn, nil)
		defer place.gate.work(place.conn)
	}
	select {
	case q <- struct{}{}:
		return true
	case <-r.Context().Done():
	case <-time.After(queueTimeout):
	}
	return false
}
