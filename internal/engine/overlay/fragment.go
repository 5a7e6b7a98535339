package overlay

import (
	"crypto/subtle"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tidepool.example/tidepool/internal/engine/wire"
)

// A message that is sent again differs in its first bytes, such as the number of the try, and its bulk comes last.
// So a long payload is cut into a head, and a body that its checksum names.
//
// A body of n parts travels as n rows, each the XOR of some parts, drawn anew for every try. About any n rows give it back, whoever has sent them.
// So on a lossy line a long message needs hardly more tries than a short one. This is random linear coding (Ho and others, 2006).

const (
	// rowBytes leaves room for a Fragment. A row begins with a bit for each part, and mixBytes hold those of the longest body.
	rowBytes, mixBytes = wire.MaxPayload - 3 - 8 - 3, 48
	partBytes          = rowBytes - mixBytes
	// A head has at least grain bytes, and the body a multiple of that. A head that grows a little then seldom moves the cut.
	grain = partBytes / 2
	// One row more goes with so many, or at 2% loss most tries of a long message would fall short.
	rowsPerSpare = 8
	// maxBodies is how many are kept: one for each of a keeper's callers, and two halves at each level.
	maxBodies = 128
)

// buffers are shared, so that a router that only submits holds none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// withPayload passes a message's payload to use, which must not keep it.
func withPayload(p wire.Pass, m wire.Message, use func(payload []byte)) {
	buf, _ := buffers.Get().(*[]byte)
	*buf = wire.Append((*buf)[:0], p, m)
	use(*buf)
	buffers.Put(buf)
}

// geometry is the number of a body's parts, where a row's own part begins, and that one's size.
func geometry(length int) (parts, start, size int) {
	parts = (length + partBytes - 1) / partBytes
	return parts, (parts + 7) / 8, (length + parts - 1) / parts
}

func xor(into, row []byte) { subtle.XORBytes(into, into, row) }

// fragments cuts up a payload, with the head last.
func fragments(payload []byte, random *rand.Rand) (all []wire.Fragment) {
	cut := grain + len(payload)%grain
	body := payload[cut:]
	if len(body) > wire.MaxBody {
		panic("overlay: a message is too long for any mesh file")
	}
	parts, start, size := geometry(len(body))
	rows := make([][]byte, parts+parts/rowsPerSpare)
	for i := range rows {
		if rows[i] = make([]byte, start+size); i < parts {
			rows[i][i/8] = 1 << (i % 8)
			copy(rows[i][start:], body[min(i*size, len(body)):])
		}
	}
	// Adding one row to another loses nothing. Four rounds of that leave dozens of parts in each, if there are so many.
	for round := range 4 * len(rows) {
		if into, from := round%len(rows), random.IntN(parts); into != from {
			xor(rows[into], rows[from])
		}
	}
	f := wire.Fragment{Body: crc32.ChecksumIEEE(body), Length: uint32(len(body))}
	for _, f.Part = range rows {
		all = append(all, f)
	}
	f.Head, f.Part = true, payload[:cut]
	return append(all, f)
}

// Assembler puts long messages together again. When it is full, the oldest body gives way.
type Assembler struct{ bodies []*body }

type body struct {
	sum, length uint32
	// rows has one for each part, or nil, in which that part is the first. text replaces them once none is nil.
	rows    [][]byte
	text    []byte
	heardAt time.Duration
	// heads wait for the text, one for each sender.
	heads map[wire.ID][]byte
}

// Add returns a payload once it has a head from this sender, and all of that one's body.
func (a *Assembler) Add(from wire.ID, f *wire.Fragment, now time.Duration) []byte {
	at := slices.IndexFunc(a.bodies, func(b *body) bool { return b.sum == f.Body && b.length == f.Length })
	if at < 0 {
		parts, _, _ := geometry(int(f.Length))
		a.bodies = append(a.bodies[max(len(a.bodies)+1-maxBodies, 0):], &body{sum: f.Body, length: f.Length, rows: make([][]byte, parts), heads: map[wire.ID][]byte{}})
		at = len(a.bodies) - 1
	}
	b := a.bodies[at]
	if b.heardAt = now; !f.Head && b.text == nil {
		b.add(slices.Clone(f.Part))
	} else if f.Head && len(b.heads) < maxBodies {
		b.heads[from] = f.Part
	}
	head := b.heads[from]
	if head == nil || b.text == nil {
		return nil
	}
	delete(b.heads, from)
	return slices.Concat(head, b.text)
}

func has(row []byte, part int) bool { return row[part/8]>>(part%8)&1 != 0 }

// add is one step of Gaussian elimination.
func (b *body) add(row []byte) {
	parts, start, size := geometry(int(b.length))
	for part := 0; part < parts && len(row) == start+size; part++ {
		switch {
		case !has(row, part):
		case b.rows[part] == nil:
			b.rows[part], row = row, nil
		default:
			xor(row, b.rows[part])
		}
	}
	if slices.ContainsFunc(b.rows, func(row []byte) bool { return row == nil }) {
		return
	}
	text := make([]byte, parts*size)
	for part, row := range slices.Backward(b.rows) {
		for later := part + 1; later < parts; later++ {
			if has(row, later) {
				xor(row[start:], b.rows[later][start:])
			}
		}
		copy(text[part*size:], row[start:])
	}
	if clear(b.rows); crc32.ChecksumIEEE(text[:b.length]) == b.sum {
		b.text = text[:b.length]
	}
}

// Forget drops the bodies of which nothing has come since an instant.
func (a *Assembler) Forget(since time.Duration) {
	a.bodies = slices.DeleteFunc(a.bodies, func(b *body) bool { return b.heardAt < since })
}
