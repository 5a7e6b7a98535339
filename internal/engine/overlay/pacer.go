package overlay

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// A burst of leastBurst datagrams takes 0.2 s at 100 kbit/s, and one of mostBurst carries the longest replies to one-off questions.
	leastBurst, mostBurst = 4, 64
	// maxWaiting is over the number of one keeper's callers.
	maxWaiting = 128
)

// Pacer sends the long messages that no pass waits for, without building a queue in front of those that one does.
//
// It follows each burst with an Echo, and sends the next when that is back. The burst doubles while echoes are as quick as other replies, and else halves.
type Pacer struct {
	net *Net
	// waiting has the newest pass first. The fragments that are left of the message before them go first.
	waiting   []paced
	sending   paced
	fragments []wire.Fragment
	burst     int
	// The echo with the number was sent at sentAt, and is given up at dueAt.
	number        uint8
	sentAt, dueAt time.Duration
}

type paced struct {
	to       Route
	pass     wire.Pass
	message  wire.Message
	queuedAt time.Duration
}

// NewPacer begins with short bursts.
func NewPacer(net *Net) *Pacer { return &Pacer{net: net, burst: 2 * leastBurst} }

// Send sends a short message at once. A long one must not be changed, and is dropped if it cannot leave within a pass. Whoever wants it asks again.
func (p *Pacer) Send(to Route, pass wire.Pass, m wire.Message) {
	var long bool
	if withPayload(pass, m, func(payload []byte) { long = len(payload) > maxCargo }); !long {
		p.net.Send(to, pass, m)
		return
	}
	same := func(w paced) bool { return w.to.ID == to.ID && w.pass == pass && w.message.Kind() == m.Kind() }
	if len(p.waiting) < maxWaiting && !slices.ContainsFunc(p.waiting, same) && (len(p.fragments) == 0 || !same(p.sending)) {
		p.waiting = append(p.waiting, paced{to, pass, m, p.net.env.Now})
		slices.SortStableFunc(p.waiting, func(a, b paced) int { return int(b.pass - a.pass) })
	}
}

// Step sends a burst, if one is due.
func (p *Pacer) Step() {
	n, e := p.net, p.net.env
	p.waiting = slices.DeleteFunc(p.waiting, func(w paced) bool { return e.Since(w.queuedAt) > e.Period })
	if len(p.waiting)+len(p.fragments) == 0 || !e.Due(p.dueAt) {
		return
	}
	if p.dueAt != 0 {
		p.burst = max(p.burst/2, leastBurst)
	}
	unanswered := n.unanswered
	for sent := 0; sent < p.burst && len(p.waiting)+len(p.fragments) > 0; sent++ {
		if len(p.fragments) == 0 {
			p.sending, p.waiting = p.waiting[0], p.waiting[1:]
			withPayload(p.sending.pass, p.sending.message, func(payload []byte) { p.fragments = fragments(slices.Clone(payload), e.Rand) })
		}
		n.Send(p.sending.to, p.sending.pass, &p.fragments[0])
		p.fragments = p.fragments[1:]
	}
	n.unanswered = unanswered // they ask for no reply
	p.number, p.sentAt, p.dueAt = p.number+1, e.Now, e.Now+min(3*n.Timeout(), e.Blur())
	n.Tell(p.sending.to, &wire.Echo{Number: p.number})
	e.Due(p.dueAt)
}

// OnEcho returns a peer's echo, or takes the router's own.
func (p *Pacer) OnEcho(from Route, m *wire.Echo) {
	n := p.net
	switch {
	case !m.Back:
		n.Tell(from, &wire.Echo{Number: m.Number, Back: true})
	case m.Number != p.number || p.dueAt == 0:
	case n.env.Since(p.sentAt) < n.RoundTrip()+n.env.Blur()/16:
		p.burst, p.dueAt = min(2*p.burst, mostBurst), 0
	default:
		p.burst, p.dueAt = max(p.burst/2, leastBurst), 0
	}
}
