package scenario

import (
	"slices"
	"time"
)

// Gate plays one router's own line and NAT. Every packet passes the gates of both of its ends, and
// a gate needs to know nothing of the other, so gates can be used from different goroutines.
// Each must be called in order of time.
type Gate struct {
	// The line stays as the next four fields say until this moment.
	until         time.Duration
	hold          time.Duration
	loss          float32 // outside blackouts
	dark, dropped bool
	nat           NAT
	narrow        bool
	node          int32
	// mapped is set if the router is behind a NAT at any time of the run.
	mapped   bool
	mappings []mapping
	blackout blackout
}

// mapping is when a router last sent to a peer.
type mapping struct {
	peer int32
	at   time.Duration
}

// NewGate is a node's gate before its first packet.
func (l *Links) NewGate(node int) Gate {
	line := l.plan.Line(node)
	dark := l.plan.darkShare(line)
	g := Gate{
		until: -Forever, loss: float32((line.Loss - dark) / (1 - dark)), nat: line.NAT, narrow: line.Odd == OddNarrow,
		node: int32(node), blackout: l.plan.firstBlackout(node),
	}
	g.mapped = line.NAT != Open || slices.ContainsFunc(l.plan.Conditions, func(c Condition) bool { return c.Kind == DoDialOutOnly && c.Covers(node) })
	return g
}

// Pass draws the fate of a datagram on a router's own line, to or from a peer: how long it is held, unless it is lost.
func (l *Links) Pass(g *Gate, rng *Stream, now time.Duration, peer, datagramBytes int) (held time.Duration, ok bool) {
	if now >= g.until {
		g.catchUp(l.plan, now)
	}
	switch {
	case g.dark, g.narrow && datagramBytes > NarrowBytes, g.dropped && !l.plan.Line(int(g.node)).Uplink.Has(peer), rng.Chance(float64(g.loss)):
		return 0, false
	case g.hold > 0:
		return rng.UpTo(g.hold), true
	default:
		return 0, true
	}
}

func (g *Gate) catchUp(plan *Plan, now time.Duration) {
	node := int(g.node)
	g.until = Forever
	inForce := func(s Span) bool {
		if now < s.From {
			g.until = min(g.until, s.From)
		} else if now < s.To {
			g.until = min(g.until, s.To)
		}
		return s.From <= now && now < s.To
	}
	for g.blackout.To <= now {
		g.blackout.next(plan, node)
	}
	g.dark = inForce(g.blackout.Span)
	g.dropped = slices.ContainsFunc(plan.DropsOf(node), func(d Drop) bool { return inForce(d.Span) })
	if g.hold = plan.Hold(node, now); len(plan.File.Lines.Queues) > 0 {
		g.until = min(g.until, time.Duration(minuteOf(now)+1)*time.Minute)
	}
}

// Dial notes that a router has sent to a peer, whether or not the packet got anywhere.
func (l *Links) Dial(g *Gate, now time.Duration, peer int) {
	if !g.mapped {
		return
	}
	fresh, life, stale := mapping{int32(peer), now}, l.mappingTime(g), -1
	for i, m := range g.mappings {
		if m.peer == fresh.peer {
			g.mappings[i] = fresh
			return
		}
		if now-m.at > life {
			stale = i
		}
	}
	if stale >= 0 {
		g.mappings[stale] = fresh
	} else {
		g.mappings = append(g.mappings, fresh)
	}
}

func (l *Links) mappingTime(g *Gate) time.Duration {
	if g.nat == Open {
		return DialBackTime
	}
	return l.mapping
}

// Dialable reports whether any peer can send to a router now.
func (l *Links) Dialable(g *Gate) bool {
	return !g.mapped || g.nat == Open && !l.dialsOutOnly(int(g.node))
}

// Admits reports whether a peer's packet that is through a router's line gets past its NAT and the cuts.
func (l *Links) Admits(g *Gate, now time.Duration, peer int) bool {
	return !l.Blocks(peer, int(g.node)) && l.LetsIn(g, now, peer)
}

// LetsIn reports whether a router's NAT, if it has one, is open to a peer.
func (l *Links) LetsIn(g *Gate, now time.Duration, peer int) bool {
	life := l.mappingTime(g)
	return l.Dialable(g) || slices.ContainsFunc(g.mappings, func(m mapping) bool { return int(m.peer) == peer && now-m.at <= life })
}

// Warm reads the memory that the gate's next packet will need, and returns a number of no meaning.
func (g *Gate) Warm() uint64 { return uint64(g.until) + uint64(len(g.mappings)) }

// Move forgets the mappings of an address that the router has lost.
func (g *Gate) Move() { g.mappings = nil }

// PortShift is how far from the router's own port a peer sees it: 0, or from 1 to MaxPortShift.
func (g *Gate) PortShift(peer int) uint16 {
	if g.nat != PortPerPeer {
		return 0
	}
	rng := NewStream(uint64(g.node), uint64(peer))
	return uint16(1 + rng.Below(MaxPortShift))
}

// MaxPortShift is the largest PortShift.
const MaxPortShift = 16_000
