package protocol

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// keptReplies is what a router of a small mesh gets in about five epochs.
const keptReplies = 512

// promptReplies has the marks of the last replies that came within a slot. A network may deliver one again much later, which shows no slow line.
type promptReplies struct {
	marks  []uint32
	oldest int
}

func markOfReply(from wire.Address, m *wire.Welcome) uint32 {
	return uint32(wire.Hash(hashOfAddress(from), m.Nonce))
}

func (p *promptReplies) note(from wire.Address, m *wire.Welcome) {
	if len(p.marks) < keptReplies {
		p.marks = append(p.marks, markOfReply(from, m))
		return
	}
	p.marks[p.oldest] = markOfReply(from, m)
	p.oldest = (p.oldest + 1) % keptReplies
}

func (p *promptReplies) has(from wire.Address, m *wire.Welcome) bool {
	return slices.Contains(p.marks, markOfReply(from, m))
}
