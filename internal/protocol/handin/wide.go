package handin

import (
	"math/bits"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A wide record goes in fragments, and is lost unless one receiver gets each of them, from whichever copy.

// besidesEntry is the most that a hand-in or a doubt holds besides the entry, in bytes.
const besidesEntry = 200

func datagrams(r *wire.Record) int { return wire.Datagrams(len(r.Entry) + besidesEntry) }

// repeats is how many copies of a record are as likely to get over a line that loses 60% as one copy of a single datagram.
func repeats(r *wire.Record) int { return 1 + (bits.Len(uint(datagrams(r)-1))+2)/3 }

// Copies is how often to send a doubt over this router's line, since none is acknowledged.
func (c *Client) Copies(m *wire.Doubt) int {
	if c.lossy {
		return lossyCopies * repeats(&m.Record)
	}
	return repeats(&m.Record)
}

// sendDoubt is paid for apart, since the tries before it may have used up the budget.
func sendDoubt(e *env.Env, to wire.Address, m *wire.Doubt, copies int) {
	e.GrantMore(copies * datagrams(&m.Record))
	for range copies {
		e.SendUnrationed(to, m)
	}
}

// sendRecord sends one copy's worth. More would only lengthen a queue.
func (c *Client) sendRecord(e *env.Env, to wire.Peer, m *wire.HandIn) {
	copies := 1
	if !m.Query {
		if c.hasty || (c.lossy || c.rounds > 2) && !c.tight {
			copies = repeats(c.record)
		}
		e.GrantMore(copies*datagrams(c.record) - 1) // Start has paid for one
	}
	for range copies {
		c.send(e, to, m)
	}
}
