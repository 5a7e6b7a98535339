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
	// queueTimeout leaves a write that gets in most of writeTimeout.
	queueTimeout = writeTimeout / 3
	// turnTimeout includes that wait, and the one behind the others that are with the node.
	turnTimeout = 2 * queueTimeout
	// diskTimeout leaves the time to say that a write has not ended.
	diskTimeout = writeTimeout - time.Second
)

var (
	errQueued = fail(http.StatusInternalServerError, "earlier writes are still waiting for the disk; nothing was changed")
	errGone   = fail(http.StatusRequestTimeout, "the client did not show that it is still connected; nothing was changed")
)

// turn lets one write run at a time, and only if its client is still waiting when it begins.
// So a write that a client sends after it has hung up on another is applied after that one, or that one never is.
type turn chan struct{}

func newTurn() turn { return make(turn, 1) }

func (t turn) take(r *http.Request, tooLong <-chan time.Time) error {
	select {
	case t <- struct{}{}:
	case <-tooLong:
		return errQueued
	}
	if !clientWaits(r) {
		<-t
		return errGone
	}
	return nil
}

// writeQueue holds an item for each write that is with the node.
type writeQueue chan struct{}

func newWriteQueue() writeQueue { return make(writeQueue, maxWrites) }

func (q writeQueue) inTurn(t turn, serve endpoint) endpoint {
	return func(r *http.Request, body []byte) (reply, error) {
		late, tooLong := time.After(diskTimeout), time.After(turnTimeout)
		if !q.enter(r) {
			return reply{}, errQueued
		}
		if err := t.take(r, tooLong); err != nil {
			<-q
			return reply{}, err
		}
		var out reply
		done := make(chan error, 1)
		go func() {
			var err error
			out, err = serve(r, body)
			<-t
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

// enter waits for room, during which the gate may give the connection's place to another.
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
