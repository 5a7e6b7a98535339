package check

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// A minority below this share of a mesh above this size may fall into several sides, unless it is a region.
const (
	scatteredShare    = 0.05
	scatteredMeshSize = 500
)

// cut is a separation that bears on an epoch.
type cut struct {
	*scenario.Cut
	certain bool
	// sizes counts the routers on each of its sides that ran through the epoch, once sides have been found.
	sizes map[int32]int
}

func (h *History) cutsAround(w window) []cut { return h.cutsIn(h.bearing(w)) }

func (h *History) cutsIn(during span) []cut {
	const possible = 1
	var cuts []cut
	for kind, list := range [][]scenario.Cut{h.Cuts, h.PossibleCuts, h.outages} {
		for i := range list {
			if touches(list[i].Span, during) {
				cuts = append(cuts, cut{Cut: &list[i], certain: kind != possible})
			}
		}
	}
	return cuts
}

// side is a set of nodes that no cut around an epoch divides. Their own lines may.
type side struct {
	nodes []int32
	size  int // of those that ran through the epoch
	// firstStart is that of the oldest of those processes, or the epoch's own if that is earlier.
	firstStart time.Duration
	view       *view
}

func (s *side) member() int { return int(s.nodes[0]) }

// division is how some cuts part the nodes. The epochs that the same cuts bear on share one.
type division struct {
	cuts   []cut
	parts  [][]int32
	partOf []int32
}

func (j *judge) divisionFor(w window) *division {
	cuts := j.cutsAround(w)
	if j.division == nil || !slices.EqualFunc(j.division.cuts, cuts, func(a, b cut) bool { return a.Cut == b.Cut }) {
		j.division = j.divide(cuts)
	}
	return j.division
}

func (h *History) divide(cuts []cut) *division {
	d, known := &division{cuts: cuts, partOf: make([]int32, len(h.nodes))}, map[string]int32{}
	var key []byte
	for node := range h.nodes {
		key = key[:0]
		for _, c := range cuts {
			key = binary.AppendVarint(key, int64(c.SideOf(node)))
		}
		part, found := known[string(key)]
		if !found {
			part = int32(len(d.parts))
			known[string(key)], d.parts = part, append(d.parts, nil)
		}
		d.partOf[node], d.parts[part] = part, append(d.parts[part], int32(node))
	}
	return d
}

func (e *epoch) sideOf(node int) *side { return e.byPart[e.partOf[node]] }

// findSides makes a side of each part, largest first.
func (e *epoch) findSides(d *division) {
	for _, nodes := range d.parts {
		s := &side{nodes: nodes, firstStart: e.From}
		for _, node := range nodes {
			if r := e.runThrough(int(node)); r != nil {
				s.firstStart = min(s.firstStart, r.From)
				s.size++
			}
		}
		e.byPart, e.size = append(e.byPart, s), e.size+s.size
	}
	e.partOf, e.sides = d.partOf, slices.Clone(e.byPart)
	for i, c := range e.cuts {
		e.cuts[i].sizes = map[int32]int{}
		for _, s := range e.sides {
			e.cuts[i].sizes[c.SideOf(s.member())] += s.size
		}
	}
	slices.SortStableFunc(e.sides, func(a, b *side) int { return cmp.Compare(b.size, a.size) })
}

// apartness is how cuts kept a far side from a near one.
type apartness struct {
	// certain holds the cuts that surely did, and possibly adds those that may have.
	certain, possibly []span
	// timed adds to the certain ones those further from the epoch, of which its spells are made too.
	timed  []span
	spells []spell
	// blurring leaves out a brief cut of which the near side was the smaller: it was the one cut off, and may not answer for itself.
	blurring []span
}

func (e *epoch) apartness(near, far *side) (apart apartness) {
	for _, c := range e.cuts {
		here, there := c.SideOf(near.member()), c.SideOf(far.member())
		if here == there {
			continue
		}
		if apart.possibly = append(apart.possibly, c.Span); c.certain {
			apart.certain = append(apart.certain, c.Span)
		}
		if c.sizes[there] <= c.sizes[here] {
			apart.blurring = append(apart.blurring, c.Span)
		}
	}
	for _, c := range e.timed {
		if c.SideOf(near.member()) != c.SideOf(far.member()) {
			apart.timed = append(apart.timed, c.Span)
		}
	}
	apart.blurring = append(apart.blurring, e.noticeable(apart.possibly, e.atEnd())...)
	if apart.spells = e.singly(apart.certain); len(apart.timed) > 1 {
		apart.spells = append(apart.spells, e.jointSpells(e.sidePlaces(place{node: far.member()}, near), apart.timed)...)
	}
	return apart
}

// small reports whether so few nodes are excused from finding each other, unless they are a region.
func (e *epoch) small(size int) bool {
	return e.size > scatteredMeshSize && float64(size) < scatteredShare*float64(e.size)
}

// isRegion reports whether a side holds most of a region that was cut off.
func (e *epoch) isRegion(s *side) bool {
	return slices.ContainsFunc(e.cuts, func(c cut) bool {
		region := 0
		for _, other := range e.sides {
			if c.SideOf(other.member()) == 0 {
				region += other.size
			}
		}
		return c.Region && c.SideOf(s.member()) == 0 && 2*s.size > region
	})
}
