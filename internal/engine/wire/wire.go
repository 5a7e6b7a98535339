// Package wire defines the engine's messages, and the values that they carry.
//
// A payload is one byte for the kind, two for the low bits of the pass that it is about, and then the message as package codec lays its struct out.
// The format can grow: a new field goes at the end of a struct and is tagged `wire:"added"`, and a new kind takes the next number.
package wire

import (
	"encoding/binary"

	"tidepool.example/tidepool/internal/protocol/codec"
	shared "tidepool.example/tidepool/internal/protocol/wire"
)

type (
	// ID names one run of one process.
	ID = shared.NodeID
	// Address is a UDP address.
	Address = shared.Address
	// Peer is a router, and one way to it.
	Peer = shared.Peer
)

// Pass numbers the passes, from 1970 on.
type Pass int64

// MaxPayload passes a path of 600 bytes, with its envelope and headers.
const MaxPayload = shared.MaxPayload

// Hash mixes numbers into one whose bits look random.
func Hash(parts ...uint64) uint64 { return shared.Hash(parts...) }

// Kind is a payload's first byte. Lower ones are the clock's, and higher ones the shell's.
type Kind uint8

// The kinds.
const (
	KindSubmit Kind = 0x40 + iota
	KindAck
	KindSync
	KindOffer
	KindHalf
	KindCatchUp
	KindRenewal
	KindFind
	KindDirections
	KindWantContacts
	KindContacts
	KindKnock
	KindCarry
	KindFragment
	KindGoodbye
	KindCatalog
	KindFetch
	KindDocument
	KindAgenda
	KindRide
	KindWantFindings
	KindFindings
	KindEcho
	kindEnd
)

// Message is anything that travels between routers.
type Message interface{ Kind() Kind }

var kinds = [kindEnd]struct {
	name string
	make func() Message
}{
	KindSubmit:       {"submit", func() Message { return new(Submit) }},
	KindAck:          {"ack", func() Message { return new(Ack) }},
	KindSync:         {"sync", func() Message { return new(Sync) }},
	KindOffer:        {"offer", func() Message { return new(Offer) }},
	KindHalf:         {"half", func() Message { return new(Half) }},
	KindCatchUp:      {"catch-up", func() Message { return new(CatchUp) }},
	KindRenewal:      {"renewal", func() Message { return new(Renewal) }},
	KindFind:         {"find", func() Message { return new(Find) }},
	KindDirections:   {"directions", func() Message { return new(Directions) }},
	KindWantContacts: {"want-contacts", func() Message { return new(WantContacts) }},
	KindContacts:     {"contacts", func() Message { return new(Contacts) }},
	KindKnock:        {"knock", func() Message { return new(Knock) }},
	KindCarry:        {"carry", func() Message { return new(Carry) }},
	KindFragment:     {"fragment", func() Message { return new(Fragment) }},
	KindGoodbye:      {"goodbye", func() Message { return new(Goodbye) }},
	KindCatalog:      {"catalog", func() Message { return new(Catalog) }},
	KindFetch:        {"fetch", func() Message { return new(Fetch) }},
	KindDocument:     {"document", func() Message { return new(Document) }},
	KindAgenda:       {"agenda", func() Message { return new(Agenda) }},
	KindRide:         {"ride", func() Message { return new(Ride) }},
	KindWantFindings: {"want-findings", func() Message { return new(WantFindings) }},
	KindFindings:     {"findings", func() Message { return new(Findings) }},
	KindEcho:         {"echo", func() Message { return new(Echo) }},
}

func (*Submit) Kind() Kind       { return KindSubmit }
func (*Ack) Kind() Kind          { return KindAck }
func (*Sync) Kind() Kind         { return KindSync }
func (*Offer) Kind() Kind        { return KindOffer }
func (*Half) Kind() Kind         { return KindHalf }
func (*CatchUp) Kind() Kind      { return KindCatchUp }
func (*Renewal) Kind() Kind      { return KindRenewal }
func (*Find) Kind() Kind         { return KindFind }
func (*Directions) Kind() Kind   { return KindDirections }
func (*WantContacts) Kind() Kind { return KindWantContacts }
func (*Contacts) Kind() Kind     { return KindContacts }
func (*Knock) Kind() Kind        { return KindKnock }
func (*Carry) Kind() Kind        { return KindCarry }
func (*Fragment) Kind() Kind     { return KindFragment }
func (*Goodbye) Kind() Kind      { return KindGoodbye }
func (*Catalog) Kind() Kind      { return KindCatalog }
func (*Fetch) Kind() Kind        { return KindFetch }
func (*Document) Kind() Kind     { return KindDocument }
func (*Agenda) Kind() Kind       { return KindAgenda }
func (*Ride) Kind() Kind         { return KindRide }
func (*WantFindings) Kind() Kind { return KindWantFindings }
func (*Findings) Kind() Kind     { return KindFindings }
func (*Echo) Kind() Kind         { return KindEcho }

// KindNames names the kinds by their first byte, the clock's two included.
func KindNames() []string {
	names := make([]string, kindEnd)
	for kind := range kinds {
		names[kind] = kinds[kind].name
	}
	names[shared.KindProbe], names[shared.KindWelcome] = "probe", "welcome"
	return names
}

// IsAsk reports whether a running router answers a payload.
func IsAsk(payload []byte) bool {
	kind := Kind(payload[0])
	return kind == KindSubmit || kind == KindFind || kind == Kind(shared.KindProbe)
}

const headerBytes = 3

// Append appends the payload of a message about a pass.
func Append(dst []byte, p Pass, m Message) []byte {
	return codec.Append(binary.BigEndian.AppendUint16(append(dst, byte(m.Kind())), uint16(p)), m)
}

// Later reports whether a payload is of a kind that only a later release can read. The shell's kinds end where the highest bit begins.
func Later(payload []byte) bool {
	return len(payload) > 0 && Kind(payload[0]) >= kindEnd && payload[0] < 0x80
}

// Decode reads a payload, and takes its pass to be the one nearest to another. The message is nil if it is malformed, or of a later release.
// Its bytes alias the payload.
func Decode(payload []byte, near Pass) (Message, Pass) {
	if len(payload) < headerBytes || Kind(payload[0]) < KindSubmit || Kind(payload[0]) >= kindEnd {
		return nil, 0
	}
	m := kinds[payload[0]].make()
	if !codec.Parse(payload[headerBytes:], m) {
		return nil, 0
	}
	return m, near + Pass(int16(binary.BigEndian.Uint16(payload[1:])-uint16(near)))
}
