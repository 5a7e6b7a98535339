package submit

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A line may pass a router's beats, so that it is covered, and lose every packet that is as long as its record.
// So a record or a last word that stays unanswered is also sent in pieces no longer than a beat.

// Each goes so up to narrowTries times, narrowHops apart.
const narrowTries, narrowHops = 4, 2

type narrowRetries struct {
	tries int
	dueAt time.Duration
}

// retryInPieces holds back where a queue or a blackout explains the silence.
func (c *Client) retryInPieces(r *narrowRetries, to wire.Peer, m wire.Message) {
	e := c.env
	explained := c.overlay.Line(c.epoch).Queued || e.Congested() || e.BackedOff() || c.deaf()
	if !explained && r.tries < narrowTries && e.Now >= r.dueAt {
		r.tries, r.dueAt = r.tries+1, e.Now+narrowHops*e.Hop()
		e.SendInPieces(to, m)
	}
}
