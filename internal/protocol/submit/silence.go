package submit

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/coverage"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A router whose record stays unanswered owes a doubt, unless it proves that its own line has failed.
// So once a few probes have been in vain, each round asks twice as often as has been so far, and one reply mostly ends that.

const (
	// The rounds begin after firstAsks, and a pass has no more than mostAsks.
	firstAsks, mostAsks = 3, 4 * coverage.SureAsks
	// One ask in beatEvery is for a beat, since a line may pass nothing longer.
	beatEvery = 4
)

// silence is the weight of the pass's unanswered asks.
type silence struct {
	// asks are those since the last round, and sent all of them.
	asks coverage.Asks
	sent int
	// weight is that of the heaviest run of rounds up to the last, and most that of any run.
	weight, most int
	// replies is Line.Replies as of the last round.
	replies int
	dueAt   time.Duration
}

// blurred reports whether the router has proof, from the epoch or from the pass, that it need not be counted.
func (c *Client) blurred() bool {
	return c.own.Standing <= Silent || c.line.silence.most >= coverage.SureAsks || c.overlay.WasDark(c.epoch)
}

// probe asks a peer for a reply, or a link for a beat if it is given none.
func (c *Client) probe(peer wire.Address) (nonce uint64) {
	s := &c.line.silence
	if s.sent == 0 {
		*s = silence{replies: c.line.Replies, dueAt: c.env.Now + c.env.Timeout()}
	}
	if s.sent, s.asks.Sent = s.sent+1, s.asks.Sent+1; !peer.Valid() {
		c.overlay.AskALink()
	}
	return c.overlay.Probe(peer)
}

func (c *Client) testSilence() {
	e, s := c.env, &c.line.silence
	open := s.sent > 0 && c.unsettled() && !c.Refused() && e.Mesh() < e.Schedule.Closing(c.epoch)
	if !open || !e.Every(&s.dueAt, e.Timeout()) || c.blurred() {
		return
	}
	line := c.overlay.Line(c.epoch)
	s.asks.Replied += line.Replies - s.replies
	s.weight = max(s.weight+s.asks.Weight(), 0)
	s.asks, s.replies, s.most = coverage.Asks{}, line.Replies, max(s.most, s.weight)
	due := min(coverage.SureAsks-s.weight, mostAsks-s.sent)
	switch {
	case line.Queued && line.Shared || line.Crowded:
		return
	case line.Weak && line.Faulty && c.overdue(): // the last word is near
	case s.weight < firstAsks:
		return
	default:
		due = min(due, 2*s.weight)
	}
	for n := range due {
		e.GrantMore(1)
		var peer wire.Address
		if n%beatEvery > 0 {
			peer = c.overlay.Contact()
		}
		c.probe(peer)
	}
}
