package rider

import (
	"encoding/binary"
	"math"
	"strings"
	"unicode"
	"unicode/utf8"
)

// All that travels is a string, so that no holder needs a copy of its own.

type writer []byte

func (w *writer) uint(n int)      { *w = binary.AppendUvarint(*w, uint64(n)) }
func (w *writer) uint32(n uint32) { *w = binary.LittleEndian.AppendUint32(*w, n) }
func (w *writer) rough(x float64) { w.uint32(math.Float32bits(float32(x))) }
func (w *writer) exact(x float64) { *w = binary.LittleEndian.AppendUint64(*w, math.Float64bits(x)) }

func (w *writer) blob(s string) {
	w.uint(len(s))
	*w = append(*w, s...)
}

func (w *writer) flags(all ...bool) {
	var b byte
	for i, set := range all {
		if set {
			b |= 1 << i
		}
	}
	*w = append(*w, b)
}

// reader yields zeros once it has gone bad.
type reader struct {
	rest string
	bad  bool
}

func (r *reader) require(condition bool) bool {
	if !condition {
		r.rest, r.bad = "", true
	}
	return !r.bad
}

func (r *reader) take(size int) []byte {
	b := make([]byte, size)
	if r.require(size <= len(r.rest)) {
		r.rest = r.rest[copy(b, r.rest):]
	}
	return b
}

func (r *reader) uint(limit int) int {
	n, size := binary.Uvarint([]byte(r.rest[:min(len(r.rest), binary.MaxVarintLen32)]))
	if !r.require(size > 0 && n <= uint64(limit)) {
		return 0
	}
	r.rest = r.rest[size:]
	return int(n)
}

func (r *reader) uint32() uint32 { return binary.LittleEndian.Uint32(r.take(4)) }
func (r *reader) blob() []byte   { return r.take(r.uint(len(r.rest))) }
func (r *reader) rough() float64 { return r.finite(float64(math.Float32frombits(r.uint32()))) }

func (r *reader) exact() float64 {
	return r.finite(math.Float64frombits(binary.LittleEndian.Uint64(r.take(8))))
}

func (r *reader) finite(x float64) float64 {
	if !r.require(math.Abs(x) <= math.MaxFloat64) {
		return 0
	}
	return x
}

func (r *reader) flags(all ...*bool) {
	b := r.take(1)[0]
	for i, flag := range all {
		*flag = b>>i&1 != 0
	}
}

// text checks a member's string, which is later shown on terminals.
func (r *reader) text(b []byte) string {
	if !r.require(len(b) <= maxText && utf8.Valid(b) && !strings.ContainsFunc(string(b), unicode.IsControl)) {
		return ""
	}
	return string(b)
}
