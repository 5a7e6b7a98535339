package tally

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// The methods here are for the totals that Round returns, and for the zero Totals, which refuse every figure.

var errTotals = errors.New("the totals are cut short, or are not for these questions")

// head returns the first words.
func (p packed) head() (head [totalHead]int64) {
	u := unpacker{rest: p}
	for w := u.word(); w.key < totalHead; w = u.word() {
		head[w.key] = w.value
	}
	return head
}

func totalsOf(words packed) Totals {
	head := words.head()
	return Totals{rounded: words, Undated: Undated{Fields: uint64(head[totalUndatedFields]), Routers: uint32(head[totalUndatedRouters])}}
}

// IsZero reports whether these are no totals at all.
func (t Totals) IsZero() bool { return len(t.rounded) == 0 && len(t.Candidate) == 0 }

// Routers returns the exact numbers of sure records, of doubted records, and of sure routers that are joining.
func (t Totals) Routers() (sure, doubted, joining uint32) {
	head := t.rounded.head()
	return uint32(max(head[totalCount]-1, 0)), uint32(head[totalDoubted]), uint32(head[totalJoining])
}

// Equal reports whether two totals have the same bytes.
func (t Totals) Equal(o Totals) bool { return bytes.Equal(t.rounded, o.rounded) }

// Digest is the same for equal totals, on every router.
func (t Totals) Digest() uint64 {
	digest := sha256.Sum256(t.rounded)
	return binary.BigEndian.Uint64(digest[:])
}

// Exact returns the totals' bytes: the change from the zero Totals. Undated.For is not among them.
func (t Totals) Exact() []byte { return appendChange(nil, nil, t.rounded) }

// ParseTotals reads what Exact returned. It is safe on any bytes.
func (l *Layout) ParseTotals(b []byte) (Totals, error) { return l.ApplyChange(Totals{}, b) }

// AppendChange appends what turns from into to. The bytes do not mark their own end, and equal totals need none.
func (l *Layout) AppendChange(dst []byte, from, to Totals) []byte {
	return appendChange(dst, from.rounded, to.rounded)
}

func appendChange(dst []byte, from, to packed) []byte {
	w := wordWriter{bitWriter: newBitWriter(dst)}
	w.difference(from, to)
	return w.bytes()
}

// appliedChange is one that ApplyChange remembers. All routers of a simulation get the same few.
type appliedChange struct {
	from, to packed
	change   []byte
}

// ApplyChange reads what AppendChange wrote. It is safe on any bytes, but cannot tell whether from is the writer's.
func (l *Layout) ApplyChange(from Totals, change []byte) (Totals, error) {
	if len(change) == 0 {
		return totalsOf(from.rounded), nil
	}
	place := &l.applied[crc32.ChecksumIEEE(change)%uint32(len(l.applied))]
	if last := place.Load(); last != nil && bytes.Equal(last.change, change) && bytes.Equal(last.from, from.rounded) {
		return totalsOf(last.to), nil
	}
	r := wordReader{bitReader: bitReader{buf: change}, keys: uint64(l.totalKeys.end)}
	words, _ := r.addTo(from.rounded, r.keys)
	if count := words.head()[totalCount]; !r.whole() || len(words) > 0 && (count < 1 || count > MaxWeight+1) {
		return Totals{}, errTotals
	}
	place.Store(&appliedChange{from.rounded, words, bytes.Clone(change)})
	return totalsOf(words), nil
}
