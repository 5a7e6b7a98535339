package check

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// SpoilClock notes that a router's clock is wrong from a moment on.
func (h *History) SpoilClock(node int, at time.Duration) {
	if h.badClocks == nil {
		h.badClocks = map[int][]span{}
	}
	h.badClocks[node] = append(h.badClocks[node], span{From: at, To: scenario.Forever})
}

// MendClock notes that it is right again.
func (h *History) MendClock(node int, at time.Duration) {
	for i, spell := range h.badClocks[node] {
		h.badClocks[node][i].To = min(spell.To, at)
	}
}

// clockWasBad reports whether a router's clock was wrong at any moment of a span.
func (h *History) clockWasBad(node int, during span) bool {
	return slices.ContainsFunc(h.badClocks[node], func(spell span) bool { return spell.From <= during.To && spell.To >= during.From })
}
