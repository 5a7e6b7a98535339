package overlay_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/overlay/overlaytest"
	"tidepool.example/tidepool/internal/engine/wire"
)

func inbox(r *overlaytest.Router) *[]overlay.Delivery {
	var got []overlay.Delivery
	r.Handle = func(d overlay.Delivery) { got = append(got, d) }
	return &got
}

func message(size int) *wire.Goodbye {
	m := &wire.Goodbye{Leave: make([]byte, size)}
	for i := range m.Leave {
		m.Leave[i] = byte(wire.Hash(uint64(size), uint64(i)))
	}
	return m
}

func holds(d overlay.Delivery, want *wire.Goodbye) bool {
	m, ok := d.Message.(*wire.Goodbye)
	return ok && bytes.Equal(m.Leave, want.Leave)
}

func TestAMessageOfAnySizeArrivesOnceInDatagramsThatFit(t *testing.T) {
	n := overlaytest.New(1)
	from, carrier, to := n.Add(1), n.Add(2), n.Add(3)
	n.Drop = func(_, _ *overlaytest.Router, payload []byte) bool { return len(payload) > wire.MaxPayload }
	sizes := []int{1, 20_000, 120_000}
	for size := 470; size < 530; size++ {
		sizes = append(sizes, size)
	}
	for _, size := range sizes {
		for _, via := range [][]wire.Peer{nil, {carrier.Peer}} {
			got := inbox(to)
			from.Net.Tell(overlay.Through(to.Peer, via...), message(size))
			n.Run(100 * time.Millisecond)
			if len(*got) != 1 || !holds((*got)[0], message(size)) || (*got)[0].From != overlay.Through(from.Peer, via...) {
				t.Fatalf("%d bytes by way of %v: %d deliveries, or the wrong one", size, via, len(*got))
			}
		}
	}
}

// Plain repeats would need 5 tries for 7 parts at 60% loss, and 10 for 58.
func TestTriesThatDifferInTheirHeadsAddUpAsIfNoRowCameTwice(t *testing.T) {
	for _, size := range []int{3000, 24_000} {
		const messages, loss = 50, 0.6
		n, random, tries := overlaytest.New(1), rand.New(rand.NewPCG(1, 2)), 0
		from, to := n.Add(1), n.Add(2)
		n.Drop = func(_, _ *overlaytest.Router, _ []byte) bool { return random.Float64() < loss }
		for i := range messages {
			got, m := inbox(to), &wire.Submit{Entry: wire.Entry{Record: make([]byte, size)}}
			_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(m.Entry.Record)
			for ; len(*got) == 0; m.Try++ {
				from.Net.Tell(overlay.Direct(to.Peer), m)
				n.Run(100 * time.Millisecond)
			}
			if tries += int(m.Try); !bytes.Equal((*got)[0].Message.(*wire.Submit).Entry.Record, m.Entry.Record) {
				t.Fatal("the message has changed")
			}
		}
		if mean := float64(tries) / messages; mean > 4.2 {
			t.Errorf("%d bytes take %.1f tries", size, mean)
		}
	}
}

func TestFragmentsThatMissTheirChecksumAreDropped(t *testing.T) {
	n := overlaytest.New(1)
	from, to := n.Add(1), n.Add(2)
	got := inbox(to)
	n.Drop = func(_, _ *overlaytest.Router, payload []byte) bool { payload[len(payload)-1]++; return false }
	from.Net.Tell(overlay.Direct(to.Peer), message(3000))
	if n.Run(100 * time.Millisecond); len(*got) != 0 {
		t.Error("a damaged message was delivered")
	}
}

func TestUnfinishedMessagesGiveWayToNewOnes(t *testing.T) {
	n := overlaytest.New(1)
	from, to := n.Add(1), n.Add(2)
	got := inbox(to)
	for whole := range uint32(1000) {
		from.Net.Tell(overlay.Direct(to.Peer), &wire.Fragment{Body: whole, Length: 2, Part: []byte{1}})
	}
	n.Run(100 * time.Millisecond)
	from.Net.Tell(overlay.Direct(to.Peer), message(3000))
	if n.Run(100 * time.Millisecond); len(*got) != 1 {
		t.Errorf("%d deliveries", len(*got))
	}
}

func TestNothingIsCarriedTwice(t *testing.T) {
	n := overlaytest.New(1)
	from, first, second, to := n.Add(1), n.Add(2), n.Add(3), n.Add(4)
	got := inbox(to)
	from.Net.Tell(overlay.Through(second.Peer, first.Peer), &wire.Carry{Ahead: []wire.Peer{to.Peer}, Cargo: wire.Append(nil, overlaytest.FirstPass, message(1))})
	if n.Run(time.Second); len(*got) != 0 || second.Net.Malformed != 1 {
		t.Errorf("%d deliveries, and %d payloads counted as malformed", len(*got), second.Net.Malformed)
	}
}

func FuzzReceive(f *testing.F) {
	pair := overlaytest.New(1)
	peer, payload := pair.Add(1).Peer, func(m wire.Message) []byte { return wire.Append(nil, overlaytest.FirstPass, m) }
	f.Add(payload(&wire.Fragment{Length: 1, Part: []byte{1, 1}}), payload(&wire.Fragment{Head: true, Length: 1, Part: []byte{2}}))
	f.Add(payload(&wire.Carry{Seeks: true, Ahead: []wire.Peer{peer}, Cargo: payload(&wire.Knock{Door: peer})}), payload(&wire.Knock{Door: peer}))
	f.Add(payload(&wire.Contacts{List: []wire.Contact{{Addr: peer.Addr}}}), payload(&wire.WantContacts{Kin: 1}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		n, sent := overlaytest.New(1), 0
		from, to := n.Add(1), n.Add(2)
		n.Drop = func(_, _ *overlaytest.Router, payload []byte) bool {
			if sent++; len(payload) > wire.MaxPayload || sent > 20 {
				t.Fatalf("datagram %d has %d bytes", sent, len(payload))
			}
			return false
		}
		to.Net.Receive(from.Addr.AddrPort(), from.ID, first)
		to.Net.Receive(from.Addr.AddrPort(), from.ID, second)
		n.Run(time.Second)
	})
}
