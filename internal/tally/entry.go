package tally

import (
	"bytes"
	"errors"
	"math"
	"math/bits"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// Entry is one record as it travels: a bit that is 1, and the exact value of each field in the questions' order.
// If that bit is 0, nothing follows: the router has started too late to have a record.
//
//	category = bin+1, or 0 if it is missing, in as few bits as hold them all
//	number   = 0 if it is missing | 1, its 64 bits | 2, places, digits: the decimal digits/10^places
//
// Then, for each model that is scored, 0 if it was not tested, or 1 and a bit for the outcome.
type Entry []byte

// JoiningEntry is the entry of a router that is joining.
func JoiningEntry() Entry { return Entry{0} }

// Joining reports whether the entry stands for a router that is joining.
func (e Entry) Joining() bool { return len(e) == 1 && e[0] == 0 }

const (
	numberMissing = iota
	numberBinary
	numberDecimal

	numberFormBits = 2
	placesBits     = 4
	digitsOrder    = 8
	// maxDigits keeps a decimal shorter than the 64 bits that it stands for.
	maxDigits = 1 << 29
	// usualFields is how many readings fit on the stack.
	usualFields = 16
)

var errEntry = errors.New("the entry is cut short, or holds a value that its field does not allow")

// reading is a record's value for one field: a number, or a category's bin.
type reading struct {
	x       float64
	bin     int
	present bool
}

// readings appends a reading for each field. Values that the questions do not allow, or that are too old, are missing.
func (l *Layout) readings(r mesh.Record, at time.Time, dst []reading) []reading {
	for _, f := range l.questions.Fields {
		var one reading
		if v, ok := f.Current(r, at); ok {
			one.present = true
			if one.x, ok = v.Number(); !ok {
				one.bin = f.Bin(nil, v)
			}
		}
		dst = append(dst, one)
	}
	return append(dst, make([]reading, len(l.scored))...)
}

// Entry returns a record's entry. Values that the questions do not allow, or that are too old at the given time, are missing.
func (l *Layout) Entry(r mesh.Record, at time.Time) Entry {
	var few [usualFields]reading
	return l.entryOf(l.readings(r, at, few[:0]))
}

func (l *Layout) entryOf(readings []reading) Entry {
	w := newBitWriter(make([]byte, 0, 32))
	w.flag(true)
	for i, one := range readings[:len(l.questions.Fields)] {
		switch f := l.questions.Fields[i]; {
		case !one.present:
			w.put(0, headBits(f))
		case f.Kind == mesh.KindCategory:
			w.put(uint64(one.bin+1), headBits(f))
		default:
			w.number(one.x)
		}
	}
	for _, outcome := range readings[len(l.questions.Fields):] {
		if w.flag(outcome.present); outcome.present {
			w.put(uint64(outcome.bin), 1)
		}
	}
	return bytes.Clone(w.bytes())
}

// headBits is the width of the part of a value that is 0 if it is missing.
func headBits(f *mesh.Field) uint {
	if f.Kind == mesh.KindCategory {
		return uint(bits.Len(uint(f.Bins(nil))))
	}
	return numberFormBits
}

func (w *bitWriter) number(x float64) {
	if digits, places := decimal(x); places != anyPlaces {
		w.put(numberDecimal|uint64(places)<<numberFormBits, numberFormBits+placesBits)
		w.put(golomb(zigzag(digits), digitsOrder))
		return
	}
	w.put(numberBinary|math.Float64bits(x)&math.MaxUint32<<numberFormBits, numberFormBits+32)
	w.put(math.Float64bits(x)>>32, 32)
}

func (r *bitReader) number(form uint64) float64 {
	if form == numberBinary {
		low := r.get(32)
		return math.Float64frombits(r.get(32)<<32|low) + 0 // adding 0 turns -0 into 0
	}
	r.require(form == numberDecimal)
	places := int(r.get(placesBits))
	return float64(unzigzag(r.golomb(digitsOrder))) / math.Pow10(places)
}

// readEntry appends a reading for each field, and reports whether the entry is sound.
func (l *Layout) readEntry(e Entry, dst []reading) ([]reading, bool) {
	r := bitReader{buf: e}
	r.require(r.flag())
	for _, f := range l.questions.Fields {
		head := r.get(headBits(f))
		one := reading{present: head != 0}
		switch {
		case !one.present:
		case f.Kind == mesh.KindCategory:
			one.bin = int(head - 1)
			r.require(one.bin < f.Bins(nil))
		default:
			one.x = r.number(head)
			r.require(f.Range.Contains(one.x))
		}
		dst = append(dst, one)
	}
	for range l.scored {
		outcome := reading{present: r.flag()}
		if outcome.present {
			outcome.bin = int(r.get(1))
		}
		dst = append(dst, outcome)
	}
	return dst, r.whole()
}

// CheckEntry says why bytes off the wire are not an entry under this layout, or returns nil.
func (l *Layout) CheckEntry(e Entry) error {
	var few [usualFields]reading
	if _, ok := l.readEntry(e, few[:0]); !ok && !e.Joining() {
		return errEntry
	}
	return nil
}

// rowOf returns the row, if any, that a record belongs in.
func (t *table) rowOf(readings []reading) (row int, ok bool) {
	if t.by < 0 {
		return 0, true
	}
	return readings[t.by].bin, readings[t.by].present
}

// cellOf returns the one cell or the first of the pair, if any, that a record adds to the table.
func (t *table) cellOf(readings []reading) (index int, ok bool) {
	row, ok := t.rowOf(readings)
	if !ok {
		return 0, false
	}
	own, index := readings[t.field], t.start+row*t.Columns()
	switch {
	case t.Kind == mesh.SumImplausible, t.Kind == mesh.SumPlausible:
		return index, own.present && t.Field.Plausible.Contains(own.x) == (t.Kind == mesh.SumPlausible)
	case t.Kind == mesh.SumPair:
		return index, own.present && readings[t.with].present
	case t.Kind == mesh.SumBins && t.Field.Kind == mesh.KindNumber:
		return index + t.Edges.Bin(own.x), own.present
	}
	return index + own.bin, own.present
}
