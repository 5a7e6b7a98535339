package label

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"tidepool.example/tidepool/internal/protocol/codec"
)

// ErrMalformed is returned for bytes that no router has made.
var ErrMalformed = errors.New("malformed label")

// News is what some routers have to tell one pass. It comes out the same in any order of Add and Merge,
// provided that each router's report goes in once. The zero News tells nothing, and a copy may be changed apart from its original.
type News struct {
	told told
	// last is what Add has last read. A seat's keepers mostly report the same.
	last *reading
}

type reading struct {
	encoded []byte
	news    News
}

// What News has room for. Losing any of these can only make a label last longer, and a return that is crowded out is told again.
const mostWords, mostLeaves, mostMinorities, mostMarks = 4, 16, 4, 64

type told struct {
	// Memories has the foremost in each of the three orders.
	Memories []*offer `wire:"opt,max=3"`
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
	// Unseen are counted routers that no answer has had, as after a power cut.
	Unseen uint32 `wire:"opt,varint"`
	// Rejoined are counted routers that still offer the memory of the side that counted them before.
	Rejoined uint32 `wire:"opt,varint"`
}

// veterans are counted routers that are not new to the minority which has a Base.
type veterans struct {
	Base    int64  `wire:"date"`
	Routers uint32 `wire:"varint"`
	// Marks has the first mostMarks of theirs. Copies of a disk count once, until there are that many.
	Marks []uint32 `wire:"max=64"`
}

// Add takes in a report, or news as Append has encoded it. The bytes must not be changed afterwards. After an error n is unchanged.
func (n *News) Add(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	if n.last == nil || !bytes.Equal(encoded, n.last.encoded) {
		read := &reading{encoded: encoded}
		if !codec.Parse(encoded, &read.news.told) {
			return ErrMalformed
		}
		n.last = read
	}
	n.Merge(&n.last.news)
	return nil
}

// Append encodes the news. It adds nothing if there is nothing to tell.
func (n *News) Append(dst []byte) []byte { return codec.Append(dst, &n.told) }

// Merge takes in the news of other routers.
func (n *News) Merge(other *News) {
	t, o := &n.told, &other.told
	n.offer(o.Memories...)
	t.Leapt, t.Timed, t.Unlisted = t.Leapt || o.Leapt, t.Timed || o.Timed, t.Unlisted || o.Unlisted
	t.Words = union(t.Words, o.Words, mostWords, func(a, b word) int { return cmp.Or(cmp.Compare(b.Date, a.Date), byBytes(&a, &b)) })
	t.Leaves = union(t.Leaves, o.Leaves, mostLeaves, laterLeave)
	t.Started, t.Back = union(t.Started, o.Started, mostLeavers, cmp.Compare), union(t.Back, o.Back, mostLeavers, cmp.Compare)
	t.Unseen, t.Rejoined = t.Unseen+o.Unseen, t.Rejoined+o.Rejoined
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
			more.Routers, more.Marks = more.Routers+v.Routers, union(more.Marks, v.Marks, mostMarks, cmp.Compare)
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
		switch {
		case v.Base != minority.Base:
		case len(v.Marks) < mostMarks:
			return uint32(len(v.Marks))
		default:
			return v.Routers
		}
	}
	return 0
}

func byBytes[T any](a, b *T) int { return bytes.Compare(codec.Append(nil, a), codec.Append(nil, b)) }
