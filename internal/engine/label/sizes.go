package label

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

const (
	// shortShare lies between the 5% that must be labeled and the 2.5% that must not, and lets a mesh of 25 miss one router.
	shortShare = 0.04
	// fadesTo is what an hour leaves of a size.
	fadesTo = 0.9
	// A size stands for answers within one in sameWithin of its first, so that a large mesh's verdict seldom changes.
	// Twice that fits between fallShare and the 2% that must be labeled.
	sameWithin = 1000
	// Polite leaves are taken off on a side of up to heedsLeavesUpTo. On a larger one a shortfall takes more than 16 of them.
	heedsLeavesUpTo = 400
	// mostOldSizes are kept from over an epoch ago, since leaves can make any of them the recent most.
	mostOldSizes = 4
)

// size stands for a run of answers that were alike. It holds the counts of the first while the run lasts, and then those of the last.
type size struct {
	Count   uint32 `json:"count"             wire:"count"`
	Joining uint32 `json:"joining,omitempty" wire:"opt,varint"`
	// From is the date of the first answer. It fades from To, which is 0 while the run lasts.
	From int64 `json:"from"         wire:"date"`
	To   int64 `json:"to,omitempty" wire:"opt,date"`
	// Away has a bit for each of its routers that has left politely and is not back.
	Away uint32 `json:"away,omitempty" wire:"opt,varint"`
	// Lost is set once a router has gone without a goodbye. A later size, however large, may then lack one that this had.
	Lost bool `json:"lost,omitempty"`
}

func (k size) total() uint32 { return k.Count + k.Joining }

func (k size) lessLeavers() uint32 {
	return k.total() - min(k.total(), uint32(bits.OnesCount32(k.Away)))
}

func (k size) standsFor(c Census) bool {
	alike := func(a, b uint32) bool { return max(a, b)-min(a, b) <= a/sameWithin }
	return alike(k.Count, c.Sure) && alike(k.total(), c.Sure+c.Joining)
}

func (m *memory) heedsLeaves() bool { return m.Count != 0 && m.Count <= heedsLeavesUpTo }

// ripe reports whether a size's joiners have had time to be counted.
func (p *pass) ripe(k size) bool { return max(k.From, p.Afresh) <= p.date-p.steps() }

// recent reports whether a fall can be from a size.
func (p *pass) recent(k size) bool { return k.To == 0 || k.To >= p.date-p.steps() }

func (p *pass) worth(k size) float64 {
	return float64(k.lessLeavers()) * math.Pow(fadesTo, p.hours(p.date-cmp.Or(k.To, p.date)))
}

func (p *pass) byWorth(a, b size) int { return cmp.Compare(p.worth(a), p.worth(b)) }

// beginRun ends the run of the last answer, and begins one with the census. One with a stranger lacks a router of any size that it only equals.
func (p *pass) beginRun(stranger bool) {
	if len(p.Sizes) > 0 {
		last := &p.Sizes[len(p.Sizes)-1]
		// The last answer is recent however old it is: a refusal hides no fall, and a disk is not written while the count stays the same.
		last.Count, last.Joining, last.To = p.Count, p.Joining, max(p.memory.date(), p.date-p.steps())
	}
	for i, k := range p.Sizes {
		p.Sizes[i].Lost = p.heedsLeaves() && (k.Lost || k.lessLeavers() > p.census.total() || stranger && k.lessLeavers() == p.census.total())
	}
	p.Sizes = append(p.Sizes, size{Count: p.census.Sure, Joining: p.census.Joining, From: p.date})
}

// recentMost is the size that a census is compared with, and the number of routers that are left of it.
func (p *pass) recentMost() (from size, routers uint32) {
	for _, k := range p.Sizes {
		if worth := uint32(math.Ceil(p.worth(k))); p.ripe(k) && worth >= routers {
			from, routers = k, worth
		}
	}
	return from, routers
}

// forgetSizes drops the sizes that can no longer be the recent most.
func (p *pass) forgetSizes() {
	if p.Afresh <= p.date-p.steps() {
		p.Afresh = 0
	}
	firstRecent := slices.IndexFunc(p.Sizes, p.recent)
	var old []size
	for i, k := range p.Sizes[:firstRecent] {
		if !p.outdone(k, p.Sizes[i+1:]) {
			old = append(old, k)
		}
	}
	for len(old) > mostOldSizes {
		// The first has had the most leavers, and is worth the most if they return.
		least := slices.Index(old, slices.MinFunc(old[1:], p.byWorth))
		old = slices.Delete(old, least, least+1)
	}
	p.Sizes = append(old, p.Sizes[firstRecent:]...)
}

// outdone reports whether another size will do for one. All fade alike, so only leaves can change their order.
func (p *pass) outdone(k size, later []size) bool {
	if !p.heedsLeaves() || p.hours(p.date-k.To) > fallHours {
		return slices.ContainsFunc(p.Sizes, func(other size) bool { return p.ripe(other) && p.worth(other) > p.worth(k) })
	}
	return !k.Lost && slices.ContainsFunc(later, func(other size) bool { return p.ripe(other) && other.total() >= k.total() })
}
