package presence

import (
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A beat fills a slot if its sender heard the node in the slot before, so the first slot of a one-way cut seems shared.
// The second may then be the only one to stray, and a further cut can hide from it all that would mark it.
// So links that fail in a slot must say in the next that they heard the node in that slot or the one before.

// vouching is what has become of the links that were heard in the slot before, and did not work in this one.
type vouching struct {
	// unvouched counts those that have not said so since, and denied is set once one has said the opposite.
	unvouched uint16
	denied    bool
	// heardUnder is the slot's winner at a link that heard the node in it or in the slot before.
	heardUnder wire.Tag
}

// awaitVouchers ends a slot.
func (p *Presence) awaitVouchers() {
	v := p.evidenceOf(p.slot)
	for i := range p.links {
		l := &p.links[i]
		if l.awaited = l.since < p.slot && l.heard&2 != 0 && !l.proven; l.awaited {
			v.unvouched++
		}
		l.heardLately, l.named = l.heard&3 != 0, l.winner.Tag()
	}
}

// noteVoucher takes a link's word, in the present slot, on whether it heard the node in the last two.
func (p *Presence) noteVoucher(l *link, heard bool) {
	if v := p.evidenceOf(p.slot - 1); l.awaited && v.unvouched > 0 {
		if l.awaited = false; heard {
			v.unvouched--
		} else {
			v.denied = true
		}
	}
}

// mayHideACut reports whether the slot before this one may only have seemed shared.
// Links that stay silent may have died, so for a node alone the reply to a probe does as well. In company that may be from behind the same cut.
func (p *Presence) mayHideACut(slot meshtime.Slot) bool {
	v := p.evidenceOf(slot)
	if slot >= p.slot || 4*int(v.unvouched) <= int(v.links) {
		return false
	}
	return v.denied || p.Shared(slot) != 0 || p.spell.answered>>(p.slot-slot)&3 == 0
}

// wasUnheard is the stronger evidence that it takes to doubt a node that was alone: most links are wanting, and one has denied it, then or since.
// A lossy line must also have asked in vain. Next to a queue that proves nothing, but is still a sign.
func (p *Presence) wasUnheard(slot meshtime.Slot) bool {
	v := p.evidenceOf(slot)
	beyondLoss := !p.Lossy() || v.denied && p.askedInVain(slot)
	return slot < p.slot && (v.denied || v.lopsided && v.heard) && 2*int(v.unvouched) > int(v.links) && beyondLoss
}

// It takes most links only because some may be behind the same cut. One that had the measure's winner in the second slot was not.
// If it had heard the node by that slot's end, no cut has covered both slots, whatever the other links have missed.

// vouchFor is the Vouch of a beat. Behind a queue, the winner may have come only after its slot.
func (p *Presence) vouchFor(l *link) wire.Tag {
	if !l.heardLately || !p.ledIn(p.slot-1) || l.named == p.winnerOf(p.slot-1) {
		return 0
	}
	return p.Settled(p.slot - 1)
}

// noteVouch takes that of a beat which was sent in the slot after this one.
func (p *Presence) noteVouch(slot meshtime.Slot, winner wire.Tag) {
	if winner != 0 {
		p.evidenceOf(slot).heardUnder = winner
	}
}

// vouched takes the mark off a slot alone for which there is such word.
func (p *Presence) vouched(own wire.Tag, slot meshtime.Slot, measure wire.Tag) wire.Tag {
	if own == lone|oneWay && p.isVouchedFor(slot, measure) {
		return lone
	}
	return own
}

func (p *Presence) isVouchedFor(slot meshtime.Slot, measure wire.Tag) bool {
	return measure != 0 && p.evidenceOf(slot).heardUnder == measure
}
