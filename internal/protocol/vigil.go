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
	// In a large mesh one check in hastyChecks allows only for slow replies that the node has just
	// seen itself. Timeouts stay long for minutes after a spell of delay, and a few nodes see a cut for all.
	hastyChecks = 16
	// A node turns frugal when it has used up pingReserve, which fills at pingsPerEpoch.
	pingReserve   = 200
	pingsPerEpoch = 200
	// rescueKnocks go to contacts when nearly all links are dark.
	rescueKnocks = 8
)

// vigil watches for cuts that are too short to change a winner, since several of
// them can add up to more than an epoch may cover. Between floods it pings one
// link at a time. If that fails it pings all, and those that stay dark become outages.
type vigil struct {
	due    Instant
	began  Instant
	frugal bool
	hasty  bool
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
	frozen   uint8 // for how long, in frozenUnits of an epoch; in a request, how far to look back
}

const frozenUnits = 400

// inFrozenUnits rounds a time of up to half an epoch upward.
func (n *Node) inFrozenUnits(d time.Duration) uint8 {
	unit := n.schedule.part(frozenUnits)
	return uint8((min(d, n.schedule.part(2)) + unit - 1) / unit)
}

func (m *ping) code(c *codec) {
	code32(c, &m.sent)
	measured := m.frozen != 0
	codeFlags(c, &m.reply, &m.stalled, &m.solitary, &measured)
	if measured {
		codeByte(c, &m.frozen)
	}
}

func (n *Node) ping(to address) { n.pingAbout(to, 0) }

// pingAbout also asks for how much of a time up to now the peer was frozen.
func (n *Node) pingAbout(to address, silence time.Duration) {
	n.asked(to)
	n.pingsPaid = min(max(n.pingsPaid, n.now)+n.schedule.part(pingsPerEpoch), n.now+2*pingReserve*n.schedule.part(pingsPerEpoch))
	n.send(to, kindPing, (&ping{sent: n.stamp(), frozen: n.inFrozenUnits(silence)}).code)
}

func (n *Node) onPing(from origin, m *ping) {
	if l := n.linkTo(from.id); l != nil && l.addr != from.addr {
		l.addr = from.addr
		n.pass.meet(from)
	}
	if !m.reply {
		window := n.schedule.part(2)
		if m.frozen != 0 {
			window = time.Duration(m.frozen)*n.schedule.part(frozenUnits) + n.timeout()
		}
		frozen := n.inFrozenUnits(n.stalledSince(n.now - window))
		reply := ping{sent: m.sent, reply: true, stalled: frozen > 0, frozen: frozen, solitary: n.latelySolitary()}
		n.send(from.addr, kindPing, reply.code)
		return
	}
	n.answered()
	if !m.stalled {
		n.timeReply(m.sent)
	}
	// An older reply says nothing of the present.
	if v := &n.vigil; v.round > 0 && n.notBefore(m.sent, v.began) {
		v.dark = slices.DeleteFunc(v.dark, func(o origin) bool { return o.id == from.id })
		if from.id == v.target {
			n.notePing(0)
			n.restVigil()
		}
	}
	n.endOutage(from, m)
	n.trustCourier(from, m.sent)
}

// frugal reports whether the vigil must save packets: in a large mesh, or where its own bursts may be what
// keeps a queue full. It then looks less often, waits longer, and takes one dark link for churn.
func (n *Node) frugal() bool { return n.thrifty() || n.vigil.frugal }

func (n *Node) restVigil() {
	n.vigil = vigil{frugal: n.now < n.outages.queuedUntil || n.pingsPaid-n.now > pingReserve*n.schedule.part(pingsPerEpoch)}
	n.vigil.due = n.now + n.schedule.part(vigilChecks)
	if n.frugal() {
		n.vigil.due, n.vigil.hasty = n.now+n.schedule.part(thriftyChecks), n.rand.IntN(hastyChecks) == 0
	}
}

// hurryVigil brings the next check forward.
func (n *Node) hurryVigil(in time.Duration) {
	if v := &n.vigil; v.round == 0 {
		v.due = min(v.due, n.now+in)
	}
}

// vigilTimeout spaces the rounds of a check. A few slow replies must not stretch it past a short cut, so it follows
// the fast ones. A frugal node must outlast a burst that overflows a shared queue, and follows the slow ones.
func (n *Node) vigilTimeout() time.Duration {
	timeout, usual := n.timeout(), n.rtt.least
	if n.frugal() {
		timeout, usual = timeout+n.rtt.peak/2, 2*max(n.rtt.mean, n.rtt.lately[0], n.rtt.lately[1])
	}
	if n.thrifty() && !n.vigil.hasty {
		return timeout
	}
	return min(timeout, max(n.schedule.part(150), 2*usual, 2*minRetryGap))
}

func (n *Node) stepVigil() {
	v := &n.vigil
	if !n.reached(v.due) {
		return
	}
	// In a large mesh one lost packet is not worth asking everyone.
	single, rounds := uint8(1), uint8(2)
	if n.frugal() {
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
		if n.frugal() {
			n.rescue(v.round == single+2 && len(v.dark) >= max(v.tried-1, 2))
		}
		n.pingDark(n.burst())
	default:
		n.openOutages()
		n.rescue(!n.frugal() && n.outages.solitude.lasts())
		n.restVigil()
	}
	n.wake(v.due)
}

func (n *Node) burst() int {
	if n.frugal() {
		return thriftyBurst + int(lossFactor*n.retryRate/2)
	}
	return min(max(int(math.Log(falseAlarm)/-math.Log(min(float64(n.pingLoss), 0.9))), leastBurst), mostBurst)
}

// notePing tracks how often the first ping of a check fails.
func (n *Node) notePing(lost float32) { n.pingLoss += (lost - n.pingLoss) / 16 }

// lossy reports whether so many pings have failed lately that even a long silence may be bad luck.
func (n *Node) lossy() bool { return n.pingLoss > 0.3 }

func (n *Node) startCheck() {
	n.probeOutages()
	lit := n.appendLit(make([]origin, 0, maxLinks+ownLinks)) // stays on the stack
	if len(lit) == 0 {
		n.rescue(!n.frugal() && n.outages.solitude.lasts())
		n.restVigil()
		return
	}
	peer := lit[n.rand.IntN(len(lit))]
	n.vigil.target, n.vigil.began = peer.id, n.now
	n.ping(peer.addr)
}

// appendLit appends the links that are not known to be dark already.
func (n *Node) appendLit(lit []origin) []origin {
	for i := range n.links {
		if l := &n.links[i]; n.outageOf(l.id) == nil {
			lit = append(lit, l.origin)
		}
	}
	return lit
}

func (n *Node) widenCheck() {
	v := &n.vigil
	v.dark, v.target = n.appendLit(make([]origin, 0, len(n.links))), 0
	v.tried = len(v.dark)
	n.notePing(1)
	if n.frugal() {
		n.pingDark(1)
	} else {
		n.pingDark(2)
	}
}

// rescue looks for this side's flood while the links are dark. Giving up on them first would take too long for the slot.
func (n *Node) rescue(now bool) {
	if now && len(n.contacts) > 0 && n.affordKnocks(rescueKnocks) {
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
	return !n.frugal() || l != nil && l.bridgeUntil > n.flood.slot+youngSlots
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
