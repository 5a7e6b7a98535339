package label

import (
	"math/bits"
	"slices"

	"tidepool.example/tidepool/internal/protocol/codec"
)

// mostLeavers are the bits of size.Away. Further leaves are not taken off.
const mostLeavers = 32

// leave is a polite leave.
type leave struct {
	Tag uint32 `wire:"bits=24"`
	// The router was in the passes from the epoch From, up to but not in Until, and in the sizes that began at the dates of Had.
	From  int64   `wire:"date"`
	Until int64   `wire:"date"`
	Had   []int64 `wire:"max=255"`
}

// leaver is a router that is taken off some size. The zero leaver is a free place.
type leaver struct {
	Tag uint32 `json:"tag" wire:"gate,bits=24"`
	// Due is when it is back if it has started again, even if it has crashed by then, or 0.
	Due int64 `json:"due,omitempty" wire:"opt,date"`
}

// placeOf is a router's among the Leavers, or -1.
func (m *memory) placeOf(tag uint32) int {
	return slices.IndexFunc(m.Leavers, func(l leaver) bool { return l.Tag == tag })
}

// noteLeaves books the leaves, and then the returns. It reports whether any leave was new.
func (p *pass) noteLeaves(news *News) (booked bool) {
	for _, l := range news.told.Leaves {
		booked = p.heedsLeaves() && p.takeOff(l) || booked
	}
	for place, l := range p.Leavers {
		if l.Due == 0 && slices.Contains(news.told.Started, l.Tag) {
			p.Leavers[place].Due = p.date + p.steps()
		}
		if l.Due != 0 && l.Due <= p.date || slices.Contains(news.told.Back, l.Tag) {
			for i := range p.Sizes {
				p.Sizes[i].Away &^= 1 << place
			}
		}
	}
	return booked
}

// takeOff books a leave, unless this pass may still count the router, and reports whether it was new.
func (p *pass) takeOff(l leave) (booked bool) {
	ahead := p.date - p.census.Epoch
	from, until := l.From+ahead, l.Until+ahead
	// An epoch after it the router can have been put back, and would be taken off again.
	if until > p.date || until <= p.memory.date()-p.steps() {
		return false
	}
	if p.placeOf(0) < 0 && len(p.Leavers) < mostLeavers {
		p.Leavers = append(p.Leavers, leaver{})
	}
	place := p.placeOf(l.Tag)
	if place < 0 {
		place = p.placeOf(0)
	}
	if place < 0 {
		return false
	}
	startedAgain := p.Leavers[place].Due - p.steps()
	if until > startedAgain {
		p.Leavers[place] = leaver{Tag: l.Tag}
	}
	for i, k := range p.Sizes {
		had := (from <= k.From || k.From == startedAgain) && k.From < until || slices.Contains(l.Had, k.From)
		if had && k.Away&(1<<place) == 0 {
			p.Sizes[i].Away, booked = k.Away|1<<place, true
		}
	}
	return booked
}

// forgetLeavers drops those that no size is without.
func (p *pass) forgetLeavers() {
	var away uint32
	for _, k := range p.Sizes {
		away |= k.Away
	}
	for place := range p.Leavers {
		if away&(1<<place) == 0 {
			p.Leavers[place] = leaver{}
		}
	}
	p.Leavers = p.Leavers[:min(bits.Len32(away), len(p.Leavers))]
}

// Goodbye is what a router that leaves politely tells a few others, or nil. Its seat has held its entries from the epoch from on.
// until is the first epoch for which it has sent none, since no pass may take off a router that it counts.
func (r *Router) Goodbye(from, until int64) []byte {
	if !r.memory.heedsLeaves() {
		return nil
	}
	return codec.Append(nil, &leave{Tag: r.origin.Tag, From: from, Until: until, Had: r.origin.Had})
}

// HearGoodbye has the router report another's leave, until answers have had half an epoch to book it.
func (r *Router) HearGoodbye(goodbye []byte) error {
	var l leave
	if !codec.Parse(goodbye, &l) || l.Tag == 0 {
		return ErrMalformed
	}
	r.goodbyes = union(r.goodbyes, []leave{l}, mostLeaves, laterLeave)
	return nil
}
