package tally

import (
	"iter"

	"tidepool.example/tidepool/internal/mesh"
)

// A whole sum travels as its count and the rows that it sheds, its tables of counts (splits.go), and the rest of its words.

// countRow is a row of a table of counts, and how many routers it can hold.
type countRow struct {
	counts []uint32
	among  uint32
	first  bool
}

// countRows gives the rows that are not shed, with each group's size before the rows that are about the group.
func (s *Sum) countRows(shed int) iter.Seq[countRow] {
	return func(yield func(countRow) bool) {
		tables := s.layout.countTables()
		for i := range tables {
			if t := &tables[i]; t.By == nil && !yield(countRow{s.row(t, 0), s.count, true}) {
				return
			}
		}
		for i := range tables {
			t := &tables[i]
			if t.By == nil {
				continue
			}
			for row, among := range s.row(&s.layout.tables[t.groups], 0)[:t.keptRows(shed)] {
				if !yield(countRow{s.row(t, row), among, row == 0}) {
					return
				}
			}
		}
	}
}

// findGroups gives each table by groups the place of the table that counts them.
func (l *Layout) findGroups() {
	for i, groups := range l.tables {
		if groups.Kind != mesh.SumBins || groups.By != nil {
			continue
		}
		for j := range l.tables {
			if l.tables[j].By == groups.Field {
				l.tables[j].groups = i
			}
		}
	}
}

func (l *Layout) sumWriter(dst []byte) wordWriter {
	return wordWriter{newBitWriter(dst), wordState{spreadsEnd: l.sumKeys().regressions}}
}

func (l *Layout) sumReader(b []byte) wordReader {
	keys := l.sumKeys()
	return wordReader{bitReader{buf: b}, wordState{spreadsEnd: keys.regressions}, keys.end}
}

// Append appends the sum's bytes, which do not mark their own end. An empty sum has none.
func (s *Sum) Append(dst []byte) []byte {
	if s.Empty() {
		return dst
	}
	w := s.layout.sumWriter(dst)
	s.write(&w)
	return w.bytes()
}

func (s *Sum) write(w *wordWriter) {
	shed := s.toShed()
	w.positive(uint64(s.count)+1, new(usualCountLength))
	w.shed(s.layout, shed)
	var table splitter
	for row := range s.countRows(shed) {
		if row.first {
			table = splitter{}
		}
		w.row(&table, row.counts, row.among)
	}
	s.words(shed, w.word)
}

// usualCountLength is that of a seat's count, in bits.
const usualCountLength = 6

// ParseSum reads what Append wrote. It is safe on any bytes.
func (l *Layout) ParseSum(b []byte) (*Sum, error) {
	if len(b) == 0 {
		return l.NewSum(), nil
	}
	return l.readSum(new(l.sumReader(b)))
}

func (l *Layout) readSum(r *wordReader) (*Sum, error) {
	s := l.NewSum()
	s.count, s.shed = uint32(r.positive(new(usualCountLength))-1), r.shed(l)
	var table splitter
	for row := range s.countRows(s.shed) {
		if row.first {
			table = splitter{}
		}
		r.row(&table, row.counts, row.among)
	}
	r.keys = l.sumKeys().count
	if s.setWords(r.word); !r.whole() {
		return nil, errSum
	}
	return s.checked()
}

// AppendSince is Append for a reader that has base. It writes the difference, or the whole if much has changed.
// Equal sums need no bytes.
func (s *Sum) AppendSince(dst []byte, base *Sum) []byte {
	w := s.layout.sumWriter(dst)
	w.flag(false)
	if s.writeSince(&w, base); w.next == 0 {
		return dst
	}
	since := w.bytes()
	// The whole is seldom shorter than one record and two bits for each count.
	if len(since)-len(dst) <= usualRecordBytes+nonzero(s.counts)/4 {
		return since
	}
	whole := s.layout.sumWriter(since)
	whole.flag(true)
	s.write(&whole)
	if both := whole.bytes(); len(both)-len(since) < len(since)-len(dst) {
		return append(dst, both[len(since):]...)
	}
	return since
}

const usualRecordBytes = 16

func (s *Sum) writeSince(w *wordWriter, base *Sum) {
	l, keys, shed, baseShed := s.layout, s.layout.sumKeys(), s.toShed(), base.toShed()
	w.difference(base.pack(baseShed), s.pack(shed))
	w.word(keys.count, int64(s.count)-int64(base.count))
	w.word(keys.shed, int64(shed-baseShed))
	for i := range l.countTables() {
		t := &l.countTables()[i]
		known := t.keptEnd(baseShed) - l.moments
		for cell, end := t.start-l.moments, t.keptEnd(shed)-l.moments; cell < end; cell++ {
			change := s.counts[cell]
			if cell < known {
				change -= base.counts[cell]
			}
			if change != 0 {
				w.word(keys.counts+uint64(cell), int64(int32(change)))
			}
		}
	}
}

// ParseSince reads what AppendSince wrote. It is safe on any bytes, but cannot tell whether base is the writer's.
func (l *Layout) ParseSince(base *Sum, b []byte) (*Sum, error) {
	keys, baseShed := l.sumKeys(), base.toShed()
	r := l.sumReader(b)
	if len(b) > 0 && r.flag() {
		return l.readSum(&r)
	}
	words, w := r.addTo(base.pack(baseShed), keys.count)
	s := l.NewSum()
	s.count, s.shed = base.count, baseShed
	if w.key == keys.count {
		s.count, w = s.count+uint32(w.value), r.word()
	}
	if w.key == keys.shed {
		s.shed, w = s.shed+int(int32(w.value)), r.word()
	}
	if s.shed < 0 || s.shed > l.sparseRows {
		return nil, errSum
	}
	for i := range l.countTables() {
		t := &l.countTables()[i]
		copy(s.counts[t.start-l.moments:], base.counts[t.start-l.moments:t.keptEnd(max(s.shed, baseShed))-l.moments])
	}
	for ; w != noWord; w = r.word() {
		s.counts[w.key-keys.counts] += uint32(w.value)
	}
	if s.setWords((&unpacker{rest: words}).word); !r.whole() {
		return nil, errSum
	}
	return s.checked()
}
