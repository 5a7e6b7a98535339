package env

import (
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	epoch = time.Minute
	full  = savedEpochs * packetsPerEpoch
)

type counter int

func (c *counter) Send(netip.AddrPort, wire.NodeID, []byte) { *c++ }

// flood tries to send a message many times, and returns how many packets went out.
func flood(e *Env, m wire.Message, times int) int {
	var sent counter
	e.out = &sent
	for range times {
		e.Send(wire.Address{Port: 1}, m)
	}
	return int(sent)
}

func TestTheBudgetIsCappedAndRefillsEvenly(t *testing.T) {
	const tries = 2 * full
	e := New(1, epoch, nil, time.Hour)
	for _, c := range []struct {
		rest time.Duration
		want int
	}{{0, full}, {0, 0}, {epoch / 4, packetsPerEpoch / 4}, {10 * epoch, full}} {
		e.Now, e.Withheld = e.Now+c.rest, 0
		if sent := flood(&e, &wire.Fetch{}, tries); sent != c.want || e.Withheld != uint64(tries-sent) {
			t.Errorf("after %v: %d sent and %d withheld, want %d sent", c.rest, sent, e.Withheld, c.want)
		}
	}
}

func TestGrantsAddToTheBudgetButDoNotPileUp(t *testing.T) {
	e := New(1, epoch, nil, 0)
	e.Grant(500)
	e.Grant(100)
	e.GrantMore(20)
	if sent := flood(&e, &wire.Fetch{}, 2*full); sent != full+120 {
		t.Errorf("%d sent", sent)
	}
}

func TestRepliesToProbesHaveABudgetOfTheirOwn(t *testing.T) {
	var replies counter
	e := New(1, epoch, &replies, 0)
	for range 2 * repliesPerEpoch {
		e.Reply(wire.Address{Port: 1}, &wire.Welcome{})
	}
	if !e.Spare() || flood(&e, &wire.Fetch{}, 2*full) != full || e.Spare() || replies != repliesPerEpoch {
		t.Errorf("%d replies were sent, or they took from the other budget", replies)
	}
}

func TestEachFragmentIsPaidFor(t *testing.T) {
	e := New(1, epoch, nil, 0)
	if sent := flood(&e, &wire.Revision{Document: make([]byte, 5*wire.MaxPayload)}, full); sent != full {
		t.Errorf("%d sent", sent)
	}
}

func TestAFewSlowPeersDoNotMoveTheHop(t *testing.T) {
	e := New(1, epoch, nil, 0)
	for _, trip := range []int{200, 9000, 200, 9000, 200, 9000, 200} {
		e.NoteTrip(time.Duration(trip) * time.Millisecond)
	}
	if e.Hop() != 300*time.Millisecond || e.HopFor(0) != epoch/shortestHop || e.HopFor(time.Hour) != epoch/longestHop {
		t.Errorf("the hop is %v, within %v to %v", e.Hop(), e.HopFor(0), e.HopFor(time.Hour))
	}
}
