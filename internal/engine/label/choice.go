package label

import (
	"bytes"
	"cmp"
	"slices"

	"tidepool.example/tidepool/internal/protocol/codec"
)

// offer is a memory that a pass might go on from.
type offer struct {
	Memory memory
	// Recalled is set if its router has heard the side's memory, and knows better.
	Recalled bool
	// Text is its encoding, once a tie has needed that.
	Text []byte `wire:"-"`
}

func (o *offer) encoded() []byte {
	if o.Text == nil {
		o.Text = codec.Append(nil, o)
	}
	return o.Text
}

// foremost is the first of some offers in each of three total orders, so it does not matter in which order they have met.
func foremost(all []*offer) [3]*offer {
	return [...]*offer{slices.MaxFunc(all, newer), slices.MaxFunc(all, larger), slices.MaxFunc(all, laterSettled)}
}

func (n *News) offer(more ...*offer) {
	if len(more) == 0 || slices.Equal(more, n.told.Memories) {
		return
	}
	first := foremost(slices.Concat(n.told.Memories, more))
	n.told.Memories = union(nil, first[:], len(first), newer)
}

// standing puts an answer that has been heard before a disk's, and that before a side that has never been counted.
func (m *memory) standing() int {
	switch {
	case m.running():
		return 2
	case m.Count != 0:
		return 1
	}
	return 0
}

// newer is the order in which a side's own memories follow each other.
func newer(x, y *offer) int {
	a, b := &x.Memory, &y.Memory
	order := cmp.Or(
		cmp.Compare(a.standing(), b.standing()), cmp.Compare(a.date(), b.date()), cmp.Compare(a.Count, b.Count),
		cmp.Compare(a.Expected, b.Expected), cmp.Compare(a.Met, b.Met), cmp.Compare(a.Settled, b.Settled), cmp.Compare(len(a.Sizes), len(b.Sizes)),
	)
	if order != 0 || x == y {
		return order
	}
	return bytes.Compare(x.encoded(), y.encoded())
}

// larger goes by the count alone, since another side's dates may be far ahead.
func larger(x, y *offer) int {
	return cmp.Or(cmp.Compare(x.Memory.standing(), y.Memory.standing()), cmp.Compare(x.Memory.Count, y.Memory.Count), newer(x, y))
}

// laterSettled puts first what a side may have to yield to: see yieldsTo.
func laterSettled(x, y *offer) int {
	claim := func(o *offer) int {
		switch {
		case o.Recalled:
			return 2
		case o.Memory.FromDisk:
			return 1
		}
		return 0
	}
	return cmp.Or(cmp.Compare(claim(x), claim(y)), cmp.Compare(x.Memory.Settled, y.Memory.Settled), newer(x, y))
}

// memoryFor is the memory that a pass goes on from.
func (n *News) memoryFor(c Census) *memory {
	first := foremost(n.told.Memories)
	newest, largest, settled := first[0].Memory, first[1].Memory, first[2].Memory
	// Most of the side, new routers aside, may have come from another, into a ring that has lost its own routers.
	if rejoined := min(n.told.Rejoined, settled.Count); first[2].Recalled && 2*rejoined+n.told.Unseen > c.Sure && settled.Count <= c.Sure {
		settled.FromDisk = false
		return &settled
	}
	m := &newest
	doubled := func(routers uint32) bool { return uint64(c.total()) >= 2*uint64(routers) }
	// A keeper that has come from a smaller side may have the newest, if the larger has just refused.
	// One of over half is the side's own, and the largest is then only an earlier one, which lacks the falls since.
	smaller := newest.running() && 2*uint64(newest.Count) <= uint64(max(newest.meshSize(), largest.meshSize()))
	if nearer := 2*uint64(c.Sure) > uint64(newest.Count)+uint64(largest.Count); smaller && nearer || doubled(newest.total()) {
		m = &largest
	}
	// A smaller side that returns never labels one that was whole without it, so as many routers must have come as that had.
	if m.yieldsTo(&settled) && (!m.runsWhole() || doubled(m.Count)) {
		return m.yieldingTo(&settled, cmp.Or(n.veteransOf(m.Minority), m.Count))
	}
	return m
}

// shortSince is the earliest that any of the sides which meet in a pass has been short, if the memory has not been whole or settled since.
func (n *News) shortSince(m *memory, c Census) int64 {
	since, after := m.Since, m.Settled
	if m.whole() {
		after = m.date()
	}
	for _, o := range n.told.Memories {
		if other := o.Memory.Since; other > after && other < cmp.Or(since, c.Epoch+m.Ahead) {
			since = other
		}
	}
	return since
}

func (m *memory) runsWhole() bool { return m.whole() && m.running() }

// yieldsTo reports whether another memory knows better how large the mesh is, as a disk may that boots after the side has answered.
func (m *memory) yieldsTo(other *memory) bool {
	switch {
	case other.Count == 0, other.Expected != 0, m.runsWhole() && other.Count <= m.Count:
		return false
	case other.Founding != m.Founding: // the smaller mesh has never had the other's missing, but one stray router is no mesh
		return other.meshSize() > m.meshSize() && other.Count > 1
	case other.meshSize() > m.meshSize(): // a lone router may have written off the rest in the very id in which they grew
		return other.Settled > m.Settled || other.Settled == m.Settled && m.meshSize() == 1
	}
	// A larger side has written off routers that this one still waits for.
	return other.meshSize() < m.Usual && other.Shrank > m.Settled && other.Count > m.Count
}

// yieldingTo is the other memory, with no fewer routers than this side has seen, and its label's date. own of those are not new.
func (m *memory) yieldingTo(other *memory, own uint32) *memory {
	next := other.clone()
	// If this side's routers were among those written off, they are back, and make up for none of the other's.
	if other.meshSize() < m.Usual && m.Since < other.Shrank {
		next.Count = min(other.Count+own, m.Usual)
	}
	next.Joining = max(other.total(), m.total(), next.Count) - next.Count
	last := &next.Sizes[len(next.Sizes)-1]
	last.Count, last.Joining = next.Count, next.Joining
	if other.whole() && !m.whole() {
		next.Since = m.Since + max(other.date()-m.date(), 0)
	}
	return next
}
