package label

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"tidepool.example/tidepool/internal/protocol/codec"
)

// ErrMalformed is returned for bytes that no router has made.
var ErrMalformed = errors.New("malformed label")

// News is what some routers have to tell one pass. It comes out the same in any order of Add and Merge,
// provided that each router's report goes in once. The zero News tells nothing, and a copy may be changed apart from its original.
type News struct{ told told }

// What News has room for. Losing any of these can only make a label last longer, and a return that is crowded out is told again.
const mostWords, mostLeaves, mostMinorities = 4, 16, 4

type told struct {
	// Memories has the foremost in each of the three orders.
	Memories []offer `wire:"opt,max=3"`
	// Leapt is set if mesh time has leapt since the answer of some memory.
	Leapt bool
	// Timed is set if some router's time service bears out mesh time.
	Timed bool
	// Unlisted is set if a router is in the answers, and does not know that the newest size has it.
	Unlisted bool
	Words    []word  `wire:"opt,max=4"`
	Leaves   []leave `wire:"opt,max=16"`
	// Started and Back have the tags of routers that may have left politely, and are joining or counted.
	Started, Back []uint32   `wire:"opt,max=32"`
	Veterans      []veterans `wire:"opt,max=4"`
}

// offer is a memory, and its side's Schedule.steps to weigh it by.
type offer struct {
	Steps  int64 `wire:"varint"`
	Memory memory
	// Recalled is set if its router has heard the side's memory, and knows better.
	Recalled bool
}

// veterans are counted routers that are not new to the minority which has a Base.
type veterans struct {
	Base    int64  `wire:"date"`
	Routers uint32 `wire:"varint"`
}

// Add takes in a report, or news as Append has encoded it. After an error n is unchanged.
func (n *News) Add(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	var other News
	if !codec.Parse(encoded, &other.told) {
		return ErrMalformed
	}
	n.Merge(&other)
	return nil
}

// Append encodes the news. It adds nothing if there is nothing to tell.
func (n *News) Append(dst []byte) []byte { return codec.Append(dst, &n.told) }

// Merge takes in the news of other routers.
func (n *News) Merge(other *News) {
	t, o := &n.told, &other.told
	if len(o.Memories) > 0 {
		all := slices.Concat(t.Memories, o.Memories)
		t.Memories = union(nil, []offer{slices.MaxFunc(all, newer), slices.MaxFunc(all, heavier), slices.MaxFunc(all, laterSettled)}, 3, newer)
	}
	t.Leapt, t.Timed, t.Unlisted = t.Leapt || o.Leapt, t.Timed || o.Timed, t.Unlisted || o.Unlisted
	t.Words = union(t.Words, o.Words, mostWords, func(a, b word) int { return cmp.Or(cmp.Compare(b.Date, a.Date), byBytes(&a, &b)) })
	t.Leaves = union(t.Leaves, o.Leaves, mostLeaves, laterLeave)
	t.Started, t.Back = union(t.Started, o.Started, mostLeavers, cmp.Compare), union(t.Back, o.Back, mostLeavers, cmp.Compare)
	for _, v := range o.Veterans {
		t.Veterans = withVeterans(t.Veterans, v)
	}
}

func laterLeave(a, b leave) int { return cmp.Or(cmp.Compare(b.Until, a.Until), byBytes(&a, &b)) }

// union is the first few of two sets, in order.
func union[T any](a, b []T, most int, order func(T, T) int) []T {
	if len(b) == 0 {
		return a
	}
	all := slices.Concat(a, b)
	slices.SortFunc(all, order)
	all = slices.CompactFunc(all, func(x, y T) bool { return order(x, y) == 0 })
	return all[:min(len(all), most)]
}

// withVeterans keeps the largest groups. So the order matters only if the routers of over mostMinorities meet in one pass.
func withVeterans(groups []veterans, more veterans) []veterans {
	var all []veterans
	for _, v := range groups {
		if v.Base == more.Base {
			more.Routers += v.Routers
		} else {
			all = append(all, v)
		}
	}
	return union(all, []veterans{more}, mostMinorities, func(a, b veterans) int {
		return cmp.Or(cmp.Compare(b.Routers, a.Routers), cmp.Compare(a.Base, b.Base))
	})
}

func (n *News) veteransOf(minority fall) uint32 {
	for _, v := range n.told.Veterans {
		if v.Base == minority.Base {
			return v.Routers
		}
	}
	return 0
}

func byBytes[T any](a, b *T) int { return bytes.Compare(codec.Append(nil, a), codec.Append(nil, b)) }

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
func newer(x, y offer) int {
	a, b := &x.Memory, &y.Memory
	order := cmp.Or(
		cmp.Compare(a.standing(), b.standing()), cmp.Compare(a.date(), b.date()), cmp.Compare(a.Count, b.Count),
		cmp.Compare(a.Expected, b.Expected), cmp.Compare(a.Met, b.Met), cmp.Compare(a.Settled, b.Settled), cmp.Compare(len(a.Sizes), len(b.Sizes)),
	)
	if order != 0 {
		return order
	}
	return byBytes(&x, &y)
}

// Twice the routers make up for halvingEpochs of refusals.
const halvingEpochs = 8

// heavier puts the larger of two sides first, even if it has lately refused.
func heavier(x, y offer) int {
	weight := func(o offer) float64 {
		return float64(o.Memory.date()) + halvingEpochs*float64(o.Steps)*math.Log2(float64(max(o.Memory.Count, 1)))
	}
	return cmp.Or(cmp.Compare(x.Memory.standing(), y.Memory.standing()), cmp.Compare(weight(x), weight(y)), newer(x, y))
}

// laterSettled puts first what a side may have to yield to: see yieldsTo.
func laterSettled(x, y offer) int {
	claim := func(o offer) int {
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
	all := n.told.Memories
	newest, heaviest, settled := slices.MaxFunc(all, newer).Memory, slices.MaxFunc(all, heavier).Memory, slices.MaxFunc(all, laterSettled).Memory
	m := &newest
	doubled := func(routers uint32) bool { return uint64(c.total()) >= 2*uint64(routers) }
	// A keeper that has come from a smaller side may have the newest, if the larger has just refused.
	if nearer := newest.running() && 2*uint64(c.Sure) > uint64(newest.Count)+uint64(heaviest.Count); nearer || doubled(newest.total()) {
		if m = &heaviest; m.whole() && newest.Since > m.date() { // it may be from before the cut, and a label goes on
			m.Since = newest.Since
		}
	}
	// A smaller side that returns never labels one that was whole without it, so as many routers must have come as that had.
	if m.yieldsTo(&settled) && (!m.runsWhole() || doubled(m.Count)) {
		return m.yieldingTo(&settled, cmp.Or(n.veteransOf(m.Minority), m.Count))
	}
	return m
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
