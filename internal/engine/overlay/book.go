package overlay

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tidepool.example/tidepool/internal/engine/wire"
)

// An entry of a book is an address, its port and its kin.
const narrowEntry, wideEntry = 4 + 3, 16 + 3

// book is a list of contacts in a third of the memory, while all of them are IPv4. It is the most that a router holds.
type book struct {
	entries []byte
	wide    bool
}

func (b *book) width() int {
	if b.wide {
		return wideEntry
	}
	return narrowEntry
}

func (b *book) len() int { return len(b.entries) / b.width() }

func (b *book) entry(i int) []byte { return b.entries[i*b.width():][:b.width()] }

func (b *book) kin(i int) uint8 { return b.entries[(i+1)*b.width()-1] }

func (b *book) at(i int) wire.Contact {
	whole := [wideEntry]byte{10: 0xff, 11: 0xff}
	copy(whole[wideEntry-b.width():], b.entry(i))
	return wire.Contact{Addr: wire.Address{IP: [16]byte(whole[:]), Port: binary.BigEndian.Uint16(whole[16:])}, Kin: whole[18]}
}

func wideEntryOf(c wire.Contact) (whole [wideEntry]byte) {
	copy(whole[:], c.Addr.IP[:])
	binary.BigEndian.PutUint16(whole[16:], c.Addr.Port)
	whole[18] = c.Kin
	return whole
}

// set replaces a contact, or adds one at the end.
func (b *book) set(i int, c wire.Contact) {
	if !b.wide && !c.Addr.Is4() {
		wider := book{wide: true}
		for j := range b.len() {
			wider.set(j, b.at(j))
		}
		*b = wider
	}
	if i == b.len() {
		if i == fewContacts { // it will fill up, and append would overshoot
			b.entries = append(make([]byte, 0, maxContacts*b.width()), b.entries...)
		}
		b.entries = append(b.entries, make([]byte, b.width())...)
	}
	whole := wideEntryOf(c)
	copy(b.entry(i), whole[wideEntry-b.width():])
}

// index is the place of an address, or -1.
func (b *book) index(addr wire.Address) int {
	if !b.wide && !addr.Is4() {
		return -1
	}
	whole, width := wideEntryOf(wire.Contact{Addr: addr}), b.width()
	key := whole[wideEntry-width : wideEntry-1]
	// Many addresses begin alike, so the last four bytes are compared first.
	last := [4]byte(whole[wideEntry-narrowEntry:])
	for i, end := 0, width; end <= len(b.entries); i, end = i+1, end+width {
		if [4]byte(b.entries[end-narrowEntry:]) == last && bytes.HasPrefix(b.entry(i), key) {
			return i
		}
	}
	return -1
}

func (b *book) delete(i int) { b.entries = slices.Delete(b.entries, i*b.width(), (i+1)*b.width()) }
