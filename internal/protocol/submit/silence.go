package submit

import (
	"slices"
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
	// A round trip is measured up to tripError too long.
	tripError = time.Millisecond
)

// silence holds the pass's asks.
type silence struct {
	// rounds are those that are over, and open has the asks since.
	rounds []coverage.Asks
	ends   []time.Duration
	open   coverage.Asks
	sent   int
	// replies is Line.Replies as of the last round.
	replies int
	dueAt   time.Duration
}

// weigh gives the weight of the heaviest run of rounds up to the last, and that of any run.
func (s *silence) weigh() (latest, most int) {
	for _, asks := range s.rounds {
		latest = max(latest+asks.Weight(), 0)
		most = max(most, latest)
	}
	return latest, most
}

// noteReply credits the round of the probe, so a slow line's late replies take its proof away again.
func (s *silence) noteReply(askedAt time.Duration) {
	if i := slices.IndexFunc(s.ends, func(end time.Duration) bool { return askedAt+tripError < end }); i >= 0 {
		s.rounds[i].Replied++
	} else {
		s.open.Replied++
	}
}

// blurred reports whether the router has proof, from the epoch or from the pass, that it need not be counted.
func (c *Client) blurred() bool {
	_, weight := c.line.silence.weigh()
	return c.own.Standing <= Silent || weight >= coverage.SureAsks || c.overlay.WasDark(c.epoch)
}

func (c *Client) countAsk() {
	s := &c.line.silence
	if s.sent == 0 {
		*s = silence{replies: c.line.Replies, dueAt: c.env.Now + c.env.Timeout()}
	}
	s.sent, s.open.Sent = s.sent+1, s.open.Sent+1
}

// probe counts only what goes out, since a probe that the budget holds back proves nothing.
func (c *Client) probe(peer wire.Address) (nonce uint64) {
	before := c.env.Probes
	if nonce = c.overlay.Probe(peer); c.env.Probes > before {
		c.countAsk()
	}
	return nonce
}

func (c *Client) testSilence() {
	e, s := c.env, &c.line.silence
	open := s.sent > 0 && c.unsettled() && !c.Refused() && e.Mesh() < e.Schedule.Closing(c.epoch)
	if !open || !e.Every(&s.dueAt, e.Timeout()) || c.blurred() {
		return
	}
	line := c.overlay.Line(c.epoch)
	s.open.Replied += line.Replies - s.replies
	s.rounds, s.ends = append(s.rounds, s.open), append(s.ends, e.Now)
	s.open, s.replies = coverage.Asks{}, line.Replies
	weight, _ := s.weigh()
	due := min(coverage.SureAsks-weight, mostAsks-s.sent)
	switch {
	case line.Queued && line.Shared || line.Crowded:
		return
	case line.Weak && line.Faulty && c.overdue(): // the last word is near
	case weight < firstAsks:
		return
	default:
		due = min(due, 2*weight)
	}
	for n, peer := range c.toAsk(due) {
		if e.GrantMore(1); n%beatEvery == 0 && c.overlay.AskALink() {
			c.countAsk()
		} else {
			c.probe(peer)
		}
	}
}
