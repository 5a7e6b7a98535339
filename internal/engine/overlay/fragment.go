package overlay

import (
	"hash/crc32"
	"slices"
	"sync"

	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// maxCargo leaves room for a Carry around a payload: its header, flags, an IPv6 peer and a length.
	maxCargo = wire.MaxPayload - 3 - 1 - 26 - 2
	// partBytes likewise leaves room for a Fragment.
	partBytes = maxCargo - 3 - 6 - 3
	// maxPartial is how many long messages may be arriving at once. A keeper may have two halves under way at each level.
	maxPartial = 32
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

// fragments cuts up a payload. The limits of a mesh file keep every message within wire.MaxFragments.
func fragments(payload []byte) []wire.Fragment {
	parts := slices.Collect(slices.Chunk(payload, partBytes))
	if len(parts) > wire.MaxFragments {
		panic("overlay: a message is too long for any mesh file")
	}
	all, whole := make([]wire.Fragment, len(parts)), crc32.ChecksumIEEE(payload)
	for i, part := range parts {
		all[i] = wire.Fragment{Whole: whole, Index: uint8(i), Count: uint8(len(parts)), Part: part}
	}
	return all
}

// assembler puts long messages together again. When it is full, the oldest gives way.
type assembler struct{ partial []partial }

type partial struct {
	from  wire.ID
	whole uint32
	parts [][]byte
}

// add returns the whole payload once it has all its parts.
func (a *assembler) add(from wire.ID, f *wire.Fragment) []byte {
	at := slices.IndexFunc(a.partial, func(p partial) bool { return p.from == from && p.whole == f.Whole && len(p.parts) == int(f.Count) })
	if at < 0 {
		a.partial = append(a.partial[max(len(a.partial)+1-maxPartial, 0):], partial{from, f.Whole, make([][]byte, f.Count)})
		at = len(a.partial) - 1
	}
	parts := a.partial[at].parts
	if parts[f.Index] = f.Part; slices.ContainsFunc(parts, func(part []byte) bool { return part == nil }) {
		return nil
	}
	a.partial = slices.Delete(a.partial, at, at+1)
	if whole := slices.Concat(parts...); crc32.ChecksumIEEE(whole) == f.Whole {
		return whole
	}
	return nil
}
