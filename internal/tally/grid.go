package tally

import "slices"

// grid rounds counts. It holds the least count of each step, and a count's code is the index of its step.
type grid []uint32

var (
	// A fraction divides two counts, so fineGrid takes 0.6 of the 2% that its interval may span. It is exact up to 666.
	fineGrid = gridOf(333, 0)
	// coarseGrid takes 3.3 of the 10% that other counts may span.
	coarseGrid = gridOf(30, 128)
)

// gridOf returns steps of one part in so many, and of 1 below some count.
func gridOf(parts, exactBelow uint64) (g grid) {
	for n := uint64(0); n <= MaxWeight; {
		g = append(g, uint32(n))
		if n < exactBelow {
			n++
		} else {
			n += max(n/parts, 1)
		}
	}
	return g
}

func (g grid) code(n uint32) int64 {
	if n < uint32(len(g)) && g[n] == n {
		return int64(n)
	}
	at, found := slices.BinarySearch(g, n)
	if !found {
		at--
	}
	return int64(at)
}

// step returns the least and the greatest count that have a code. A code that the grid lacks may be any count.
func (g grid) step(code int64) (least, most uint64) {
	switch last := int64(len(g) - 1); {
	case code < 0 || code > last:
		return 0, MaxWeight
	case code == last:
		return uint64(g[code]), MaxWeight
	}
	return uint64(g[code]), uint64(g[code+1] - 1)
}

// count returns one whose sure routers have the code, and which the doubted may raise by so many steps.
func (g grid) count(code, steps int64) Count {
	least, likeliest := g.step(code)
	_, most := g.step(code + steps)
	return Count{Sure: least, Doubt: max(most, likeliest) - least, Likely: (least + likeliest) / 2}
}
