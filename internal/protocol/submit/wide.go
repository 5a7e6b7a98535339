package submit

import (
	"math/bits"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A wide record goes in fragments, and is lost unless one receiver gets each of them, from whichever copy.

// besidesEntry is the most that a hand-in or a doubt holds besides the entry, in bytes.
const besidesEntry = 200

func datagrams(r *wire.Record) int {
	return wire.Datagrams(len(r.Entry) + len(r.Riders) + besidesEntry)
}

// repeats is how many copies of a record are as likely to get over a line that loses 60% as one copy of a single datagram.
func repeats(r *wire.Record) int { return 1 + (bits.Len(uint(datagrams(r)-1))+2)/3 }

// With lossyCopies in each round, a line that loses 60% leaves a doubt standing once in 500 times.
const lossyCopies = 4

// doubtCopies is how often to send a doubt over this router's line.
func (c *Client) doubtCopies(m *wire.Doubt) int {
	if c.line.unpaced() || c.line.lossy() && !c.env.Rationed() {
		return lossyCopies * repeats(&m.Record)
	}
	return repeats(&m.Record)
}

// sendDoubt is paid for apart, since the tries before it may have used up the budget.
func (c *Client) sendDoubt(to wire.Address, m *wire.Doubt, copies int) {
	e := c.env
	e.GrantMore(copies * datagrams(&m.Record))
	for range copies {
		e.SendOwed(to, m)
	}
}

// sendRecord sends one copy's worth. More would only lengthen a queue.
func (c *Client) sendRecord(to wire.Peer, m *wire.HandIn) {
	e, copies := c.env, 1
	if !m.Query {
		if c.line.lossy() || c.round > mixerRounds && c.line.tempo != patient {
			copies = repeats(c.own.Record)
		}
		e.GrantMore(copies*datagrams(c.own.Record) - 1) // Start has paid for one
	}
	for range copies {
		e.SendOwedTo(to, m)
	}
}
