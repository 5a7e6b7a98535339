package check

import (
	"cmp"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// landmark is a router for as long as it is at an address that every member has had time to learn.
//
// While one runs, whoever is on its side finds the side. Without one, a member that seems dead may only
// have moved, and be calling addresses at which nobody is left. The others get the same packets either way, none.
// An answer without it would be wrong in the second history, so a refusal is right in both.
type landmark struct {
	node int
	span
}

// stay is a router's time at one address.
type stay struct {
	landmark
	// notice is how long it needs beside a member to make the address known. A joiner gets the time
	// that sides get to meet. A mover is not told of its move, and gets an epoch.
	notice time.Duration
}

// hasLandmark reports whether a landmark is fit to gather the others once the faults are over, or several routers are one between them.
func (h *History) hasLandmark(calm span) bool {
	var landmarks []landmark
	serves := func(l landmark) bool {
		landmarks = append(landmarks, l)
		return l.To == scenario.Forever && h.fitToRecover(l.node, calm)
	}
	var stays []stay
	for node := range h.nodes {
		if len(h.nodes[node].runs) == 0 {
			continue
		}
		s := stay{landmark{node, span{From: h.nodes[node].runs[0].From}}, h.shortAbsence()}
		for i, until := range append(slices.Clone(h.moves[node]), scenario.Forever) {
			if s.To = until; i > 0 || s.From >= 0 {
				stays = append(stays, s)
			} else if serves(s.landmark) { // the starting nodes know each other
				return true
			}
			s.From, s.notice = until, h.Epoch
		}
	}
	slices.SortStableFunc(stays, func(a, b stay) int { return cmp.Compare(a.From, b.From) })
	return slices.ContainsFunc(stays, func(s stay) bool {
		s.From = h.knownFrom(s, landmarks)
		return s.From < s.To && serves(s.landmark)
	}) || h.knownBetweenThem(slices.DeleteFunc(stays, func(s stay) bool {
		return s.To < scenario.Forever || !h.fitToRecover(s.node, calm)
	}), landmarks)
}

// knownBetweenThem reports whether some routers can find each other, and every member knows the address of one of them.
// A router that was replaced does not know where its successor is.
func (h *History) knownBetweenThem(fit []stay, landmarks []landmark) bool {
	knows := func(member int, s stay) bool {
		return member == s.node && s.From < h.replacedAt(member) || h.learns(member, s, landmarks) < h.replacedAt(member)
	}
	found := min(len(fit), 1) // so many at the front have found each other
	for i := 0; i < found; i++ {
		for j := found; j < len(fit); j++ {
			if knows(fit[i].node, fit[j]) || knows(fit[j].node, fit[i]) {
				fit[found], fit[j] = fit[j], fit[found]
				found++
			}
		}
	}
	for member := range h.nodes {
		if len(h.nodes[member].runs) > 0 && !slices.ContainsFunc(fit[:found], func(s stay) bool { return knows(member, s) }) {
			return false
		}
	}
	return true
}

// knownFrom is when the last member has learnt the address of a stay, or Forever. Those who join later get it from their seeds.
func (h *History) knownFrom(s stay, landmarks []landmark) time.Duration {
	known := s.From
	for member := range h.nodes {
		if runs := h.nodes[member].runs; len(runs) == 0 || runs[0].From > known {
			continue
		}
		learnt := s.From
		if member != s.node {
			learnt = h.learns(member, s, landmarks)
		}
		if learnt >= h.replacedAt(member) {
			return scenario.Forever
		}
		known = max(known, learnt)
	}
	return known
}

// replacedAt is when a router may have become a new one to its peers, for whom the old one learns nothing more.
func (h *History) replacedAt(node int) time.Duration {
	for i, r := range h.nodes[node].runs {
		if h.replacedAfter(node, i) {
			return r.To - h.Epoch
		}
	}
	return scenario.Forever
}

// learns is when a member has first spent the notice beside the router, and beside a landmark at which they can meet.
func (h *History) learns(member int, s stay, landmarks []landmark) time.Duration {
	for from := s.From; from+s.notice <= min(s.To, h.Calm); from += s.notice / 4 {
		during := span{From: from, To: from + s.notice}
		if h.together(member, s.node, during) && slices.ContainsFunc(landmarks, func(l landmark) bool {
			return l.From <= during.From && during.To < l.To && h.together(l.node, s.node, during)
		}) {
			return during.To
		}
	}
	return scenario.Forever
}

// together reports whether two nodes ran undisturbed, and on one side, for all of a time.
func (h *History) together(a, b int, during span) bool {
	return h.nodes[a].soundThrough(during) && h.nodes[b].soundThrough(during) &&
		!slices.ContainsFunc(h.cutsAround(during), func(c cut) bool { return c.SideOf(a) != c.SideOf(b) })
}

func (l *life) soundThrough(during span) bool {
	return l.upThrough(during) && !anyTouches(l.hampered(), during)
}
