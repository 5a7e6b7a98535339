package tally

import (
	"math"
	"slices"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// An entry ends with a reading for each model that is scored: whether the router has tested it, and with which outcome.
const (
	guessedWrong = iota
	guessedRight
)

// scoreTolerance is met at a gap of 1, where the counts may be off by 4.7% each.
var scoreTolerance = tolerance{absolute: 0.03}

// Scored returns an entry with the outcome of testing an earlier answer's classifiers on its record.
// counted is the router's own entry in that answer. It is taken out first, so that no model is tested on what it has seen.
func (l *Layout) Scored(e Entry, earlier Totals, counted Entry) Entry {
	readings, sound := l.readEntry(e, nil)
	own, ownSound := l.readEntry(counted, nil)
	if !sound || !ownSound {
		return e
	}
	c := l.report(earlier)
	for i, m := range l.scored {
		classes := l.table(mesh.Sum{Kind: mesh.SumBins, Field: l.questions.Field(m.Class)})
		if truth, guess := readings[classes.field], c.classify(m, classes, readings, own); truth.present && guess >= 0 {
			outcome := reading{present: true, bin: guessedWrong}
			if guess == truth.bin {
				outcome.bin = guessedRight
			}
			readings[len(l.questions.Fields)+i] = outcome
		}
	}
	return l.entryOf(readings)
}

// HasScores reports whether Scored can change an entry.
func (l *Layout) HasScores() bool { return len(l.scored) > 0 }

// without returns a table's claimed counts, less one record.
func (c report) without(t *table, own []reading) []float64 {
	counts := make([]float64, 0, t.size)
	for row := range t.Rows() {
		for _, n := range c.counts(t.Sum, row) {
			counts = append(counts, float64(n.Likely))
		}
	}
	if cell, ok := t.cellOf(own); ok {
		counts[cell-t.start] = max(counts[cell-t.start]-1, 0)
	}
	return counts
}

// classify returns the first of the likeliest classes by the counts without own, or -1 if they are all 0.
func (c report) classify(m *mesh.Model, classes *table, readings, own []reading) int {
	scores := c.without(classes, own)
	for class, n := range scores {
		scores[class] = math.Log(n)
	}
	for _, feature := range m.Features {
		t := c.layout.table(c.layout.questions.FeatureSum(m, feature))
		if !readings[t.field].present {
			continue
		}
		counts, bin := c.without(t, own), readings[t.field].bin+t.Edges.Bin(readings[t.field].x)
		for class := range scores {
			row, all := counts[class*t.Columns():][:t.Columns()], 0.0
			for _, n := range row {
				all += n + m.Smoothing
			}
			scores[class] += math.Log(row[bin]+m.Smoothing) - math.Log(all)
		}
	}
	if best := slices.Max(scores); !math.IsInf(best, -1) {
		return slices.Index(scores, best)
	}
	return -1
}

// shareAmong bounds c as a fraction of some part of a whole that includes it. Which nodes the part lacks is not known, and it certainly has one.
func (c Count) shareAmong(part, whole Count) interval {
	others := min(whole.most()-c.most(), part.Sure)
	return interval{quotient(part.Sure-others, part.Sure).low, quotient(min(c.most(), part.Sure), part.Sure).high}
}

// score is nil for a model that is not scored. Both of its shares are of the routers tested.
func (c report) score(m *mesh.Model, classes []Count) *tidepool.Score {
	if !m.Scored {
		return nil
	}
	outcomes := c.counts(c.layout.questions.ScoreSum(m), 0)
	right, tested, all := outcomes[guessedRight], Total(outcomes), Total(classes)
	score := &tidepool.Score{Tested: tested.serve(countTolerance)}
	if tested.Sure == 0 || all.Sure == 0 {
		return score
	}
	var baseline interval
	var largest uint64
	for _, n := range classes {
		share := n.shareAmong(tested, all)
		baseline, largest = interval{max(baseline.low, share.low), max(baseline.high, share.high)}, max(largest, n.Likely)
	}
	score.Accuracy = scoreTolerance.serve(right.shareOf(tested), ratio(right.Likely, tested.Likely))
	score.Baseline = scoreTolerance.serve(baseline, ratio(largest, all.Likely))
	score.Better = score.Served() && score.Accuracy.Low > score.Baseline.High
	return score
}
