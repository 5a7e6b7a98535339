package check

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// memory is a router's time from one empty disk to the next.
type memory struct {
	node int
	span
	informed time.Duration // when it has learnt who the members are, or Forever
}

// forgotten reports whether no fit router has had time to learn who the members are since its disk was last
// empty. None can tell then that its address is an old one, so they are as joiners that no member knows.
func (h *History) forgotten(calm span) bool {
	memories := h.memories()
	serves := func(m memory) bool {
		return m.informed < scenario.Forever && m.To == scenario.Forever && h.fitToRecover(m.node, calm)
	}
	for spreading := true; spreading; {
		if slices.ContainsFunc(memories, serves) {
			return false
		}
		spreading = false
		for i := range memories {
			for _, teller := range memories {
				if told := h.tells(teller, memories[i]); told < memories[i].informed {
					memories[i].informed, spreading = told, true
				}
			}
		}
	}
	return true
}

// memories lists those of all routers. Only the starting nodes' first are informed.
func (h *History) memories() (all []memory) {
	for node := range h.nodes {
		for i, r := range h.nodes[node].runs {
			if i > 0 && !r.blank {
				continue
			}
			m := memory{node, span{From: r.From, To: scenario.Forever}, scenario.Forever}
			if i > 0 {
				all[len(all)-1].To = r.From
			} else if r.From < 0 {
				m.informed = r.From
			}
			all = append(all, m)
		}
	}
	return all
}

// tells is when a router has first spent, beside an informed one, the time that sides get to meet, or Forever.
func (h *History) tells(teller, m memory) time.Duration {
	needs, until := h.shortAbsence(), min(teller.To, m.To, m.informed, h.Calm)
	for from := max(teller.informed, m.From); from <= until-needs; from += needs / 4 {
		if h.together(teller.node, m.node, span{From: from, To: from + needs}) {
			return from + needs
		}
	}
	return scenario.Forever
}
