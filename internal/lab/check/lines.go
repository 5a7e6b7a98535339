package check

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// readLines notes when each node's own line carried nothing. To have other questions is the same to the mesh.
func (h *History) readLines() {
	for node, line := range h.plan.Lines {
		blackouts := slices.Collect(h.plan.Blackouts(node))
		if line.Odd == scenario.OddOtherRevision {
			blackouts = []span{always}
		}
		if len(blackouts) > 0 {
			h.mishaps(node).blackouts = blackouts
		}
	}
	for _, drop := range h.plan.Drops {
		if h.holdsMost(drop.Uplink) {
			h.outages = append(h.outages, drop.Cut())
			continue
		}
		for node := int(drop.First); node < min(int(drop.End), len(h.nodes)); node++ {
			m := h.mishaps(node)
			m.drops = append(m.drops, drop.Span)
		}
	}
}

// holdsMost reports whether over half of the mesh's first routers are behind an uplink. When that drops, it is the others that are cut off.
func (h *History) holdsMost(u scenario.Uplink) bool {
	founders := h.plan.File.Nodes
	return 2*(min(int(u.End), founders)-int(u.First)) > founders
}

// offline lists the stretches, around a time, in which a node's line or its uplink kept it from the mesh at large.
func (l *life) offline(during span) []span {
	m := l.trouble()
	blackouts, drops := touching(m.blackouts, during), touching(m.drops, during)
	if len(drops) == 0 {
		return blackouts
	}
	return stretches(blackouts, drops)
}

// LineFails reports whether a node's line or uplink is down at some moment of a time.
func (h *History) LineFails(node int, during scenario.Span) bool {
	behind := func(c scenario.Cut) bool { return c.SideOf(node) == 1 && touches(c.Span, during) }
	return len(h.nodes[node].offline(during)) > 0 || slices.ContainsFunc(h.outages, behind)
}

// findLoners lists, by node, the cuts and the drops in which no other running node was on its side.
func (h *History) findLoners() map[int][]span {
	loners := map[int][]span{}
	find := func(during span, first, end int, sideOf func(node int) int32) {
		const several = -1
		only := map[int32]int{}
		for node := first; node < min(end, len(h.nodes)); node++ {
			if !h.nodes[node].ranIn(during) {
				continue
			}
			if _, taken := only[sideOf(node)]; taken {
				only[sideOf(node)] = several
			} else {
				only[sideOf(node)] = node
			}
		}
		for _, node := range only {
			if node != several {
				loners[node] = append(loners[node], during)
			}
		}
	}
	for _, c := range slices.Concat(h.Cuts, h.outages) {
		find(c.Span, 0, len(h.nodes), c.SideOf)
	}
	for _, drop := range h.plan.Drops {
		find(drop.Span, int(drop.First), int(drop.End), func(int) int32 { return 0 })
	}
	return loners
}

func (l *life) ranIn(during span) bool {
	return slices.ContainsFunc(l.runs, func(r run) bool { return touches(r.span, during) })
}

func instant(at time.Duration) span { return span{From: at, To: at} }
