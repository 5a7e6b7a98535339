package sim

import (
	"net/netip"
	"time"

	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/tally"
)

// Each of these breaks one invariant of the seats, and no more than it takes for that.
const (
	SabotageEarlyAck Sabotage = "early-ack" // a keeper acknowledges an entry before any other holds it
	SabotageLostSeat Sabotage = "lost-seat" // one keeper's half lacks the records of its seat
	SabotageTwice    Sabotage = "twice"     // one keeper's half has them twice
	SabotageShape    Sabotage = "shape"     // no claim or takeover changes a ring's shape
	SabotageEvidence Sabotage = "evidence"  // a router's evidence never shows a gap
)

// newSeatSaboteur leaves what comes in fragments or by a carrier as it is.
func newSeatSaboteur(m *member) subverted {
	switch m.shipped.sabotage {
	case SabotageEarlyAck:
		return hastyKeeper{m}
	case SabotageLostSeat, SabotageTwice:
		return falseSummer{m}
	case SabotageShape:
		return &shapeKeeper{member: m}
	case SabotageEvidence:
		return gapHider{m}
	default:
		return seatSaboteur{m}
	}
}

// rewritten is a payload with its message changed, if that is an M.
func rewritten[M wire.Message](payload []byte, change func(m M, p wire.Pass)) []byte {
	message, p := wire.Decode(payload, 0)
	m, ok := message.(M)
	if !ok {
		return payload
	}
	change(m, p)
	return wire.Append(nil, p, m)
}

type hastyKeeper struct{ *member }

func (s hastyKeeper) Receive(now time.Duration, from netip.AddrPort, sender uint64, payload []byte) {
	message, p := wire.Decode(payload, 0)
	if m, ok := message.(*wire.Submit); ok && !m.Stray && s.node.Role().Mixer {
		s.Send(from, wire.ID(sender), wire.Append(nil, p, &wire.Ack{Try: m.Try, Status: wire.Held}))
	}
	s.member.Receive(now, from, sender, payload)
}

// falseSummer misleads only the winner's partners, and only in the swap that holds no other seat.
type falseSummer struct{ *member }

func (s falseSummer) Send(to netip.AddrPort, receiver wire.ID, payload []byte) {
	s.member.Send(to, receiver, rewritten(payload, func(m *wire.Half, _ wire.Pass) {
		if role := s.node.Role(); m.Mass == nil || !role.Winner || int(m.Mass.Routers) > role.Clients {
			return
		}
		layout := tally.LayoutOf(s.shipped.file.Revision.Questions)
		forged := layout.NewSum()
		if seat, err := layout.ParseSum(m.Mass.Sure); err == nil && s.shipped.sabotage == SabotageTwice {
			forged.Merge(seat)
			forged.Merge(seat)
		}
		m.Mass.Sure = forged.Append(nil)
	}))
}

// onlyShape is that of every ring of more than one seat.
const onlyShape = 0x5ea75

// shapeKeeper changes the halves that it gets so that they add up to onlyShape with the line of its own seat.
type shapeKeeper struct {
	*member
	// home takes the reply while the saboteur asks its own engine the way.
	home *wire.Home
}

func (s *shapeKeeper) Receive(now time.Duration, from netip.AddrPort, sender uint64, payload []byte) {
	s.member.Receive(now, from, sender, rewritten(payload, func(m *wire.Half, _ wire.Pass) {
		if m.Mass == nil {
			return
		}
		var home wire.Home
		s.home = &home
		s.member.Receive(now, from, sender, wire.Append(nil, 0, &wire.Find{Target: wire.ID(s.id), Sent: 1}))
		s.home = nil
		if m.Mass.Shape = 0; home.Current.Path.Level(wire.ID(s.id), wire.ID(sender)) == 0 {
			m.Mass.Shape = onlyShape - home.Current.Line
		}
	}))
}

func (s *shapeKeeper) Send(to netip.AddrPort, receiver wire.ID, payload []byte) {
	if s.home != nil {
		message, _ := wire.Decode(payload, 0)
		if m, ok := message.(*wire.Directions); ok {
			*s.home = m.Home
			return
		}
	}
	s.member.Send(to, receiver, payload)
}

type gapHider struct{ *member }

func (s gapHider) Send(to netip.AddrPort, receiver wire.ID, payload []byte) {
	s.member.Send(to, receiver, rewritten(payload, func(m *wire.Submit, _ wire.Pass) {
		m.Evidence = wire.Evidence{Settled: min(m.Evidence.Settled, 2), Proved: min(m.Evidence.Proved, 2), Held: 1}
	}))
}
