//go:build linux

package audit

import "slices"

// uncovered reports whether a reply says that it does not cover the router that gave it.
func (a *answer) uncovered() bool { return a.CoversThisRouter != nil && !*a.CoversThisRouter }

// viewsOf lists the sides whose answer a reply may be. One that is uncovered must be of a side that need not cover its router.
func (v *verdict) viewsOf(s *served) []viewpoint {
	views := v.views(s.run, s.end, s.first)
	if !s.answer.uncovered() {
		return views
	}
	hasOwn := slices.ContainsFunc(v.rightOf[s.run], func(other *served) bool {
		return other.end == s.end && !other.answer.uncovered() && other.answer.Scope.Side != s.answer.Scope.Side
	})
	for _, node := range v.sidesAt(s.end) {
		if view := (viewpoint{end: s.end, node: node}); !hasOwn && !slices.Contains(views, view) && v.cameBack(s.run, view, s.first) {
			views = slices.Insert(views, 0, view)
		}
	}
	return views
}

// cameBack reports whether a process was cut off from a side only alone or with under 1% of the mesh, and may have reached it since the epoch's end.
func (g *geography) cameBack(r *run, view viewpoint, at float64) bool {
	all, few := g.runningAt(view.end), true
	var apart []span
	for _, c := range g.apart(r.node, view.node, span{view.end - 1, at}) {
		with := len(slices.DeleteFunc(slices.Clone(all), func(other *run) bool { return c.divides(r.node, other.node) }))
		inEpoch := c.surely().touches(epochEnding(view.end))
		if inEpoch {
			few = few && (with <= 1 || 100*with < len(all)) && g.holdsHalf(c, view.node)
		}
		// A later cut may leave it with some of the side, who have the answer too.
		if inEpoch || with <= 1 {
			apart = append(apart, c.surely())
		}
	}
	return few && !slices.ContainsFunc(joined(apart), func(s span) bool { return s.contains(span{view.end - edgeBlur, at}) })
}

// checkCover holds a reply that is right for its view to its word that it does not cover the router.
func (v *verdict) checkCover(s *served) {
	if s.answer.uncovered() && slices.ContainsFunc(v.candidatesOf(s.view), func(c candidate) bool { return c.run.node == s.run.node && !c.optional }) {
		v.convict("label", s, "it covers this router, and says that it does not")
	}
}
