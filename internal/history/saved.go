package history

import (
	"slices"
	"time"

	"tidepool.example/tidepool"
)

// saveEvery allows one of a router's 24 daily flash writes.
const saveEvery = 24 * time.Hour

// Saved is the part of a history that outlasts a restart.
type Saved struct {
	// At is the mesh time of the write. It is saved, so a crash loop earns no more writes.
	At       time.Time      `json:"at"`
	Columns  []column       `json:"columns,omitempty"`
	Measures []measure      `json:"measures,omitempty"`
	Cuts     []tidepool.Cut `json:"cuts,omitempty"`
	// LabeledSince is the label's time, if the last of the cuts was open.
	LabeledSince time.Time       `json:"labeled_since,omitzero"`
	Month        []point         `json:"month"`
	Past         []tidepool.Loss `json:"past_losses,omitempty"`
}

func (s Saved) fits(p point) bool {
	return len(p.Counts) == len(s.Columns) && len(p.Figures) == figureBytes*len(s.Measures)
}

// saving rations the writes.
type saving struct {
	// newSteps counts the month's steps begun since the last write or start. What was restored counts as one.
	newSteps int
	at       time.Time
	// notBefore is an uptime, and holds however mesh time jumps.
	notBefore time.Duration
}

// Restore takes back what an earlier run saved. It forgets what this run has added so far.
func (h *History) Restore(s Saved) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.notes = New(h.epoch).notes
	h.restored = s.times()
	h.columns, h.measures, h.regions.past, h.cuts, h.saving.at = s.Columns, s.Measures, s.Past, restoreCuts(s, h.epoch), s.At
	for _, p := range s.Month {
		if s.fits(p) {
			h.month.add(p, h.columns)
			h.saving.newSteps = 1
		}
	}
}

// Due returns what to save if a write is due, and counts that write as made. One is
// due at most once a day, and only when a step of the month has ended.
func (h *History) Due(now time.Time, uptime time.Duration) (Saved, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.saving.newSteps < 2 || uptime < h.saving.notBefore || now.Sub(h.saving.at).Abs() < saveEvery {
		return Saved{}, false
	}
	h.saving = saving{at: now, notBefore: uptime + saveEvery}
	return h.saved(h.month.points), true
}

func (h *History) saved(month []point) Saved {
	cuts, labeledSince := h.cuts.saved()
	return Saved{
		At: h.saving.at, Month: slices.Clone(month),
		Columns: slices.Concat(h.columns, h.unasked.columns), Measures: slices.Concat(h.measures, h.unasked.measures),
		Cuts: cuts, LabeledSince: labeledSince, Past: h.regions.ended(),
	}
}
