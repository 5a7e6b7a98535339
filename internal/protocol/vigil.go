package protocol

import (
	"math"
	"slices"
	"time"
)

const (
	// An epoch has this many checks of the network, less those that a flood makes needless.
	vigilChecks   = 40
	thriftyChecks = 22
	// A small mesh's check ends in one burst of pings to each dark link, so long that
	// the loss seen lately would take it whole only once in falseAlarm times.
	falseAlarm            = 1e8
	leastBurst, mostBurst = 8, 32
	// A large mesh's check has thriftyRounds of thriftyBurst.
	thriftyRounds = 3
	thriftyBurst  = 2
	// rescueKnocks go to contacts when nearly all links are dark.
	rescueKnocks = 8
)

// vigil watches for cuts that are too short to change a label, since several of
// them can add up to more than an epoch may cover. Between floods it pings one
// link at a time. If that fails it pings all, and those that stay dark become outages.
type vigil struct {
	due    Instant
	began  Instant
	round  uint8
	target NodeID
	dark   []origin // links that have not answered, of so many tried
	tried  int
	pings  int // to each of them
}

type ping struct {
	sent  stamp
	reply bool
	// A reply tells what may explain its sender's silence.
	stalled  bool
	solitary bool  // none of its own links answered lately
	frozen   uint8 // for how much of the last half epoch, in frozenUnits of an epoch
}

const frozenUnits = 400

func (m *ping) code(c *codec) {
	code32(c, &m.sent)
	measured := m.frozen != 0
	codeFlags(c, &m.reply, &m.stalled, &m.solitary, &measured)
	if measured {
		codeByte(c, &m.frozen)
	}
}

func (n *Node) ping(to address) {
	n.asked(to)
	n.send(to, kindPing, (&ping{sent: n.stamp()}).code)
}

func (n *Node) onPing(from origin, m *ping) {
	if l := n.linkTo(from.id); l != nil && l.addr != from.addr {
		l.addr = from.addr
		n.pass.meet(from)
	}
	if !m.reply {
		frozen := n.stalledSince(n.now - n.schedule.part(2))
		reply := ping{sent: m.sent, reply: true, stalled: frozen > 0, solitary: n.latelySolitary()}
		if reply.stalled {
			reply.frozen = uint8(frozen/n.schedule.part(frozenUnits)) + 1
		}
		n.send(from.addr, kindPing, reply.code)
		return
	}
	n.answered()
	if !m.stalled {
		n.timeReply(m.sent)
	}
	// An older reply says nothing of the present.
	if v := &n.vigil; v.round > 0 && n.since(m.sent) <= n.now-v.began+stampUnit {
		v.dark = slices.DeleteFunc(v.dark, func(o origin) bool { return o.id == from.id })
		if from.id == v.target {
			n.notePing(0)
			n.restVigil()
		}
	}
	n.endOutage(from, m)
	n.trustCourier(from, m.sent)
}

func (n *Node) restVigil() {
	gap := n.schedule.part(vigilChecks)
	if n.thrifty() {
		gap = n.schedule.part(thriftyChecks)
	}
	n.vigil = vigil{due: n.now + gap}
}

// hurryVigil brings the next check forward.
func (n *Node) hurryVigil(in time.Duration) {
	if v := &n.vigil; v.round == 0 {
		v.due = min(v.due, n.now+in)
	}
}

// vigilTimeout spaces the rounds of a check. A few slow replies must not stretch it past a short
// cut, so it follows the fast ones, unless that has lately taken a queue for an outage.
func (n *Node) vigilTimeout() time.Duration {
	if n.thrifty() || n.now < n.outages.queuedUntil {
		return n.timeout()
	}
	return min(n.timeout(), max(n.schedule.part(150), 2*n.rtt.least, 2*minRetryGap))
}

func (n *Node) stepVigil() {
	v := &n.vigil
	if !n.reached(v.due) {
		return
	}
	// In a large mesh one lost packet is not worth asking everyone, and the rounds must outlast a burst that overflows a shared queue.
	single, rounds := uint8(1), uint8(2)
	if n.thrifty() {
		single, rounds = 2, 1+thriftyRounds
	}
	v.round++
	v.due = n.now + n.vigilTimeout()
	switch {
	case v.round == 1:
		n.startCheck()
	case v.round <= single:
		if l := n.linkTo(v.target); l != nil {
			n.ping(l.addr)
		}
	case v.round == single+1:
		n.widenCheck()
	case v.round <= single+rounds:
		if n.thrifty() {
			v.due += n.rtt.peak
			n.rescue(v.round == single+2)
		}
		n.pingDark(n.burst())
	default:
		n.openOutages()
		n.restVigil()
	}
	n.wake(v.due)
}

func (n *Node) burst() int {
	if n.thrifty() {
		return thriftyBurst + int(lossFactor*n.retryRate/2)
	}
	return min(max(int(math.Log(falseAlarm)/-math.Log(min(float64(n.pingLoss), 0.9))), leastBurst), mostBurst)
}

// notePing tracks how often the first ping of a check fails.
func (n *Node) notePing(lost float32) { n.pingLoss += (lost - n.pingLoss) / 16 }

func (n *Node) startCheck() {
	n.probeOutages()
	if len(n.links) == 0 {
		n.restVigil()
		return
	}
	l := &n.links[n.rand.IntN(len(n.links))]
	n.vigil.target, n.vigil.began = l.id, n.now
	n.ping(l.addr)
}

func (n *Node) widenCheck() {
	v := &n.vigil
	if n.outages.solitude.lasts() && len(n.outages.open) >= len(n.links) {
		n.restVigil() // nothing more is to be learnt until somebody answers
		return
	}
	for i := range n.links {
		v.dark = append(v.dark, n.links[i].origin)
	}
	v.tried = len(v.dark)
	v.target = 0
	n.notePing(1)
	if n.thrifty() {
		n.pingDark(1)
	} else {
		n.pingDark(2)
	}
}

// rescue looks for this side's flood while the links are dark. Giving up on them first would take too long for the slot.
func (n *Node) rescue(now bool) {
	if v := &n.vigil; now && len(v.dark) >= max(v.tried-1, 2) && len(n.contacts) > 0 && n.affordKnocks(rescueKnocks) {
		for range rescueKnocks {
			n.knock(n.contacts[n.rand.IntN(len(n.contacts))].addr, knockToRescue)
		}
	}
}

// darkEnough reports whether the dark links may be a cut. In a large mesh any cut
// takes two links of many a node, or a bridge, and one alone is ordinary churn.
func (n *Node) darkEnough() bool {
	v := &n.vigil
	return len(v.dark) >= 2 || len(v.dark) == 1 && (v.tried == 1 || n.telling(v.dark[0].id))
}

// telling reports whether an outage of one link shows a cut by itself.
func (n *Node) telling(id NodeID) bool {
	l := n.linkTo(id)
	return !n.thrifty() || l != nil && l.bridgeUntil > n.flood.slot+youngSlots
}

// pingDark pings the links that have not answered, and ends the check if they are too few to be a cut.
func (n *Node) pingDark(times int) {
	v := &n.vigil
	if !n.darkEnough() {
		n.restVigil()
		return
	}
	v.pings += times
	for _, o := range v.dark {
		for range times {
			n.ping(o.addr)
		}
	}
}
