package envelope

import "slices"

const (
	// A run is 64 counters of one sender, and a router that does not mix uses one or two in a period. exactRuns take about 70 KiB,
	// and cover a hub's 2,000 routers, or 229,000 datagrams of a sender that has no other recipient.
	runCounters, exactRuns = 64, 3584
	// A filter takes 64 KiB. It mistakes a new datagram for a repeat under once in a million after 2,000 others, once in
	// 200,000 after 16,000, and once in 40 after 64,000.
	filterBits, filterHashes = 1 << 19, 8
	// A datagram can be bound in any of five periods. Two more cover the epoch in which a probe can be vouched for.
	maxPages = 7
)

// marks remembers the bound datagrams of one form, by the period in which they were sealed. No number of others makes
// it forget one that could still be bound: overload costs some new datagrams instead, and only until the next period.
type marks struct {
	pages []*page // the latest begun last
}

// page holds the datagrams of one period: a bit for each counter in the first runs, and the marks of the rest in a Bloom filter.
type page struct {
	period period
	exact  map[uint64]uint64
	filter *[filterBits / 8]byte
}

// add notes a datagram that is bound at the given time, and reports whether it is new.
func (m *marks) add(now tick, sealed period, l *letter) bool {
	if m.has(sealed, l) {
		return false
	}
	m.open(now, sealed).add(l)
	return true
}

func (m *marks) has(sealed period, l *letter) bool {
	return slices.ContainsFunc(m.pages, func(p *page) bool { return p.period == sealed && p.has(l) })
}

// open returns a period's page. A new one takes the place of the oldest that is outside the window.
func (m *marks) open(now tick, sealed period) *page {
	if i := slices.IndexFunc(m.pages, func(p *page) bool { return p.period == sealed }); i >= 0 {
		return m.pages[i]
	}
	if len(m.pages) == maxPages {
		i := slices.IndexFunc(m.pages, func(p *page) bool { return p.period < now.earliest().period() || p.period > now.latest().period() })
		m.pages = slices.Delete(m.pages, i, i+1)
	}
	m.pages = append(m.pages, &page{period: sealed, exact: map[uint64]uint64{}})
	return m.pages[len(m.pages)-1]
}

// placeOf names a datagram's run and its bit there. Senders are random, so the runs of two meet as seldom as their ids.
func placeOf(l *letter) (run, bit uint64) {
	return uint64(l.sender) + uint64(l.counter()/runCounters), 1 << (l.counter() % runCounters)
}

func (p *page) add(l *letter) {
	if run, bit := placeOf(l); p.exact[run] != 0 || len(p.exact) < exactRuns {
		p.exact[run] |= bit
		return
	}
	if p.filter == nil {
		p.filter = new([filterBits / 8]byte)
	}
	for _, bit := range bitsOf(l.mark) {
		p.filter[bit/8] |= 1 << (bit % 8)
	}
}

func (p *page) has(l *letter) bool {
	if run, bit := placeOf(l); p.exact[run] != 0 {
		return p.exact[run]&bit != 0
	}
	return p.filtered(l.mark)
}

func (p *page) filtered(mark uint64) bool {
	for _, bit := range bitsOf(mark) {
		if p.filter == nil || p.filter[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

// bitsOf places a mark in a filter. It is part of a tag, so its halves serve as hashes.
func bitsOf(mark uint64) (bits [filterHashes]uint32) {
	for i := range bits {
		bits[i] = (uint32(mark) + uint32(i)*(uint32(mark>>32)|1)) % filterBits
	}
	return bits
}
