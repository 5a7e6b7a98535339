package protocol

import (
	"bytes"
	"hash/crc32"
	"slices"
)

const (
	fragmentBytes = MaxPayload - 16
	// maxFragments fits a result that holds two balances of the largest size, and a full roster.
	maxFragments = 80
	// maxAssemblies allows every link to send a long message at once. The oldest is dropped first.
	maxAssemblies = maxLinks
)

// fragment is a piece of a payload that is too long for one datagram. The
// checksum names the payload, so the pieces of its retries add up.
type fragment struct {
	checksum     uint32
	index, count uint8
	piece        []byte
}

func (m *fragment) code(c *codec) {
	code32(c, &m.checksum)
	codeByte(c, &m.index)
	codeCount(c, &m.count, maxFragments)
	codeBytes(c, &m.piece)
	c.require(m.index < m.count && len(m.piece) > 0)
}

type assembly struct {
	sender   NodeID
	checksum uint32
	pieces   [][]byte
}

func (n *Node) sendFragments(to address, payload []byte) {
	m := fragment{
		checksum: crc32.ChecksumIEEE(payload),
		count:    uint8((len(payload) + fragmentBytes - 1) / fragmentBytes),
	}
	for m.piece = range slices.Chunk(payload, fragmentBytes) {
		n.send(to, kindFragment, m.code)
		m.index++
	}
}

func (n *Node) onFragment(from origin, m *fragment) {
	i := slices.IndexFunc(n.assemblies, func(a assembly) bool {
		return a.sender == from.id && a.checksum == m.checksum && len(a.pieces) == int(m.count)
	})
	if i < 0 {
		n.assemblies = appendBounded(n.assemblies, assembly{from.id, m.checksum, make([][]byte, m.count)}, maxAssemblies)
		i = len(n.assemblies) - 1
	}
	pieces := n.assemblies[i].pieces
	pieces[m.index] = bytes.Clone(m.piece)
	if slices.ContainsFunc(pieces, func(p []byte) bool { return p == nil }) {
		return
	}
	n.assemblies = slices.Delete(n.assemblies, i, i+1)
	if whole := bytes.Join(pieces, nil); KindOf(whole) != kindFragment {
		n.dispatch(from, whole)
	}
}

// appendBounded appends to a list of at most limit items, dropping the oldest.
func appendBounded[T any](list []T, item T, limit int) []T {
	if len(list) >= limit {
		list = slices.Delete(list, 0, len(list)-limit+1)
	}
	return append(list, item)
}
