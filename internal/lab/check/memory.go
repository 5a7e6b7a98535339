package check

import "time"

// forgotten reports whether no fit router has had time to learn who the members are since its disk was last
// empty. None can tell then that its address is an old one, so they are as joiners that no member knows.
func (h *History) forgotten(calm span) bool {
	informed := make([]bool, len(h.nodes)) // until their first wipe
	for node := range h.nodes {
		runs := h.nodes[node].runs
		if len(runs) == 0 {
			continue
		}
		informed[node] = runs[0].From < 0 || h.meetsInformed(node, runs[0].From, h.shortAbsence(), informed)
		remembers := informed[node]
		if wipes := h.nodes[node].wipes(); len(wipes) > 0 {
			remembers = h.meetsInformed(node, wipes[len(wipes)-1], h.Epoch, informed)
		}
		if remembers && h.fitToRecover(node, calm) {
			return false
		}
	}
	return true
}

// meetsInformed reports whether, after a moment, a node spent some time beside a starting or informed one that had never been wiped.
func (h *History) meetsInformed(node int, after, needs time.Duration, informed []bool) bool {
	for other := range h.nodes {
		l := &h.nodes[other]
		if !informed[other] && (len(l.runs) == 0 || l.runs[0].From >= 0) {
			continue
		}
		until := append(l.wipes(), h.Calm)[0]
		for from := after; from+needs <= until; from += needs / 4 {
			if h.together(node, other, span{From: from, To: from + needs}) {
				return true
			}
		}
	}
	return false
}

// wipes lists when a router restarted with an empty disk.
func (l *life) wipes() (times []time.Duration) {
	for i, r := range l.runs {
		if i > 0 && r.blank {
			times = append(times, r.From)
		}
	}
	return times
}
