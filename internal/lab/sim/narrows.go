package sim

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// Two groups between which under narrowShare of the pairs, and at most narrowPairs, can talk may be separate sides until a round trip has crossed.
const (
	narrowShare = 0.01
	narrowPairs = 100
)

// narrow is such a time. Its cut lasts as long as the pairs are blocked.
type narrow struct {
	scenario.Cut
	// crossed holds, by shard, when a round trip first crossed it.
	crossed []time.Duration
}

// noteNarrows looks at each group of a condition that has just begun.
func (w *world) noteNarrows(c scenario.Condition) {
	for group := range c.Groups {
		sides := make([]int32, len(w.hosts))
		for node := group; node < len(sides); node += c.Groups {
			sides[node] = 1
		}
		if w.fewPairsJoin(sides, c.From) {
			w.narrows = append(w.narrows, narrow{scenario.Cut{Span: c.Span, Side: sides}, slices.Repeat([]time.Duration{c.To}, len(w.shards))})
		}
	}
}

func (w *world) fewPairsJoin(sides []int32, now time.Duration) bool {
	pairs, talking := 0, 0
	for a := range w.hosts {
		for b := range a {
			if sides[a] == sides[b] || !w.up[a] || !w.up[b] {
				continue
			}
			if pairs++; !w.links.Blocks(a, b) && !w.links.Blocks(b, a) && w.canDial(a, b, now) {
				talking++
			}
		}
		if talking > narrowPairs {
			return false
		}
	}
	return float64(talking) < narrowShare*float64(pairs)
}

// noteRoundTrip follows a reply that has reached its router.
func (s *shard) noteRoundTrip(p *packet) {
	for _, n := range s.narrows {
		if p.askedAt >= n.From && n.Blocks(int(p.from), int(p.to)) {
			n.crossed[s.number] = min(n.crossed[s.number], s.now)
		}
	}
}

// narrowCuts ends each narrow at its first round trip. The checker gives any sides E/4 more to meet.
func (w *world) narrowCuts() (cuts []scenario.Cut) {
	for _, n := range w.narrows {
		n.To = slices.Min(n.crossed)
		cuts = append(cuts, n.Cut)
	}
	return cuts
}
