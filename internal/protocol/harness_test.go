package protocol

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// Tests of many nodes under faults are in internal/lab. These cover single mechanisms.

const testEpoch = 40 * time.Second

var testStart = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// recorder is a Host that keeps what a node sends.
type recorder struct {
	now    Instant
	skew   time.Duration // of its wall clock
	sent   [][]byte
	to     []netip.AddrPort
	served []*Result
}

func (h *recorder) Send(to netip.AddrPort, payload []byte) {
	h.sent, h.to = append(h.sent, bytes.Clone(payload)), append(h.to, to)
}
func (h *recorder) Wall() (time.Time, bool) { return testStart.Add(h.now + h.skew), true }
func (h *recorder) Serving(r *Result)       { h.served = append(h.served, r) }

func testAddr(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port)
}

func newTestNode(tb testing.TB, id NodeID, seeds ...netip.AddrPort) (*Node, *recorder) {
	tb.Helper()
	h := &recorder{}
	return bootTestNode(tb, id, h, Saved{}, seeds...), h
}

func bootTestNode(tb testing.TB, id NodeID, h *recorder, disk Saved, seeds ...netip.AddrPort) *Node {
	tb.Helper()
	file, err := mesh.Parse(mesh.Reference(2, testEpoch, mesh.NewKey()))
	if err != nil {
		tb.Fatal(err)
	}
	record := mesh.NewRecord(map[string]mesh.Value{"uplink_mbps": mesh.Number(18), "region": mesh.Category("r0")})
	return New(Config{ID: id, Epoch: testEpoch, Revisions: []*mesh.Revision{file.Revision}, Record: record, Seeds: seeds, Saved: disk}, h, h.now)
}

// runAlone fires a node's timers until an instant.
func runAlone(n *Node, h *recorder, until Instant) {
	for h.now = n.NextTick(); h.now < until; h.now = n.NextTick() {
		n.Tick(h.now)
	}
	h.now = until
}

// runPair runs two nodes over a perfect network and returns every payload sent.
func runPair(tb testing.TB, until Instant) (nodes [2]*Node, payloads [][]byte) {
	tb.Helper()
	var hosts [2]*recorder
	nodes[0], hosts[0] = newTestNode(tb, 100)
	nodes[1], hosts[1] = newTestNode(tb, 101, testAddr(1))
	for now := Instant(0); now < until; now += 5 * time.Millisecond {
		hosts[0].now, hosts[1].now = now, now
		for i, n := range nodes {
			other := hosts[1-i]
			for _, payload := range other.sent {
				n.Receive(now, testAddr(uint16(2-i)), nodes[1-i].id, payload)
			}
			payloads, other.sent = append(payloads, other.sent...), nil
			n.Tick(now)
		}
	}
	return nodes, payloads
}
