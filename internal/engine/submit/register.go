package submit

import (
	"bytes"
	"time"

	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol/codec"
)

// Register is the last roster that a keeper has read. Its fellows most likely have the same, so a batch need only say how its rows differ.
// Nothing rests on that: a brief batch that does not expand to its checksum counts as lost, and every later copy is whole.
type Register struct {
	// config is the Tag that the roster had.
	config uint32
	rows   []wire.Row
	// byKey has a place in rows for the low bits of each id. The high ones are mostly the seat's path.
	byKey map[uint16]int
	// trips are about the longest that the last replies of each fellow have taken, by rank.
	trips [wire.MaxKeepers]time.Duration
}

func (r *Register) replace(config uint32, rows []wire.Row) {
	r.config, r.rows, r.byKey = config, rows, make(map[uint16]int, len(rows))
	for i, row := range rows {
		r.byKey[uint16(row.ID)] = i
	}
}

func (r *Register) find(key uint16) (row wire.Row) {
	if at, ok := r.byKey[key]; ok {
		return r.rows[at]
	}
	return row
}

func (r *Register) abridge(b *wire.Batch) *wire.Brief {
	brief := &wire.Brief{Number: b.Number, Check: codec.Checksum(b), Rows: make([]wire.BriefRow, len(b.Rows))}
	for i, row := range b.Rows {
		last := r.find(uint16(row.ID))
		known := last.ID == row.ID
		brief.Rows[i] = wire.BriefRow{Known: known, Key: uint16(row.ID), ID: row.ID, Receipt: row.Receipt, Same: known && sameEntry(last.Entry, row.Entry), Entry: row.Entry}
	}
	return brief
}

// expand is the reverse of abridge. The batch has no rows if the sender's register differs in one of them.
func (r *Register) expand(origin int, brief *wire.Brief) wire.Batch {
	b := wire.Batch{Origin: uint8(origin), Number: brief.Number, Rows: make([]wire.Row, len(brief.Rows))}
	for i, told := range brief.Rows {
		row, last := wire.Row{ID: told.ID, Receipt: told.Receipt, Entry: told.Entry}, r.find(told.Key)
		if told.Known {
			row.ID = last.ID
		}
		if told.Same {
			row.Entry = last.Entry
		}
		b.Rows[i] = row
	}
	if codec.Checksum(&b) != brief.Check {
		return wire.Batch{}
	}
	return b
}

func sameEntry(a, b wire.Entry) bool {
	return a.Standing == b.Standing && a.Return == b.Return && a.Blurred == b.Blurred && a.Undated == b.Undated && a.Revision == b.Revision && bytes.Equal(a.Record, b.Record) && bytes.Equal(a.Report, b.Report) && bytes.Equal(a.Replies, b.Replies)
}
