package presence

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/coverage"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A router without company makes up the asks that a proof still lacks, or each blackout would cost a doubt.
// A full queue drops a burst whole, so they are spread: of a slot's insistParts, over those from firstPart to lastPart, and no more than mostAtOnce in each, if that is enough.
const insistParts, firstPart, lastPart, mostAtOnce = 80, 54, 77, 4

// Most first replies come within the firstReply-th part of an epoch.
const firstReply = 60

// Until the first, a process asks enough for a proof if one in upOneIn of its seeds or contacts is up. With fewer it is in doubt.
const upOneIn = 3

// A slot's proof rests on no more than proofSlots before it, which are still kept when the last pass that needs it ends.
const proofSlots = keptSlots - wire.HistorySlots - meshtime.SlotsPerPass

// provenSilent reports whether no line outside a blur would have shown the silence around a slot.
func (p *Presence) provenSilent(slot meshtime.Slot) bool {
	switch s := &p.spell; {
	case p.metBy(slot):
	case s.firstAnswered > 0:
		return p.silenceAround(slot).OfShare(s.firstAnswered, s.firstAsked).Lacking(p.routersIn(slot)) == 0
	case p.evidenceOf(slot).asked >= searchAsks: // it knew of nobody who was up
		return true
	}
	return p.asksLacking(slot) == 0
}

// FirstAsked takes the number of seeds or contacts that were asked before the first reply, and how many of those have turned out to be up.
func (p *Presence) FirstAsked(all, answered int) {
	p.spell.firstAsked, p.spell.firstAnswered = all, answered
}

// metBy reports whether the node's first reply came before a slot.
func (p *Presence) metBy(slot meshtime.Slot) bool {
	return p.spell.metAt != 0 && p.env.Schedule.SlotAt(p.env.Clock.At(p.spell.metAt)) < slot
}

// asksLacking is how many more the slots without company around one need for a proof.
func (p *Presence) asksLacking(slot meshtime.Slot) int {
	return p.silenceAround(slot).Lacking(p.routersIn(slot))
}

func (p *Presence) silenceAround(slot meshtime.Slot) coverage.Asks {
	first := slot
	for first > max(slot-proofSlots, p.slot-keptSlots+1) && p.Shared(first-1) == 0 {
		first--
	}
	spans := make([]coverage.Asks, 0, keptSlots)
	for s := first; s <= slot || s <= p.slot && p.Shared(s) == 0; s++ {
		v := p.evidenceOf(s)
		sent := int(v.probes) + int(v.calls)
		if s == p.slot {
			sent = p.env.Probes + p.asked
		}
		spans = append(spans, coverage.Asks{Sent: sent, Aimed: int(v.aimed), Replied: int(v.replied)})
	}
	return coverage.Silence(spans, int(slot-first))
}

// routersIn keeps a proof from lapsing because the side has grown since.
func (p *Presence) routersIn(slot meshtime.Slot) int {
	if slot >= p.slot {
		return p.env.Routers
	}
	return int(p.evidenceOf(slot).routers)
}

// atOnce is the most asks for one part of a slot.
func (p *Presence) atOnce() int {
	return max(mostAtOnce, 1+coverage.ProofAmong(p.env.Routers)/(lastPart-firstPart+1))
}

// Insist sends the probes that are due, for a slot without company or reply to end with one of those, or else with proof.
// probe asks a router that has answered before, or else a seed. A new process first gives those time to reply.
func (p *Presence) Insist(probe func()) {
	e, s := p.env, &p.seeking
	unanswered := (p.spell.metAt != 0 || e.Now-e.Born > e.Schedule.Part(firstReply)) && p.company&1 == 0 && p.spell.answered&1 == 0
	start, length := e.Schedule.SlotStart(p.slot), e.Schedule.SlotLength()/insistParts
	if !unanswered || s.part > lastPart || p.awaitsAQueue() || !e.Reached(start.Add(length*time.Duration(max(s.part, firstPart)))) {
		return
	}
	part, lacking := min(int(time.Duration(e.Mesh()-start)/length), lastPart), p.asksLacking(p.slot)
	if p.spell.metAt == 0 {
		lacking = p.silenceAround(p.slot).OfShare(1, min(max(p.spell.firstAsked, 1), upOneIn)).Lacking(e.Routers)
	}
	if lacking == 0 {
		return
	}
	part, before := max(part, s.part), e.Probes
	for range min(1+(lacking-1)/(lastPart-part+1), p.atOnce()) {
		e.GrantAtLeast(1)
		probe()
	}
	p.evidenceOf(p.slot).aimed += uint8(e.Probes - before)
	s.part = part + 1
	e.Due(e.Now + length)
}

// awaitsAQueue reports whether more packets might only lengthen one. One slot next to a queue is no proof anyway,
// so the node insists only after a whole slot in which it was awake and heard nothing, and never if its links are slow too.
func (p *Presence) awaitsAQueue() bool {
	queued := p.Queued() || p.env.Congested() || p.env.BackedOff() && !p.Lossy()
	silent := p.winnerOf(p.slot-1) > frozen && !p.evidenceOf(p.slot-1).heard
	return p.evidenceOf(p.slot).dozed || queued && !silent || p.Queued() && len(p.links) > 0 && p.linksAreSlow()
}
