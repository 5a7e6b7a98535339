package seal

import (
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// swapWith runs one mixer's gossip with 20 peers, of whom some answer at once. It returns how many of its swaps since Final
// had been answered when it trusted its sketch, and whether it ever did.
func swapWith(answering int, seed wire.NodeID) (replies int, trusted bool) {
	const peers, hop = 20, 150 * time.Millisecond
	e := env.New(seed, time.Minute, nil, 0)
	s := Seal{Timetable: NewTimetable(e.Mesh(), hop, 16)}
	for i := range peers {
		s.Peers = append(s.Peers, wire.AddressOf(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1}), uint16(i+1))))
	}
	for ; e.Now < time.Minute && !s.Trusted(&e); e.Now += hop / 6 {
		var turns []uint8
		s.Step(&e, func(to wire.Address, swap wire.Seal) {
			if int(to.AddrPort().Port()) <= answering {
				turns = append(turns, swap.Turn)
			}
		})
		for _, turn := range turns {
			s.OnSeal(&e, &wire.Seal{Turn: turn})
			s.OnSeal(&e, &wire.Seal{Turn: turn}) // a repeat is no second swap
			if e.Mesh() >= s.Final {
				replies++
			}
		}
	}
	return replies, s.Trusted(&e)
}

func TestASketchIsTrustedAfterItsSwaps(t *testing.T) {
	want := NewTimetable(0, 0, 16).Swaps
	for answering := 12; answering <= 20; answering++ {
		if replies, trusted := swapWith(answering, wire.NodeID(answering)); !trusted || replies != want {
			t.Errorf("with %d of 20 peers: trusted %v after %d replies, want %d", answering, trusted, replies, want)
		}
	}
}

// On an island every swap succeeds in the end, and none brings the terms of the mainland.
func TestAMixerThatMostOfItsPeersHaveLeftTrustsNothing(t *testing.T) {
	for answering := 8; answering < 12; answering++ {
		replies, trusted := swapWith(answering, wire.NodeID(answering))
		if trusted || replies < NewTimetable(0, 0, 16).Swaps {
			t.Errorf("with %d of 20 peers: trusted %v after %d replies", answering, trusted, replies)
		}
	}
}
