// Package history remembers the gist of a node's answers for an hour, a day and a month, and
// notices which regions lose routers. Every point is one real answer, so its bounds still hold.
package history

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

const monthStep = 6 * time.Hour

// History is safe for concurrent use.
type History struct {
	epoch time.Duration

	mu sync.Mutex
	notes
}

// notes is all that a History has gathered.
type notes struct {
	hour, day, month series
	// asked is the layout of the newest answer's questions.
	asked   *layout
	regions vantage
	// inherited holds the past losses of earlier programs.
	inherited []tidepool.Loss
	coverage  coverage
	cuts      cuts
	// completeAt is the uptime at the end of the newest epoch whose answer was complete, so that no setting of a clock moves it.
	completeAt time.Duration
	// startedAt is the start of this process, by the mesh time of the newest answer.
	startedAt time.Time
	// restored are the times that came from the disk, or may have come from a peer's.
	restored []time.Time
	// ofLastRun are those of them that were by the clock of the process that saved them, and savedAt is its last answer's.
	ofLastRun []time.Time
	savedAt   time.Time
	// confirmed is set while a time service bears out mesh time.
	confirmed bool
}

// New returns an empty history for a mesh whose epochs have the given length.
func New(epoch time.Duration) *History {
	const day = 24 * time.Hour
	return &History{epoch: epoch, notes: notes{
		asked: &layout{},
		hour:  series{period: time.Hour, step: epoch / 2},
		day:   series{period: day, step: max(epoch/2, 15*time.Minute), keepFewest: true},
		month: series{period: 30 * day, step: monthStep, keepFewest: true},
	}}
}

// Add notes an answer to the given questions that the node has begun to serve.
func (h *History) Add(answer *tidepool.Answer, q *mesh.Questions) {
	if !answer.Count.Served {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if answer.Complete() {
		h.completeAt = max(h.completeAt, answer.Epoch.End.Sub(h.startedAt))
	}
	h.asked = h.asked.orFor(q)
	now := censusOf(answer, q)
	h.noteRegions(now)
	h.cuts.note(now, h.epoch)
	if cut := h.cuts.going(); cut != nil && h.confirmed && !h.cuts.resumed && !h.unsure(cut.Since) {
		h.cuts.timed = true
	}
	p := pointOf(answer, q, h.asked)
	p.firm = h.confirmed
	h.hour.add(p)
	h.hour.widen(p.End)
	h.day.add(p)
	h.month.add(p)
}

func (h *History) noteRegions(now census) {
	last := h.regions.view().Last
	if now.lateFor(last, h.epoch) {
		return
	}
	if h.regions.note(now, h.epoch); !now.Scope.Alone {
		h.coverage.note(now.At, now.Minority || !last.Minority, h.epoch)
	}
}

// Trend returns the points of the period that ends now. An error names what is wrong with the query.
func (h *History) Trend(now time.Time, q tidepool.HistoryQuery) (tidepool.Trend, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s, ok := map[tidepool.Period]series{tidepool.Hour: h.hour, tidepool.Day: h.day, tidepool.Month: h.month}[cmp.Or(q.Period, tidepool.Hour)]
	if !ok {
		return tidepool.Trend{}, fmt.Errorf("the period is hour, day or month, not %q", q.Period)
	}
	trend := tidepool.Trend{StepSeconds: s.step.Seconds(), Points: []tidepool.Point{}}
	for _, p := range s.within(now) {
		trend.Points = append(trend.Points, p.public(h.asked, q))
	}
	trend.Cuts = h.cuts.public(func(c tidepool.Cut) bool { return c.Until.After(now.Add(-s.period)) && !c.Since.After(now) })
	return trend, nil
}

// Losses returns the regions that have lost routers, as of the newest answer. It leaves By empty.
func (h *History) Losses() tidepool.Losses {
	h.mu.Lock()
	defer h.mu.Unlock()
	losses := h.regions.public(h.epoch)
	losses.Past = regions{Losses: h.cuts.withoutOwn(h.regions.Mesh.Losses, h.epoch)}.list(false, h.epoch)
	losses.Past = append(losses.Past, h.inherited[:min(len(h.inherited), maxPast-len(losses.Past))]...)
	losses.CutOff = h.cuts.own()
	losses.CatchingUp = h.coverage.asksLeft > 0 && slices.ContainsFunc(losses.Current, h.coverage.predates)
	return losses
}

// CurrentCut is the cut that the newest answer is in, or the zero Cut if that answer is whole.
func (h *History) CurrentCut() tidepool.Cut {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.cuts.open {
		return tidepool.Cut{}
	}
	return h.cuts.all[len(h.cuts.all)-1]
}

// Age is the time since the end of the newest epoch that was answered in full, or the uptime if none was.
func (h *History) Age(uptime time.Duration) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(0, uptime-h.completeAt)
}

// Paused notes that the process did not run for a while, in which others may have had answers that it has missed.
func (h *History) Paused(length time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.cuts.away = h.cuts.away || length > h.epoch/4
}
