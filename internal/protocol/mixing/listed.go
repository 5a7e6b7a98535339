package mixing

import (
	"bytes"
	"maps"

	"tidepool.example/tidepool/internal/protocol/seal"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
)

// recordName is the name under which all mixers report a record, so that it counts once.
func recordName(r wire.Record) uint64 { return wire.Hash(uint64(r.Name), 1) }

// reportDoubt reports a record that may be missing from the total, but cannot be in it twice. A stray's may not be the only one, so it is not listed.
func (m *Mixer) reportDoubt(r *rollCall, d doubt) {
	record := d.Record
	if d.stray {
		m.report(r, strayRecord, r.loose(m.sum(record), 0), recordName(record))
		return
	}
	record = m.unladen(r, record)
	term, _ := r.loose(m.sum(record), 0).Split()
	r.reported = r.reported.Plus(term)
	r.news = r.news || r.phase >= answering && !r.Lists(record.Name)
	m.list(r, record)
}

// list puts doubted records into the seal. Only the bound limits the number of joiners, so those are terms.
func (m *Mixer) list(r *rollCall, records ...wire.Record) {
	for _, record := range records {
		switch {
		case r.Lists(record.Name):
		case !m.valid(record):
			r.add(seal.Boundless, recordName(record))
		case joining(record):
			r.add(r.loose(m.sum(record), 0), recordName(record))
		default:
			record.Entry = bytes.Clone(record.Entry)
			term, _ := r.loose(m.sum(record), 0).Split()
			r.List(seal.Doubt{Record: record, Term: term, Key: r.key(recordName(record))})
			m.payForLongList(r)
		}
	}
}

// routersPerDoubt is the fewest with which any list can serve a fraction, whose interval may be 2% wide.
const routersPerDoubt = 50

// roomForDoubts allows no long list in a first attempt, which is repeated whatever is listed, and often has full queues.
func roomForDoubts(attempt uint8, routers float64) int {
	if attempt == 1 {
		return 0
	}
	return int(routers / routersPerDoubt)
}

func (m *Mixer) payForLongList(r *rollCall) {
	if _, _, long := r.Packed(); long != nil && !r.longPaid {
		r.longPaid = true
		m.env.GrantMore(packetsPerTurn / usualAttempts)
	}
}

// itemized lists the doubts in a result, if that alone lets it serve the count, the means and the fractions.
// No listing serves a mean near 0, so with one of those the fractions are enough.
func (m *Mixer) itemized(r *rollCall, result *wire.Result) *wire.Result {
	if len(r.Listed(nil)) == 0 || !r.Hopeless() {
		return result
	}
	listed := r.Itemized(*result, r.totals.ShiftOfAny)
	figures := m.layout.Figures(seal.TotalsOf(listed))
	if r.totals.Rough() && !r.Unlisted.Hopeless() {
		maps.DeleteFunc(figures.Fields, func(_ string, f tally.FieldFigures) bool { return f.Mean != nil })
	}
	if figures.Complete() {
		return listed
	}
	return result
}

// onlyDoubted reports whether nothing but listed doubts spoils a further attempt. Those have mostly come to stay, and the next attempt
// may meet other trouble or end too late, so this one is sealed all the same.
func (r *rollCall) onlyDoubted() bool { return r.candidate.Attempt > 1 && !r.Unlisted.Hopeless() }
