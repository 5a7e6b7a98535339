package tally

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// A Sum and rounded Totals are both long vectors of whole numbers, most of which are 0 or stay as they were.
// Either travels as the words that differ from a vector which the reader has.

// word is a number that is not 0, and its place in a vector.
type word struct {
	key   uint64
	value int64
}

// wordWriter writes words in ascending order: for each, how far its key is from the last, and its value.
// The bytes end with the last word, so no words take none.
type wordWriter struct {
	bitWriter
	wordState
}

// wordState is what the writer and the reader of some words both know.
type wordState struct {
	next uint64 // the least key that may follow
	// spreadsEnd is the key that follows a sum's spreads, or 0.
	spreadsEnd uint64
	// The lengths in bits of the last distance and the last value forecast the next. Each word of a spread has its own.
	distanceLength int
	valueLengths   [spreadWords + 1]int
}

func (s *wordState) valueLength(key uint64) *int {
	if sumHead <= key && key < s.spreadsEnd {
		return &s.valueLengths[(key-sumHead)%spreadWords]
	}
	return &s.valueLengths[spreadWords]
}

// word writes nothing for a value of 0.
func (w *wordWriter) word(key uint64, value int64) {
	if value == 0 {
		return
	}
	w.positive(key-w.next+1, &w.distanceLength)
	w.flag(value < 0)
	w.positive(uint64(max(value, -value)), w.valueLength(key))
	w.next = key + 1
}

// positive writes how much longer x is than the last of its kind, and its digits after the first.
func (w *bitWriter) positive(x uint64, last *int) {
	length := bits.Len64(x) - 1
	w.put(golomb(zigzag(int64(length-*last)), 0))
	w.long(x&^(1<<length), uint(length))
	*last = length
}

// long is put for up to 64 bits.
func (w *bitWriter) long(x uint64, n uint) {
	if n > maxBits {
		w.put(x&math.MaxUint32, 32)
		x, n = x>>32, n-32
	}
	w.put(x, n)
}

func (r *bitReader) long(n uint) uint64 {
	if n > maxBits {
		low := r.get(32)
		return r.get(n-32)<<32 | low
	}
	return r.get(n)
}

func (r *bitReader) positive(last *int) uint64 {
	length := int64(*last) + unzigzag(r.golomb(0))
	if !r.require(0 <= length && length < 64) {
		return 1
	}
	*last = int(length)
	return 1<<length | r.long(uint(length))
}

// wordReader reads what a wordWriter wrote.
type wordReader struct {
	bitReader
	wordState
	keys uint64 // the length of the vector
}

// noWord follows the last word of a vector.
var noWord = word{key: math.MaxUint64}

// word returns noWord at the end, and at anything unsound.
func (r *wordReader) word() word {
	if r.bad || r.peek() == 0 {
		return noWord
	}
	skipped := r.positive(&r.distanceLength) - 1
	negative := r.flag()
	read := word{r.next + skipped, int64(r.positive(r.valueLength(r.next + skipped)))}
	if !r.require(skipped < r.keys-r.next) {
		return noWord
	}
	if negative {
		read.value = -read.value
	}
	r.next = read.key + 1
	return read
}

// packed is a vector as it is kept in memory: for each word, two varints, of the keys that it skips and of its value.
type packed []byte

// usualWordBytes is room for most words.
const usualWordBytes = 4

// packer builds one from words in ascending order.
type packer struct {
	packed
	next uint64
}

func (p *packer) word(key uint64, value int64) {
	if value != 0 {
		p.packed, p.next = binary.AppendVarint(binary.AppendUvarint(p.packed, key-p.next), value), key+1
	}
}

// unpacker reads what a packer built.
type unpacker struct {
	rest packed
	next uint64
}

func (u *unpacker) word() word {
	if len(u.rest) == 0 {
		return noWord
	}
	skipped, n := binary.Uvarint(u.rest)
	value, m := binary.Varint(u.rest[n:])
	u.rest, u.next = u.rest[n+m:], u.next+skipped+1
	return word{u.next - 1, value}
}

// difference writes the words of to less from. Values wrap around.
func (w *wordWriter) difference(from, to packed) {
	before, after := unpacker{rest: from}, unpacker{rest: to}
	for old, now := before.word(), after.word(); old != noWord || now != noWord; {
		switch {
		case old.key < now.key:
			w.word(old.key, -old.value)
			old = before.word()
		case now.key < old.key:
			w.word(now.key, now.value)
			now = after.word()
		default:
			w.word(now.key, now.value-old.value)
			old, now = before.word(), after.word()
		}
	}
}

// addTo adds the words that come before a key to a vector that ends there, and also returns the next word.
// Stretches without a change are copied as they are.
func (r *wordReader) addTo(from packed, end uint64) (packed, word) {
	const usualGrowth = 16
	before, sum := unpacker{rest: from}, packer{packed: make(packed, 0, len(from)+usualGrowth)}
	old := before.word()
	for change := r.word(); ; change = r.word() {
		if old.key < change.key {
			sum.word(old.key, old.value)
			sum.packed = append(sum.packed, before.skipTo(change.key)...)
			sum.next = before.next
			old = before.word()
		}
		if change.key >= end {
			return sum.packed, change
		}
		if old.key == change.key {
			change.value, old = change.value+old.value, before.word()
		}
		sum.word(change.key, change.value)
	}
}

// skipTo passes over the words before a key, and returns their bytes.
func (u *unpacker) skipTo(key uint64) packed {
	rest, at, next := u.rest, 0, u.next
	for at < len(rest) {
		skipped, n := uint64(rest[at]), 1
		if skipped >= 0x80 {
			skipped, n = binary.Uvarint(rest[at:])
		}
		if next+skipped >= key {
			break
		}
		for at += n + 1; rest[at-1] >= 0x80; {
			at++
		}
		next += skipped + 1
	}
	u.rest, u.next = rest[at:], next
	return rest[:at]
}

// floorCode numbers the floats that have so many bits of mantissa, in order, and returns the greatest that is not above x.
func floorCode(x float64, precision uint) int64 {
	code := int64(math.Float64bits(x) &^ signBit)
	if x < 0 {
		code = -code
	}
	return code >> (mantissaBits - precision)
}

// floatOf returns the float that has such a number. A wrong one may give NaN.
func floatOf(code int64, precision uint) float64 {
	x := math.Float64frombits(uint64(max(code, -code)) << (mantissaBits - precision))
	if code < 0 {
		return -x
	}
	return x
}
