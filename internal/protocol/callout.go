package protocol

const (
	// callsPerEpoch paces a late node's looks at its neighbours. It goes by the clock, as the hold of the
	// others does: a node whose own timeouts have grown long would give up on its links after they have served.
	callsPerEpoch = 50
	// maxCalls of rescueKnocks each find a live node unless nine in ten are gone.
	maxCalls = 4
	// maxStrangers who answer become neighbours.
	maxStrangers = 3
)

// callout ties a node whose neighbours are mostly dead or frozen to the rest of the pass, by way of strangers.
type callout struct {
	due              Instant
	calls, strangers uint8
}

// owed reports whether a total must account for the node, and it has no promise that one will.
func (p *pass) owed() bool { return p.own != nil && !p.placed() && !p.held() && !p.excused() }

// exposed reports whether a total could be made elsewhere without this node. A mixer stands for its whole wave.
func (p *pass) exposed() bool {
	return !p.solo && !p.outcome.shared && (p.mixer != nil && p.phase == phaseOpen || p.owed())
}

// forsaken reports whether at least half of the node's neighbours cannot bring it a wave.
// Any small group that the others have lost has such a member at its edge.
func (p *pass) forsaken() bool {
	lead := 0
	for i := range p.peers {
		switch q := &p.peers[i]; {
		case q.stranger:
		case q.dead || !q.heard || q.phase == phaseAside || q.watch.tries > 0:
			lead++
		default:
			lead--
		}
	}
	return lead >= 0
}

func (p *pass) stepCallout() {
	n, c := p.node, &p.callout
	if c.calls == maxCalls || c.strangers == maxStrangers || !p.exposed() {
		return
	}
	gap := n.schedule.part(callsPerEpoch)
	if !n.reached(max(c.due, p.start+n.schedule.lateAfter()+gap)) {
		return
	}
	c.due = n.now + gap
	if n.wake(c.due); p.forsaken() {
		c.calls++
		n.rescue()
	}
}

// meetStranger takes whoever has answered a knock for a neighbour, with or without room for a link.
func (p *pass) meetStranger(from origin) {
	c := &p.callout
	if c.calls == 0 || c.strangers == maxStrangers || p.peer(from.id) != nil || !p.exposed() {
		return
	}
	if q := p.meet(from); q != nil {
		q.stranger = true
		c.strangers++
	}
}

// warnUncounted tells the neighbours that showed their balance too late for this node's fold that a total has been made.
func (p *pass) warnUncounted() {
	for i := range p.peers {
		if q := &p.peers[i]; len(q.doubt) > 0 && !q.noted && !q.dead {
			p.sendOffer(q, false)
		}
	}
}
