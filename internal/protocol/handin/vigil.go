package handin

import (
	"math/bits"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
)

// Three of a family give a receipt, and the other two can meet the audit. If the three then fail, only the router knows that a record is missing.
// So until a fourth has the record, or the result has come, it keeps asking them for their receipts, and gives a doubt if none answers.

const (
	// Rounds are vigilHops apart. The first fillRounds send the record to the executors that lack it.
	vigilHops, fillRounds = 2, 4
	// A round asks one holder, or all of them twice if the last had no reply. After forsakenAfter without one, they are taken for gone.
	forsakenAfter = 2
)

type vigil struct {
	// lagging has a bit for each executor that lacked the record as of the mixer's latest receipt.
	lagging uint8
	// vigils counts the rounds, and unanswered those since the last receipt.
	vigils, unanswered int
	vigilAt            time.Duration
	forsaken           bool
	// Served is set once the router has the pass's result.
	Served bool
}

// lacking has a bit for the mixer and then for each executor that is not known to have the record.
func (c *Client) lacking() uint8 {
	if c.kept {
		return c.lagging &^ c.receipts << 1
	}
	return (1<<len(c.executors)-1)&^c.receipts<<1 | 1
}

// exposed reports whether the router has its receipts, but two of the family may lack the record.
func (c *Client) exposed(e *env.Env) bool {
	return c.held && c.answered && c.Mixer.ID != e.ID && bits.OnesCount8(c.lacking()) >= 2
}

// keepVigil sends what is due. A queue loses no copy, and would pass for silence.
func (c *Client) keepVigil(p Parts) {
	e := p.Env
	if !c.exposed(e) || c.Served || p.Presence.Tight() || e.Mesh() >= e.Schedule.Closing(c.epoch) || !e.Every(&c.vigilAt, vigilHops*e.Hop()) {
		return
	}
	var holders []int
	for member := range len(c.executors) + 1 {
		if c.lacking()>>member&1 == 0 {
			holders = append(holders, member)
		} else if member > 0 && c.vigils < fillRounds {
			c.remind(p, member, false)
		}
	}
	c.forsaken = c.unanswered >= forsakenAfter
	asked := holders[c.vigils%len(holders):][:1]
	if c.unanswered > 0 && !c.forsaken {
		asked = slices.Repeat(holders, 2)
	}
	for _, member := range asked {
		c.remind(p, member, true)
	}
	c.vigils, c.unanswered = c.vigils+1, c.unanswered+1
}

// remind sends the record to one of the family, or only asks for its receipt.
func (c *Client) remind(p Parts, member int, query bool) {
	m := c.message(p)
	if m.Query = query; member > 0 {
		m.Ward, m.Kept = c.Mixer.ID, c.kept
	}
	p.Env.GrantMore(1)
	c.sendRecord(p.Env, c.member(member), &m)
}
