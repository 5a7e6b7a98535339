package check

import (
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
}

// cutsAround lists the cuts that touch an epoch, counting the time that sides get to meet again.
// A cut that starts after the end, and its blur, takes no node out of the epoch.
func (h *History) cutsAround(window span) []cut {
	var cuts []cut
	for kind, list := range [][]scenario.Cut{h.Cuts, h.PossibleCuts} {
		for i := range list {
			if touches(span{From: list[i].From, To: list[i].To + h.shortAbsence()}, widen(window, h.edgeBlur())) {
				cuts = append(cuts, cut{&list[i], kind == 0})
			}
		}
	}
	return cuts
}

// side is a set of nodes that no cut around an epoch divides.
type side struct {
	member  int
	running int
	joins   []time.Duration // of the running, in order, up to the blur of the end
	// These are worked out when an answer first needs them.
	expected  *expectation
	envelope  *truth
	shortfall map[bool]*shortfall // by whether the answer covers all that it may
}

func newSide(member int) *side { return &side{member: member, shortfall: map[bool]*shortfall{}} }

// sizeAt counts those of its running nodes that had joined by a moment. Later ones are on no side of a cut that ended then.
func (s *side) sizeAt(at time.Duration) int {
	size, _ := slices.BinarySearch(s.joins, at+1)
	return size
}

type sides struct {
	cuts    []cut
	all     []*side
	index   []int32 // by node; nil without cuts
	running int
}

func (s *sides) indexOf(node int) int32 {
	if s.index == nil {
		return 0
	}
	return s.index[node]
}

func (s *sides) of(node int) *side { return s.all[s.indexOf(node)] }

func findSides(e *epoch) sides {
	s := sides{cuts: e.cutsAround(e.span)}
	if len(s.cuts) == 0 {
		s.all = []*side{newSide(0)}
		return s
	}
	s.index = make([]int32, len(e.nodes))
	known := map[string]int32{}
	var key []byte
	for node := range e.nodes {
		key = key[:0]
		for _, c := range s.cuts {
			key = binary.AppendVarint(key, int64(c.SideOf(node)))
		}
		index, ok := known[string(key)]
		if !ok {
			index = int32(len(s.all))
			known[string(key)] = index
			s.all = append(s.all, newSide(node))
		}
		s.index[node] = index
		if e.nodes[node].runAt(e.To) != nil {
			s.all[index].running++
			s.running++
			if joined := e.nodes[node].runs[0].From; joined < e.To-e.edgeBlur() {
				s.all[index].joins = append(s.all[index].joins, joined)
			}
		}
	}
	for _, one := range s.all {
		slices.Sort(one.joins)
	}
	return s
}

// apartness is how two sides were separated during an epoch.
type apartness struct {
	spans    []span
	surely   time.Duration
	possibly bool
	// bygone is set if a cut that was ignored divided them too.
	bygone bool
	until  time.Duration // when the last of the others ended
}

// caughtTail reports whether a process that started at a moment lived through only a short last part of a cut.
// The whole rest of the cut counts, not just its part in an epoch: a process that stays cut off has a side.
func (h *History) caughtTail(c cut, started time.Duration) bool {
	return c.From < started && started <= c.To && c.To-started <= h.shortAbsence()
}

// apartness ignores cuts that were over before since: a process started after them belongs to neither side.
// Of a cut that was nearly over, only the rest counts.
func (e *epoch) apartness(a, b *side, since time.Duration) apartness {
	var apart apartness
	for _, c := range e.sides.cuts {
		if c.SideOf(a.member) == c.SideOf(b.member) {
			continue
		}
		if c.To < since {
			apart.bygone = true
			continue
		}
		apart.possibly, apart.until = true, max(apart.until, c.To)
		felt := c.Span
		if e.caughtTail(c, since) {
			felt.From = since
		}
		if c.certain {
			apart.spans = append(apart.spans, felt)
		}
	}
	apart.surely = covered(e.span, apart.spans)
	return apart
}

// viewsFor lists the sides whose answer a process may serve: its own, then those it was not really cut off
// from. A short cut blurs the smaller side only, so it never lets a node serve a smaller side's answer.
func (e *epoch) viewsFor(node int, started time.Duration) []*side {
	own := e.sides.of(node)
	views := []*side{own}
	for _, other := range e.sides.all {
		apart := e.apartness(own, other, started)
		if other != own && apart.surely <= e.shortAbsence() && (apart.bygone || other.sizeAt(apart.until) >= own.sizeAt(apart.until)) {
			views = append(views, other)
		}
	}
	return views
}

// scattered reports whether a side is excused from finding all of itself.
func (e *epoch) scattered(s *side) bool {
	if e.sides.running <= scatteredMeshSize || float64(s.running) >= scatteredShare*float64(e.sides.running) {
		return false
	}
	first := e.sides.cuts[0]
	return len(e.sides.cuts) > 1 || !first.Region || first.SideOf(s.member) != 0
}

// offClock reports whether half of the clocks that a node could lately reach were wrong.
// Mesh time follows them, so its epochs are not the ones that the history knows. Nobody can tell
// at once that a peer has started or failed, so the clocks count as they were at any moment of the time that sides get to meet.
func (h *History) offClock(node int, at time.Duration) bool {
	if len(h.badClocks) == 0 {
		return false
	}
	if h.outvoted(node, at, h.cutsAround(span{From: at - 2*h.Epoch, To: at})) {
		return true
	}
	for then := at; then >= at-h.shortAbsence(); then -= h.Epoch / 64 {
		cuts := slices.DeleteFunc(h.cutsAround(span{From: then, To: then}), func(c cut) bool { return then < c.From || c.To < then })
		if h.nodes[node].runAt(then) != nil && h.outvoted(node, then, cuts) {
			return true
		}
	}
	return false
}

// outvoted reports whether half of the clocks that run on a node's side of some cuts are wrong.
// A peer that is frozen or has yet to get through cannot be asked the time.
func (h *History) outvoted(node int, at time.Duration, cuts []cut) bool {
	lead := 0
	for other := range h.nodes {
		reached := other == node || h.nodes[other].soundThrough(span{From: at, To: at})
		for _, c := range cuts {
			reached = reached && c.SideOf(node) == c.SideOf(other)
		}
		if since, bad := h.badClocks[other]; reached && bad && since <= at {
			lead++
		} else if reached {
			lead--
		}
	}
	return lead >= 0
}
