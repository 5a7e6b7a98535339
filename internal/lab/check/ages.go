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
	l.records = append(l.records, heldRecord{max(at, expiry), expired(record)})
}

func expired(record scenario.Record) scenario.Record {
	record.UplinkMbps, record.Loss = math.NaN(), math.NaN()
	return record
}

// NoteLapse notes that a node's status began or ceased to call its numbers missing. That is believed only where their age may be
// unknown to it, and makes none count past its max_age. It may be called for different nodes of the plan at once.
func (h *History) NoteLapse(node int, at time.Duration, record scenario.Record, missing bool) {
	if missing && h.ageMayBeUnknown(node, at) {
		record = expired(record)
	}
	h.hold(&h.nodes[node], at, record)
}

// ageMayBeUnknown reports whether a node has rebooted since its record was set, and may lack a sound date for then or for now.
func (h *History) ageMayBeUnknown(node int, at time.Duration) bool {
	l := &h.nodes[node]
	writer := l.runAt(l.writtenAt)
	if writer == nil || writer.To >= at {
		return false
	}
	// A process needs a moment to meet other clocks.
	since := span{From: writer.From, To: at}
	cuts := h.cutsIn(span{From: since.From - h.shortAbsence(), To: at})
	return length(writer.span) < h.shortAbsence() || h.clockWasBad(node, since) || h.lacksClocks(node, cuts, since)
}

// lacksClocks reports whether some cuts leave a node too few sound clocks for a date, which takes three, and most of its side's.
func (h *History) lacksClocks(node int, cuts []cut, during span) bool {
	const clocks = 3
	sound, bad, place := 0, 0, placeOf(node, cuts)
	for other := range h.nodes {
		switch {
		case placeOf(other, cuts) != place:
		case h.clockWasBad(other, during):
			bad++
		case other < h.plan.File.Nodes: // a joiner may have come too late
			sound++
		}
	}
	return sound < max(clocks, bad+1)
}
