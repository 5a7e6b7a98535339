package presence

import "tidepool.example/tidepool/internal/protocol/wire"

// A slot asleep may be the only one to show a long one-way cut. But if the links heard the node in the slot before
// and again in the slot after, no cut between them has lasted three slots, which is E/4. Such a sleep is a nap.

// noteWaking takes a beat of the present slot. A few links may be behind the same cut, so three in four must vouch.
func (p *Presence) noteWaking(from *link, m *wire.Beat) {
	if p.winnerOf(p.slot-1) != frozen || p.Shared(p.slot-2) == 0 || !m.HeardYou || m.MissedYou {
		return
	}
	from.vouches = true
	old, vouching := 0, 0
	for i := range p.links {
		if l := &p.links[i]; l.heard&4 != 0 {
			if old++; l.vouches {
				vouching++
			}
		}
	}
	v := p.evidenceOf(p.slot - 1)
	v.nap = v.nap || vouching > 0 && 4*vouching >= 3*old
}

// Dozed says that the process has stood still for part of the present slot.
func (p *Presence) Dozed() { p.evidenceOf(p.slot).dozed = true }
