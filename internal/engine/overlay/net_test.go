package overlay_test

import (
	"bytes"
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
		for _, via := range []wire.Peer{{}, carrier.Peer} {
			got := inbox(to)
			from.Net.Tell(overlay.Route{Peer: to.Peer, Via: via}, message(size))
			n.Run(100 * time.Millisecond)
			if len(*got) != 1 || !holds((*got)[0], message(size)) || (*got)[0].From != (overlay.Route{Peer: from.Peer, Via: via}) {
				t.Fatalf("%d bytes by way of %v: %d deliveries, or the wrong one", size, via, len(*got))
			}
		}
	}
}

func TestASecondCopyFillsTheGapsOfTheFirst(t *testing.T) {
	n := overlaytest.New(1)
	from, to := n.Add(1), n.Add(2)
	got := inbox(to)
	for attempt := range 2 {
		sent := 0
		n.Drop = func(_, _ *overlaytest.Router, _ []byte) bool { sent++; return sent%2 == attempt }
		from.Net.Tell(overlay.Direct(to.Peer), message(3000))
		if n.Run(100 * time.Millisecond); len(*got) != attempt {
			t.Fatalf("%d deliveries after copy %d", len(*got), attempt+1)
		}
	}
	if !holds((*got)[0], message(3000)) {
		t.Error("the message has changed")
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
		from.Net.Tell(overlay.Direct(to.Peer), &wire.Fragment{Whole: whole, Count: 2, Part: []byte{1}})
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
	from.Net.Tell(overlay.Route{Peer: second.Peer, Via: first.Peer}, &wire.Carry{Other: to.Peer, Cargo: wire.Append(nil, overlaytest.FirstPass, message(1))})
	if n.Run(time.Second); len(*got) != 0 || second.Net.Malformed != 1 {
		t.Errorf("%d deliveries, and %d payloads counted as malformed", len(*got), second.Net.Malformed)
	}
}

func FuzzReceive(f *testing.F) {
	pair := overlaytest.New(1)
	peer, payload := pair.Add(1).Peer, func(m wire.Message) []byte { return wire.Append(nil, overlaytest.FirstPass, m) }
	f.Add(payload(&wire.Fragment{Count: 2, Part: []byte{1}}), payload(&wire.Fragment{Index: 1, Count: 2, Part: []byte{2}}))
	f.Add(payload(&wire.Carry{Other: peer, Cargo: payload(&wire.Knock{Door: peer})}), payload(&wire.Knock{Door: peer}))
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
