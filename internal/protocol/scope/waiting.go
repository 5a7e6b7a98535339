package scope

import "slices"

// Waiting is the routers that have a value which may be fresh, and is missing because mesh time is behind its date.
// It comes out the same however often a router's news is added.
type Waiting struct {
	// Fields has the bits of those values' fields, as mesh.Questions.WaitingFields gives them.
	Fields uint64 `wire:"varint"`
	// Lots are the lowest that the routers have drawn, in order.
	Lots []uint16 `wire:"max=8"`
}

const mostLots = 8

// Undated is what an answer keeps of Waiting. Routers is an estimate from mostLots on.
type Undated struct {
	Fields  uint64 `wire:"varint"`
	Routers uint32 `wire:"varint"`
}

// WaitingAt is the news of one router.
func WaitingAt(id, fields uint64) Waiting {
	if fields == 0 {
		return Waiting{}
	}
	return Waiting{fields, []uint16{uint16(id * 0x9e3779b97f4a7c15 >> 48)}}
}

func (w Waiting) with(other Waiting) Waiting {
	if other.Fields == 0 {
		return w
	}
	lots := slices.Concat(w.Lots, other.Lots)
	slices.Sort(lots)
	lots = slices.Compact(lots)
	return Waiting{w.Fields | other.Fields, lots[:min(len(lots), mostLots)]}
}

func (w Waiting) counted() Undated {
	routers := uint32(len(w.Lots))
	if routers == mostLots {
		routers = max(routers, mostLots<<16/(uint32(w.Lots[mostLots-1])+1))
	}
	return Undated{w.Fields, routers}
}
