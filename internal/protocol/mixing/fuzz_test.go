package mixing_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// FuzzReceive garbles a share of the packets of a real pass, so that odd values meet Nodes in every state.
// Random bytes alone would seldom get past a message's epoch, basis and candidate. No Node may panic or spin.
func FuzzReceive(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed, []byte{0, 1, 4, 0x7f, 0x80, 0xff})
	}
	f.Fuzz(func(t *testing.T, seed uint64, values []byte) {
		const mostSteps = 500_000
		p := stage(history{
			setting: setting{Seed: seed, Routers: 10, Turn: 1 + int(seed%2), Latency: 40 * time.Millisecond},
			Faults:  []fault{at(ward, wire.KindAccept).pause(ward, 30*hop)},
		})
		random, steps := rand.New(rand.NewPCG(seed, 3)), 0
		p.meddle = func(k packet) []time.Duration {
			if len(values) > 0 && random.IntN(int(1+seed%16)) == 0 {
				garbled := k
				garbled.payload = bytes.Clone(k.payload)
				for range 1 + random.IntN(3) {
					garbled.payload[random.IntN(len(k.payload))] = values[random.IntN(len(values))]
				}
				p.after(time.Millisecond, garbled.deliver)
			}
			return p.fate(k)
		}
		p.stepped = func(*router) {
			if steps++; steps > mostSteps {
				t.Fatalf("over %d steps by %v", mostSteps, p.now)
			}
		}
		first := p.routers[0]
		p.routers[1].packetTo(first, values).deliver()
		first.call(func() { first.node.ReceiveUnbound(p.now, p.routers[1].addr(), p.routers[1].id(), values) })
		p.runUntil(end + epoch/2)
	})
}
