package api

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"tidepool.example/tidepool"
)

const (
	// maxWrites of a lane are sure of their connections. A hung disk can hold no more of a listener's places.
	maxWrites = maxConnections / 4
	// turnTimeout leaves a write that gets its turn a part of writeTimeout.
	turnTimeout = 2 * writeTimeout / 3
	// diskTimeout leaves the time to say that a write has not ended.
	diskTimeout = writeTimeout - time.Second
	// A write without a ticket waits for a close that a relay sends after it, and for earlier writes that
	// have not been read: for as long as it has itself lain unread, within these limits.
	leastGathering, mostGathering = 10 * time.Millisecond, 100 * time.Millisecond
)

var (
	errQueued    = fail(http.StatusInternalServerError, "earlier writes are still waiting for the disk; nothing was changed")
	errGone      = fail(http.StatusRequestTimeout, "the client did not show that it is still connected; nothing was changed")
	errOvertaken = fail(http.StatusRequestTimeout, "a write that may be later was applied while this one lay unread; nothing was changed, so send it again if it still holds")
)

// inTurn makes an endpoint's writes keep to a lane. A client that can asks for a ticket first, which dates its write
// however long that is on the way. Any other write is dated by when it reached this machine.
func (s *Server) inTurn(l *lane, serve endpoint) endpoint {
	return func(r *http.Request, body []byte) (reply, error) {
		defer renewReplyTime(r.Context()) // a pause may have used it up
		late := time.After(diskTimeout)
		switch err := l.admit(r); {
		case errors.Is(err, errOvertaken) && r.Header.Get(tidepool.TurnHeader) != "":
			out := errorReply(http.StatusPreconditionRequired, "nothing was changed; send the write again with this reply's "+tidepool.TurnHeader+" header")
			out.header = map[string]string{tidepool.TurnHeader: l.issue(r.Header.Get(tidepool.TurnHeader))}
			return out, nil
		case err != nil:
			return reply{}, err
		}
		var out reply
		done := make(chan error, 1)
		go func() {
			var err error
			defer func() {
				if cause := recover(); cause != nil {
					s.cfg.Broken(cause)
					err = fmt.Errorf("a fault in the program broke off the write, so %w", tidepool.ErrOutcomeUnknown)
				}
				l.finish()
				done <- err
			}()
			out, err = serve(r, body)
		}()
		select {
		case err := <-done:
			return out, err
		case <-late:
		case <-r.Context().Done():
		}
		return reply{}, fmt.Errorf("the write is still waiting for the disk, so %w", tidepool.ErrOutcomeUnknown)
	}
}

// admit returns nil once it is a write's turn and it may run.
func (l *lane) admit(r *http.Request) error {
	tooLong, client := time.After(turnTimeout), peerOf(r)
	var s *slot
	ticket := r.Header.Get(tidepool.TurnHeader)
	if arrival, dated := client.arrival(); ticket == "" && dated {
		s = l.joinAt(arrival)
	} else if ticket == "" {
		s = l.join(client.silence)
	} else if s = l.redeem(ticket); s == nil {
		return errOvertaken
	}
	defer l.leave(s)
	if ticket == "" && client != nil {
		if s.origin = l.originOf(r, s, client, client.silence); !l.vet(r, s, client) {
			return errGone
		}
	}
	if err := l.await(r, s, tooLong); err != nil {
		return err
	}
	subject, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/v1/"), "/")
	switch {
	case r.Context().Err() != nil || client.hasLeft(l.pause):
		l.finish()
		return errGone
	case !l.begin(s, subject):
		l.finish()
		return errOvertaken
	}
	return nil
}

// vet reports whether the client of a write that the network may have held is still there. If so, what it sends next is behind this slot.
func (l *lane) vet(r *http.Request, s *slot, client *peer) bool {
	if l.ahead(s) >= maxWrites {
		defer yield(r.Context())()
	}
	// One with less slack has waited for longer, so that no more are refused for being read late.
	l.pause(r.Context(), min(max(client.silence(), leastGathering), mostGathering)+arrivalSlack-s.slack)
	return client.provesPresence(l.pause)
}

// await waits for a slot's turn. While it is far back, the gate may give its connection's place to another.
func (l *lane) await(r *http.Request, s *slot, tooLong <-chan time.Time) error {
	var resume func()
	for {
		ahead := l.take(s)
		if far := ahead >= maxWrites; far && resume == nil {
			resume = yield(r.Context())
		} else if !far && resume != nil {
			resume()
			resume = nil
		}
		if ahead == 0 {
			return nil
		}
		select {
		case <-s.moved:
		case <-r.Context().Done():
			return errGone
		case <-tooLong:
			return errQueued
		}
	}
}
