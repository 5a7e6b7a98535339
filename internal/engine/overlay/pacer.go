package overlay

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// A burst of leastBurst bytes takes 0.08 s at 100 kbit/s, and one of mostBurst carries the longest replies to one-off questions.
	leastBurst, mostBurst = 1 << 10, 32 << 10
	// wrappingBytes are the envelope, and the headers of IP and UDP.
	wrappingBytes = 56
	// maxWaiting is the most callers that a keeper has.
	maxWaiting = 1024
)

// Pacer sends what comes in bulk and is no part of a pass, without building a queue in front of what is.
//
// It follows each burst with an Echo, and sends the next when that is back. The burst doubles while echoes are about as quick as replies were before, and else halves.
// A line on which even the least is slow is left idle most of the time.
type Pacer struct {
	net *Net
	// waiting has the newest pass first. The datagrams that are left of the message before them go first.
	waiting   []paced
	sending   paced
	datagrams []wire.Message
	// Of a burst, so many bytes have been sent, the last at sentAt. Once it is full, the echo with the number is awaited until dueAt.
	burst, sent   int
	number        uint8
	sentAt, dueAt time.Duration
	// calmTrip is the round trip from before the Pacer last began to send.
	calmTrip time.Duration
}

type paced struct {
	to       Route
	pass     wire.Pass
	message  wire.Message
	queuedAt time.Duration
}

// NewPacer begins with short bursts.
func NewPacer(net *Net) *Pacer { return &Pacer{net: net, burst: 2 * leastBurst, sentAt: env.LongAgo} }

// Send takes a message, which must not be changed. It replaces one of its kind that waits for the same router.
// One that cannot leave within a pass is dropped, so whoever wants it must ask again.
func (p *Pacer) Send(to Route, pass wire.Pass, m wire.Message) {
	same := func(w paced) bool { return w.to.ID == to.ID && w.pass == pass && w.message.Kind() == m.Kind() }
	if at := slices.IndexFunc(p.waiting, same); at >= 0 {
		p.waiting[at].message = m
	} else if len(p.waiting) < maxWaiting && (len(p.datagrams) == 0 || !same(p.sending)) {
		p.waiting = append(p.waiting, paced{to, pass, m, p.net.env.Now})
		slices.SortStableFunc(p.waiting, func(a, b paced) int { return int(b.pass - a.pass) })
	}
}

// Step sends what the burst has room for.
func (p *Pacer) Step() {
	n, e := p.net, p.net.env
	p.waiting = slices.DeleteFunc(p.waiting, func(w paced) bool { return e.Since(w.queuedAt) > e.Period })
	if len(p.waiting)+len(p.datagrams) == 0 || p.sent >= p.burst && !e.Due(p.dueAt) {
		return
	}
	if p.sent >= p.burst {
		p.burst, p.sent = max(p.burst/2, leastBurst), 0
	} else if e.Since(p.sentAt) > e.Blur() {
		p.sent, p.calmTrip = 0, n.RoundTrip()
	}
	unanswered := n.unanswered
	for p.sent < p.burst && len(p.waiting)+len(p.datagrams) > 0 {
		if len(p.datagrams) == 0 {
			p.takeNext()
		}
		n.Send(p.sending.to, p.sending.pass, p.datagrams[0])
		withPayload(p.sending.pass, p.datagrams[0], func(payload []byte) { p.sent += wrappingBytes + len(payload) })
		p.datagrams = p.datagrams[1:]
	}
	if n.unanswered, p.sentAt = unanswered, e.Now; p.sent >= p.burst { // their silence shows nothing of the line
		p.number, p.dueAt = p.number+1, e.Now+min(4*n.Timeout(), e.Blur())
		n.Tell(p.sending.to, &wire.Echo{Number: p.number})
		e.Due(p.dueAt)
	}
}

func (p *Pacer) takeNext() {
	p.sending, p.waiting = p.waiting[0], p.waiting[1:]
	withPayload(p.sending.pass, p.sending.message, func(payload []byte) {
		if len(payload) <= wire.MaxPayload {
			p.datagrams = append(p.datagrams, p.sending.message)
			return
		}
		for _, f := range fragments(slices.Clone(payload), p.net.env.Rand) {
			p.datagrams = append(p.datagrams, &f)
		}
	})
}

// OnEcho returns a peer's echo, or takes the router's own.
func (p *Pacer) OnEcho(from Route, m *wire.Echo) {
	n := p.net
	switch {
	case !m.Back:
		n.Tell(from, &wire.Echo{Number: m.Number, Back: true})
	case m.Number != p.number || p.sent < p.burst:
	case n.env.Since(p.sentAt) < p.calmTrip*3/2+n.env.Blur()/32:
		p.burst, p.sent = min(2*p.burst, mostBurst), 0
	case p.burst > leastBurst:
		p.burst, p.sent = p.burst/2, 0
	}
}
