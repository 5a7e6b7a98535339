package history

import (
	"slices"
	"time"

	"tidepool.example/tidepool"
)

// Saved is the part of a history that outlasts a restart.
type Saved struct {
	Columns  []column       `json:"columns,omitempty"`
	Measures []measure      `json:"measures,omitempty"`
	Cuts     []tidepool.Cut `json:"cuts,omitempty"`
	// LabeledSince is the label's time, if the last of the cuts was open.
	LabeledSince time.Time `json:"labeled_since,omitzero"`
	// Timed is set if a time service has borne out its start.
	Timed bool `json:"timed,omitempty"`
	// Resumed is set if it goes on with the one before, by a clock that has gone back.
	Resumed bool    `json:"resumed,omitempty"`
	Month   []point `json:"month"`
	// Former has what the month's points hold beyond Columns and Measures.
	Former  []former `json:"former,omitempty"`
	Regions vantage  `json:"regions,omitzero"`
	// Unsure are the times that an earlier boot had saved, by a clock that nothing ties to the present one.
	Unsure []time.Time `json:"unsure,omitempty"`
	// Past holds the losses that earlier programs listed, without their readings. At is the mesh time of such a program's daily write.
	Past []tidepool.Loss `json:"past_losses,omitempty"`
	At   time.Time       `json:"at,omitzero"`
}

// points are those of the month that are sound.
func (s Saved) points() (of *layout, month []point) {
	of = &layout{s.Columns, s.Measures}
	for _, p := range s.Month {
		if p.of = of; of.fits(p.Counts, p.Figures, p.Extents) {
			month = append(month, p.restored(s.Former))
		}
	}
	return of, month
}

// Restore takes back what an earlier run saved. It forgets what this run has added so far.
func (h *History) Restore(s Saved) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.notes = New(h.epoch).notes
	h.restored, h.savedAt = s.times(), s.Regions.view().Last.At
	h.ofLastRun = slices.DeleteFunc(s.times(), func(t time.Time) bool { return slices.ContainsFunc(s.Unsure, t.Equal) })
	asked, month := s.points()
	h.asked, h.regions, h.inherited, h.cuts = asked, s.Regions, s.Past, restoreCuts(s, h.epoch)
	for _, p := range month {
		p.firm = true
		h.month.add(p)
	}
}

// Saved returns what to restore. It is not ok until this run has added an answer.
func (h *History) Saved() (s Saved, ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	cuts, labeledSince := h.cuts.saved()
	month, earlier := flatten(h.month.points, h.asked)
	s = Saved{
		Month: month, Columns: h.asked.Columns, Measures: h.asked.Measures, Former: earlier,
		Cuts: cuts, LabeledSince: labeledSince, Resumed: h.cuts.resumed, Timed: h.cuts.timed, Regions: h.regions, Past: h.inherited,
	}
	s.Unsure = slices.DeleteFunc(s.goingOn(), func(t time.Time) bool { return !h.unsure(t) })
	return s, len(h.hour.points) > 0
}

// Outdates reports whether s is worth a write over old: for a step of the month, a cut, or a loss that is more than churn.
func (s Saved) Outdates(old Saved) bool { return !slices.Equal(s.outline(), old.outline()) }

// outline is the same for two histories that differ only as each answer makes them.
func (s Saved) outline() (marks []int64) {
	for _, p := range s.Month {
		marks = append(marks, p.End.Truncate(monthStep).Unix())
	}
	for _, cut := range s.Cuts {
		marks = append(marks, cut.Since.UnixMilli())
	}
	for _, losses := range [][]loss{s.Regions.Mesh.Losses, s.Regions.Side.Losses} {
		for _, l := range losses {
			if !l.open() || l.notable(losses, 0) {
				marks = append(marks, l.since().UnixMilli(), l.Falls[len(l.Falls)-1].To.At.UnixMilli(), l.End.To.At.UnixMilli())
			}
		}
	}
	if s.Timed {
		marks = append(marks, 1)
	}
	return append(marks, s.LabeledSince.UnixMilli())
}
