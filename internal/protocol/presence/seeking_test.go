package presence

import (
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// counter is a node with nothing to add to a beat, which counts its packets.
type counter struct {
	Node
	sent int
}

func (c *counter) Describe(wire.Peer, *wire.Beat)           {}
func (c *counter) Send(netip.AddrPort, wire.NodeID, []byte) { c.sent++ }

func TestWhoSeeksTheWinner(t *testing.T) {
	for _, c := range []struct {
		name  string
		loss  float32
		lag   time.Duration
		links link
		want  int
	}{
		{"a lossy line", 0.3, 0, link{}, 4},
		{"a slow line", 0, time.Second, link{}, 4},
		{"a good line", 0, 0, link{}, 0},
		{"one that has the winner", 0.3, time.Second, link{winner: 1}, 0},
		{"one whose links are slow too", 0.3, time.Second, link{slow: true}, 0},
	} {
		node := &counter{}
		e := env.New(1, time.Minute, node, time.Hour)
		p := New(&e, node)
		c.links.Addr.Port = 1
		p.slot, p.company, p.links, p.line.loss, e.Lag = e.Schedule.SlotAt(e.Mesh()), 0b11, []link{c.links, c.links}, c.loss, c.lag
		e.BeginSlot(len(p.links), true, false)
		sought := 0
		for ; e.Schedule.SlotAt(e.Mesh()) == p.slot; e.Now += 10 * time.Millisecond {
			if p.Seek() {
				sought++
			}
		}
		if sought != c.want || node.sent != len(p.links)*c.want {
			t.Errorf("%s seeks %d times with %d beats, want %d times", c.name, sought, node.sent, c.want)
		}
	}
}
