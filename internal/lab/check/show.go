package check

import (
	"fmt"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// TimeToShow is how long it takes from an event until 99% of the routers serve an answer that must have it.
// A record changes, and a router starts, at a random moment of the graded epochs.
type TimeToShow struct {
	RecordP50Seconds float64 `json:"record_p50_s"`
	RecordP99Seconds float64 `json:"record_p99_s"`
	StartP50Seconds  float64 `json:"start_p50_s"`
	StartP99Seconds  float64 `json:"start_p99_s"`
	// CrashSeconds is that of the slowest of the scenario's kills, those aimed at a role aside.
	CrashSeconds float64 `json:"crash_s,omitempty"`
}

func (t TimeToShow) String() string {
	text := fmt.Sprintf("a record %.1f s p50, %.1f s p99; a start %.1f s p50, %.1f s p99", t.RecordP50Seconds, t.RecordP99Seconds, t.StartP50Seconds, t.StartP99Seconds)
	if t.CrashSeconds > 0 {
		text += fmt.Sprintf("; a crash %.1f s", t.CrashSeconds)
	}
	return text
}

// caughtUp is when a node first served an epoch that ends no sooner than some moment, or else the end of its watch.
// Its advances are in order of time. Those that are of no use for a later end are dropped.
func caughtUp(advances []advance, end, until time.Duration) (at time.Duration, rest []advance) {
	for len(advances) > 0 && advances[0].end < end {
		advances = advances[1:]
	}
	if len(advances) == 0 {
		return until, nil
	}
	return min(advances[0].at, until), advances
}

// shownBy is when 99% of the eligible routers served the i-th graded epoch or a later one.
func (g *Grader) shownBy(i int) time.Duration {
	return g.endOf(i) + time.Duration(g.waits[i].quantileSeconds(1-refusedShare)*float64(time.Second))
}

func (g *Grader) timeToShow() (t TimeToShow) {
	h := g.history
	records, starts := newHistogram(h.Epoch), newHistogram(h.Epoch)
	for i, grade := range g.report.Epochs {
		if grade.Eligible == 0 {
			continue
		}
		// What comes within the blur of an end, or of a start, need only be in the next epoch.
		events := span{From: g.endOf(i) - h.edgeBlur() - h.step(), To: g.endOf(i) - h.edgeBlur()}
		shown := g.shownBy(i)
		records.addStretch(shown-events.To, shown-events.From)
		starts.addStretch(shown-events.To+h.Epoch, shown-events.From+h.Epoch)
		for _, e := range h.plan.File.Events {
			if at := h.plan.Time(e.At); e.Do == scenario.DoKill && e.Nodes.Aim() == "" && events.From <= at && at < events.To {
				t.CrashSeconds = max(t.CrashSeconds, (shown - at).Round(time.Millisecond).Seconds())
			}
		}
	}
	t.RecordP50Seconds, t.RecordP99Seconds = records.quantileSeconds(0.5), records.quantileSeconds(0.99)
	t.StartP50Seconds, t.StartP99Seconds = starts.quantileSeconds(0.5), starts.quantileSeconds(0.99)
	return t
}
