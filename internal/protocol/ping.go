package protocol

import "time"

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

func (n *Node) fromFrozenUnits(units uint8) time.Duration {
	return time.Duration(units) * n.schedule.part(frozenUnits)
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
	n.payForPing()
	n.logPing(to)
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
			window = n.fromFrozenUnits(m.frozen) + n.timeout()
		}
		frozen := n.inFrozenUnits(n.stalledSince(n.now - window))
		reply := ping{sent: m.sent, reply: true, stalled: frozen > 0, frozen: frozen, solitary: n.latelySolitary()}
		n.send(from.addr, kindPing, reply.code)
		return
	}
	n.answered()
	n.logReply(m.sent)
	if !m.stalled {
		n.timeReply(m.sent)
	}
	n.noteSleeper(n.fromFrozenUnits(m.frozen))
	n.hearCheck(from.id, m.sent)
	n.endOutage(from, m)
	n.trustCourier(from, m.sent)
}
