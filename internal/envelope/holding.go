package envelope

import (
	"bytes"
	"net/netip"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A router behind a port forward or NAT does not know the address that a stranger has dialed. It holds such a datagram
// and asks; the sender tells it where it sees it; and the datagram is delivered if that is what it was sealed for.
// A held probe is greeted instead, and its sender vouches for it.
//
// These are the first bytes of those three payloads. None of the protocol's begins so.
const vouch, ask, tell = VouchKind, 0xfe, 0xff

// maxHeldBytes covers all the probes that the allowance lets in at once, or a full datagram from each of 500
// routers. Past it the oldest goes. Each counts as its payload and heldLetterBytes.
const maxHeldBytes, heldLetterBytes = 384 << 10, 176

type heldLetter struct {
	letter
	from netip.AddrPort
	at   protocol.Instant
	// echo is the mark of the greeting that a probe got, or 0.
	echo uint64
}

func (h *heldLetter) bytes() int { return heldLetterBytes + len(h.payload) }

// holding is the datagrams that wait for their senders' word.
type holding struct {
	letters []*heldLetter // the oldest first
	bytes   int
}

func (q *holding) add(now protocol.Instant, l *letter, from netip.AddrPort) {
	h := &heldLetter{letter: *l, from: from, at: now}
	h.payload = bytes.Clone(l.payload)
	q.letters = append(q.letters, h)
	for q.bytes += h.bytes(); q.bytes > maxHeldBytes; {
		q.dropOldest()
	}
}

func (q *holding) expire(before protocol.Instant) {
	for len(q.letters) > 0 && q.letters[0].at < before {
		q.dropOldest()
	}
}

func (q *holding) dropOldest() {
	q.bytes -= q.letters[0].bytes()
	q.letters[0], q.letters = nil, q.letters[1:]
}

func (q *holding) newest() *heldLetter {
	if len(q.letters) == 0 {
		return nil
	}
	return q.letters[len(q.letters)-1]
}

// take removes and returns the wanted ones.
func (q *holding) take(wanted func(*heldLetter) bool) (taken []*heldLetter) {
	kept := q.letters[:0]
	for _, h := range q.letters {
		if wanted(h) {
			taken, q.bytes = append(taken, h), q.bytes-h.bytes()
		} else {
			kept = append(kept, h)
		}
	}
	clear(q.letters[len(kept):])
	q.letters = kept
	return taken
}

// Reply is the envelope's own answer to a datagram. The zero value is none.
type Reply struct {
	kind   byte
	to     protocol.NodeID
	seenAt name
	// A vouch has the greeting's mark and the probe's time.
	echo   uint64
	probed tick
}

// SealReply appends the datagram for a Reply to dst, if there is one.
func (b *Box) SealReply(dst []byte, at Moment, r Reply) []byte {
	switch r.kind {
	case ask:
		return b.sealFor(dst, b.tick(at.Mesh), r.to, []byte{ask})
	case tell:
		return b.sealFor(dst, b.tick(at.Mesh), r.to, append([]byte{tell}, r.seenAt[1:]...))
	case vouch:
		return b.sealVouch(dst, b.tick(at.Mesh), r)
	}
	return dst
}

// nameIn reads the address that a tell or a vouch begins with.
func nameIn(payload []byte) (n name) {
	copy(n[1:], payload[1:])
	return n
}

// takeUnbound holds a datagram that may be a recording, if the allowance has room for the reply.
func (b *Box) takeUnbound(now protocol.Instant, l *letter, from netip.AddrPort) (Reply, error) {
	if _, seen := b.unbound.Get(now, l.mark); seen {
		return Reply{}, ErrReplayed
	}
	if l.payload[0] >= vouch || b.longs >= longsForOutsiders || !b.allowance.Spend(now, from, l.sender) {
		return Reply{}, ErrMisdirected
	}
	b.unbound.Put(now, l.mark, false)
	b.held.add(now, l, from)
	if wire.Kind(l.payload[0]) != wire.KindProbe {
		return Reply{kind: ask, to: l.sender}, nil
	}
	b.due = welcomeDue{from, l.mark, greetingName}
	b.deliveries = append(b.deliveries, Delivery{from, l.sender, l.payload, false})
	return Reply{}, nil
}

// release learns a name from a peer, and delivers what that peer had sealed for it.
func (b *Box) release(at Moment, sender protocol.NodeID, n name) {
	b.learn(n)
	now := b.tick(at.Mesh)
	for _, h := range b.held.take(func(h *heldLetter) bool { return h.sender == sender && b.fits(&h.letter, now, n) }) {
		if b.inStep && b.sinceStart(at, &h.letter) && b.deliverHeld(at, h, h.sent(now)) {
			b.allowance.Refund(at.Uptime, h.from, sender)
		}
	}
}

// deliverHeld delivers a datagram that has been bound after all, and reports whether it did: a copy may have come since.
func (b *Box) deliverHeld(at Moment, h *heldLetter, sent tick) bool {
	if b.longMarks.has(sent.period(), &h.letter) {
		return false
	}
	if now := b.tick(at.Mesh); sent == h.sent(now) {
		b.longMarks.add(now, sent.period(), &h.letter)
	} else {
		b.unbound.Put(at.Uptime, h.mark, true) // a page for each wrong clock would push out those in use
	}
	b.deliver(at, &h.letter, h.from, sent)
	return true
}
