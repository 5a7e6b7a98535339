package presence

import (
	"tidepool.example/tidepool/internal/protocol/coverage"
	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// insistPoints are the parts of a slot, in sixteenths, at which a router without company makes up the asks that a proof still lacks.
var insistPoints = [...]int{11, 13, 15}

// silence weighs the asks of the slots without company around one.
func (p *Presence) silence(slot meshtime.Slot) int {
	first := slot
	for first > p.slot-keptSlots+1 && p.Shared(first-1) == 0 {
		first--
	}
	spans := make([]coverage.Asks, 0, keptSlots)
	for s := first; s <= slot || s <= p.slot && p.Shared(s) == 0; s++ {
		v := p.evidenceOf(s)
		sent := int(v.probes) + int(v.calls)
		if s == p.slot {
			sent = p.env.Probes + p.asked
		}
		spans = append(spans, coverage.Asks{Sent: sent, Replied: int(v.replied)})
	}
	return coverage.Silence(spans, int(slot-first))
}

// Insist is how many probes are due, for a slot without company or reply to end with one of those, or else with proof.
// Where the links are slow too, more packets would only lengthen the queues.
func (p *Presence) Insist() int {
	s := &p.seeking
	unanswered := p.spell.metAt != 0 && p.company&1 == 0 && p.spell.answered&1 == 0
	if !unanswered || s.insisted == len(insistPoints) || p.Queued() && p.SharesAQueue() || !p.reachedPart(insistPoints[s.insisted]) {
		return 0
	}
	s.insisted++
	p.env.Due(p.env.Now + 1)
	return max(coverage.SureAsks-p.silence(p.slot), 0) >> (len(insistPoints) - s.insisted)
}

// AskALink tests the line with the shortest round trip that there is.
func (p *Presence) AskALink() (sent bool) {
	return len(p.links) > 0 && p.beat(&p.links[p.env.Rand.IntN(len(p.links))], p.slot, true)
}

// Replies counts the beats that may have answered an ask.
func (p *Presence) Replies() int { return p.spell.replies }
