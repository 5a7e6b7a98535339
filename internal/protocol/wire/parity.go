package wire

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"
)

// Riders can make a message 20 fragments long, and at 2% loss a third of those would lack one. So each
// parityGroup of its fragments gets one more, the XOR of their lengths and bytes, which stands in for any one.
const parityGroup, fewestWithParity, lengthBytes = 4, 3, 2

// Laden reports whether a message is long for the sake of one-off questions.
func Laden(message Message) bool {
	rides := func(r Record) bool { return r.Riders != "" }
	switch m := message.(type) {
	case *Offer:
		return m.Amount.Riders != ""
	case *Accept:
		return m.Amount.Riders != ""
	case *Bequest:
		return m.Gave.Riders != "" || m.Got.Riders != ""
	case *Candidate:
		return m.Riders != ""
	case *Copy:
		return slices.ContainsFunc(m.Records, rides)
	case *Forward:
		return slices.ContainsFunc(m.Records, rides)
	case *Findings:
		return true
	}
	return false
}

// ListsMany reports whether a message has a long list of doubts.
func ListsMany(message Message) bool {
	switch m := message.(type) {
	case *Seal:
		return m.Long != nil
	case *Cleared:
		return m.Long != nil
	case *Result:
		return m.Long != nil
	}
	return false
}

// parities is how many go with some pieces.
func parities(pieces int) int {
	if pieces < fewestWithParity {
		return 0
	}
	return (pieces + parityGroup - 1) / parityGroup
}

// xorInto adds pieces to a parity, which grows to hold them.
func xorInto(parity []byte, pieces [][]byte) []byte {
	for _, piece := range pieces {
		framed := append(binary.BigEndian.AppendUint16(nil, uint16(len(piece))), piece...)
		parity = append(parity, make([]byte, max(len(framed)-len(parity), 0))...)
		subtle.XORBytes(parity, parity, framed)
	}
	return parity
}

// repair fills in a group's one missing piece.
func repair(group [][]byte, parity []byte) {
	missing := slices.IndexFunc(group, lacking)
	if parity == nil || missing < 0 || slices.ContainsFunc(group[missing+1:], lacking) {
		return
	}
	framed := xorInto(slices.Clone(parity), group)
	if end := lengthBytes + int(binary.BigEndian.Uint16(framed)); lengthBytes < end && end <= len(framed) {
		group[missing] = framed[lengthBytes:end]
	}
}

func lacking(piece []byte) bool { return piece == nil }
