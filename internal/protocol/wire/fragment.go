package wire

import (
	"bytes"
	"hash/crc32"
	"slices"
)

const (
	// MaxPayload keeps a datagram under 600 bytes with IPv6, UDP and the envelope, so that it fits
	// the narrowest paths and no router needs to know its own.
	MaxPayload    = 519
	fragmentBytes = MaxPayload - 9
	// BeatBytes is the payload of the shortest beat that names a winner.
	BeatBytes = 17
	fineBytes = BeatBytes - 7
	// maxFragments fits a bequest under the largest questions, and a revision.
	maxFragments = 160
	// maxPieces lets all of a mixer's partners send its heir their lines at once. The oldest message is dropped first.
	maxPieces = 512
)

// Fragment is a piece of a payload that is too long for one datagram. The
// checksum names the payload, so the pieces of its retries add up.
type Fragment struct {
	Checksum     uint32 `wire:"bits=24"`
	Index, Count uint8
	Piece        []byte
}

// Valid says that it is a piece of a payload within the limit.
func (m *Fragment) Valid() bool {
	return int(m.Index) < int(m.Count)+parities(int(m.Count)) && m.Count <= maxFragments && len(m.Piece) > 0
}

// The pieces of two payloads pass for one only if three checksums agree.
func checksum(payload []byte) uint32 { return crc32.ChecksumIEEE(payload) >> 8 }

// Datagrams is how many a payload of some length takes.
func Datagrams(length int) int {
	if length <= MaxPayload {
		return 1
	}
	return (length + fragmentBytes - 1) / fragmentBytes
}

// Split passes a payload to send, in fragments if it is over MaxPayload. It sends nothing, and reports so, if those would be too many.
func Split(payload []byte, send func([]byte)) (fits bool) {
	if len(payload) <= MaxPayload {
		send(payload)
		return true
	}
	return split(payload, fragmentBytes, send)
}

// SplitSurely is Split, with parity fragments first. Their indexes go on from the count. A payload that two would hold takes three, so that it gets one.
// Up to five are then lost no more often than one datagram, at a loss of up to 10%.
func SplitSurely(payload []byte, send func([]byte)) (fits bool) {
	pieceBytes := min(len(payload)/fewestWithParity+1, fragmentBytes-lengthBytes)
	pieces := slices.Collect(slices.Chunk(payload, pieceBytes))
	if len(payload) <= MaxPayload || len(pieces) > maxFragments {
		return Split(payload, send)
	}
	m := Fragment{Checksum: checksum(payload), Index: uint8(len(pieces)), Count: uint8(len(pieces))}
	for group := range slices.Chunk(pieces, parityGroup) {
		m.Piece = xorInto(nil, group)
		Encode(&m, send)
		m.Index++
	}
	return split(payload, pieceBytes, send)
}

// SplitFinely is Split into fragments of up to BeatBytes, or of as few more as it takes to fit.
func SplitFinely(payload []byte, send func([]byte)) (fits bool) {
	return split(payload, min(max(fineBytes, (len(payload)-1)/maxFragments+1), fragmentBytes), send)
}

func split(payload []byte, pieceBytes int, send func([]byte)) (fits bool) {
	count := (len(payload)-1)/pieceBytes + 1
	if count > maxFragments {
		return false
	}
	m := Fragment{Checksum: checksum(payload), Count: uint8(count)}
	for m.Piece = range slices.Chunk(payload, pieceBytes) {
		Encode(&m, send)
		m.Index++
	}
	return true
}

// Assembler puts fragments together again.
type Assembler struct {
	open   []assembly
	pieces int // that those have room for
	// spare has the checksums of the last messages with parity. They are whole before their last fragments come, which are not kept for long.
	spare [4]uint32
}

type assembly struct {
	sender         NodeID
	checksum       uint32
	pieces, parity [][]byte
}

// Add returns the whole payload if m was its last missing piece, and the checksum holds.
func (a *Assembler) Add(sender NodeID, m *Fragment) []byte {
	i := slices.IndexFunc(a.open, func(o assembly) bool {
		return o.sender == sender && o.checksum == m.Checksum && len(o.pieces) == int(m.Count)
	})
	if i < 0 {
		for a.pieces += int(m.Count); a.pieces > maxPieces; {
			a.drop(0)
		}
		i, a.open = len(a.open), append(a.open, assembly{sender, m.Checksum, make([][]byte, m.Count), make([][]byte, parities(int(m.Count)))})
	}
	pieces, parity := a.open[i].pieces, a.open[i].parity
	group := int(m.Index) / parityGroup
	if m.Index < m.Count {
		pieces[m.Index] = bytes.Clone(m.Piece)
	} else {
		group = int(m.Index - m.Count)
		parity[group] = bytes.Clone(m.Piece)
	}
	if len(parity) > 0 {
		repair(pieces[group*parityGroup:min((group+1)*parityGroup, len(pieces))], parity[group])
	}
	if slices.ContainsFunc(pieces, lacking) {
		return nil
	}
	if a.drop(i); slices.ContainsFunc(parity, func(p []byte) bool { return p != nil }) {
		a.noteSpare(m.Checksum)
	}
	if whole := bytes.Join(pieces, nil); checksum(whole) == m.Checksum {
		return whole
	}
	return nil
}

func (a *Assembler) noteSpare(checksum uint32) {
	if i := slices.IndexFunc(a.open, func(o assembly) bool { return o.checksum == a.spare[0] }); i >= 0 {
		a.drop(i)
	}
	copy(a.spare[:], a.spare[1:])
	a.spare[len(a.spare)-1] = checksum
}

func (a *Assembler) drop(i int) {
	a.pieces -= len(a.open[i].pieces)
	if a.open = slices.Delete(a.open, i, i+1); len(a.open) == 0 {
		a.open = nil
	}
}
