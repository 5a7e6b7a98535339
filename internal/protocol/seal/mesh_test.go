package seal

import (
	"flag"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

var gossipers = flag.Int("mixers", 4000, "how many mixers TestRealGossipBeatsItsModel has")

type flight struct {
	from, to int
	swap     wire.Seal
}

// spreadOneTerm lets real Seals gossip from Final on, on the model's lines. It returns the most replies that any had had before it got the term.
func spreadOneTerm(mixers int, seed uint64) (replies int) {
	const hop, partners, ticks = 120 * time.Millisecond, 30, 4 // a packet takes a round, of so many ticks
	random, e := rand.New(rand.NewPCG(seed, 1)), env.New(wire.NodeID(seed), time.Minute, nil, 0)
	table := NewTimetable(e.Mesh(), hop, uint8(bits.Len(uint(mixers))))
	seals, tick := make([]Seal, mixers), table.Round/ticks
	e.Now = e.Clock.Instant(table.Final)
	for i := range seals {
		seals[i].Timetable, seals[i].nextAt = table, e.Now+time.Duration(random.IntN(ticks))*tick
		for range partners {
			seals[i].Peers = append(seals[i].Peers, wire.AddressOf(netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1+random.IntN(mixers)))))
		}
	}
	var arriving [ticks][]flight
	slot := 0
	send := func(from, to int, swap wire.Seal) {
		if random.Float64() >= modelLoss {
			arriving[slot] = append(arriving[slot], flight{from, to, swap})
		}
	}
	seals[0].Add(Boundless, 1)
	for _, to := range seals[0].Peers[:Witnesses] {
		arriving[ticks-1] = append(arriving[ticks-1], flight{0, int(to.Port) - 1, wire.Seal{Turn: MaxSwaps, Sketch: wire.Sketch(seals[0].Sketch)}})
	}
	for lacking := mixers; lacking > 0 && e.Mesh() < table.Overdue(); slot, e.Now = (slot+1)%ticks, e.Now+tick {
		arrived := arriving[slot]
		arriving[slot], lacking = nil, 0
		for _, f := range arrived {
			if reply := seals[f.to].OnSeal(&e, &f.swap); reply != nil {
				send(f.to, f.from, *reply)
			}
		}
		for i := range seals {
			s := &seals[i]
			if !s.Hopeless() {
				lacking, replies = lacking+1, max(replies, s.swaps)
			}
			s.Step(&e, func(to wire.Address, swap wire.Seal) {
				swap.Sketch = wire.Sketch(s.Sketch)
				send(i, int(to.Port)-1, swap)
			})
		}
	}
	return replies
}

// In a usual run the spare swaps must all be left over, or the model is too kind.
func TestRealGossipBeatsItsModel(t *testing.T) {
	depth := bits.Len(uint(*gossipers))
	for seed := range uint64(4) {
		replies := spreadOneTerm(*gossipers, seed)
		t.Logf("the last of %d mixers lacked the term after %d replies, of the %d that it needs", *gossipers, replies, depth+spareSwaps)
		if replies == 0 || replies > depth {
			t.Errorf("seed %d: a mixer lacked the term after %d replies", seed, replies)
		}
	}
}
