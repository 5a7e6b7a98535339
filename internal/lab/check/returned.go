package check

import (
	"math"
	"slices"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// returningShare is the part of the mesh that a router must have been cut off with less than, to serve the mesh's answer afterwards.
const returningShare = 0.01

// uncovered reports whether a reply says that it does not cover the router that gave it.
func (a *Answer) uncovered() bool { return a.CoversThisRouter != nil && !*a.CoversThisRouter }

// hasOwnAnswer reports whether a node that serves an uncovered answer has already served that id, in the same process, as its own side's.
func (l *life) hasOwnAnswer(s Sighting, all []Sighting) bool {
	return s.Answer.uncovered() && slices.ContainsFunc(all, func(other Sighting) bool {
		return other.Answer.Epoch == s.Answer.Epoch && other.Answer.Scope.Side != s.Answer.Scope.Side &&
			!other.Answer.uncovered() && other.First <= s.First && l.runAt(other.First) == l.runAt(s.First)
	})
}

// takesBack reports whether a group was cut off from a side only alone or with very few, and has reached it again since the epoch's end.
func (v *view) takesBack(grp *group) bool {
	node := grp.node
	few := func(routers int) bool { return routers <= 1 || float64(routers) < returningShare*float64(v.size) }
	for _, c := range v.cuts {
		own, other := c.SideOf(node), c.SideOf(v.member())
		if own != other && c.certain && (!few(v.cutOffWith(grp, c)) || 2*c.sizes[other] <= v.size) {
			return false
		}
	}
	l, uplink := &v.nodes[node], v.plan.Line(node).Uplink
	if anyTouches(l.trouble().drops, v.span) && !few(v.behind(uplink)) {
		return false
	}
	since := span{From: v.atEnd().From, To: grp.got + v.Slack}
	apart := slices.Clone(l.offline(since))
	for _, c := range v.cutsIn(since) {
		// A later cut may leave it with some of the side, who have the answer too.
		with := func(other int32) bool { return int(other) != node && c.SideOf(int(other)) == c.SideOf(node) }
		if c.certain && !slices.ContainsFunc(v.side.nodes, with) {
			apart = append(apart, c.Span)
		}
	}
	return !anyHolds(stretches(apart), since)
}

// behind counts the routers of an uplink that ran through the epoch. The last one has room for more than there are.
func (e *epoch) behind(u scenario.Uplink) (routers int) {
	for node := int(u.First); node < min(int(u.End), len(e.nodes)); node++ {
		if e.runThrough(node) != nil {
			routers++
		}
	}
	return routers
}

// cutOffWith counts the routers on a group's side of a cut. It leaves out those that other cuts kept from the group for as long as both ran,
// and those that the answer must have counted: for them the cut was a blur, and they were wholly in.
func (v *view) cutOffWith(grp *group, c cut) int {
	own, out, blurred := v.sideOf(grp.node), 0, 0
	for _, s := range v.sides {
		if c.SideOf(s.member()) != c.SideOf(grp.node) || v.neverMet(own, s, overlap(c.Span, v.bearing(v.window))) {
			continue
		}
		switch {
		case v.excludes(v.viewOf(s)):
			out += s.size - v.neverJoined(s)
		case s == own && v.runThrough(grp.node) != nil:
			out, blurred = out+1, blurred+s.size-1
		default:
			blurred += s.size
		}
	}
	if blurred == 0 {
		return out
	}
	mayLack := math.Round(v.truth().cells[nodesCell].high - grp.answer.Count.Low)
	return out + min(blurred, int(max(mayLack, 0)))
}

// neverJoined counts the routers of a side that ran through the epoch from an empty disk, and that no reply had reached by its end. Each is a side of its own.
func (e *epoch) neverJoined(s *side) int {
	return e.unjoined.of(s, func() (routers int) {
		for _, node := range s.nodes {
			if r := e.runThrough(int(node)); r != nil && !r.ownDisk && !r.copiedDisk && anyHolds(e.nodes[node].trouble().silences, span{From: r.From, To: e.To}) {
				routers++
			}
		}
		return routers
	})
}

// neverMet reports whether cuts kept two sides apart for all of a time, from when each had a process that ran through the epoch.
func (e *epoch) neverMet(a, b *side, during span) bool {
	during.From = max(during.From, a.firstStart, b.firstStart)
	return anyHolds(stretches(e.apartness(a, b).certain), during)
}

// gradeCover holds a reply to its word that it does not cover the router.
func (v *view) gradeCover(grp *group) (kind Kind, detail string) {
	if !grp.answer.uncovered() {
		return "", ""
	}
	held := v.witnessOf(grp.answer)
	if p, _ := v.presenceOf(grp.node); p == in || held != nil && held.has(grp.node) {
		return KindScope, "it covers this router, and says that it does not"
	}
	return "", ""
}
