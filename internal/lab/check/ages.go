package check

import (
	"math"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// hold notes the record that a node has from a moment on, and when its numbers will have passed the plan's max_age.
func (h *History) hold(l *life, at time.Duration, record scenario.Record) {
	if h.maxAge == 0 {
		l.records = append(l.records, heldRecord{at, record})
		return
	}
	// A record that is replaced just before an epoch's end may count as the old one, which may have expired by that end.
	l.records = slices.DeleteFunc(l.records, func(r heldRecord) bool { return r.since > at+h.Epoch/30 })
	if last := len(l.records) - 1; last >= 0 {
		l.records[last].since = min(l.records[last].since, at)
	}
	expiry := l.writtenAt + h.maxAge
	if at < expiry {
		l.records = append(l.records, heldRecord{at, record})
	}
	record.UplinkMbps, record.Loss = math.NaN(), math.NaN()
	l.records = append(l.records, heldRecord{max(at, expiry), record})
}
