// Package wire defines the peer protocol's messages and their bytes.
//
// A payload is one byte for the kind, then the message. A message may gain fields at its end,
// which older programs ignore; any other change needs a new packet format in internal/envelope.
package wire

import (
	"encoding/binary"
	"math"
	"net/netip"
)

// codec reads or writes one payload. A message has a single code method that serves both
// directions, so the two cannot drift apart. Reading past the end sets bad and yields zeros.
type codec struct {
	buf     []byte
	reading bool
	bad     bool
	// riders is set for a laden message, and needsRiders once one turns out to be.
	riders, needsRiders bool
}

// take returns the next size bytes of a payload being read.
func (c *codec) take(size int) []byte {
	if size > len(c.buf) {
		c.bad, c.buf = true, nil
		return make([]byte, size)
	}
	b := c.buf[:size:size]
	c.buf = c.buf[size:]
	return b
}

// require marks a payload being read as malformed unless it meets a condition.
func (c *codec) require(condition bool) { c.bad = c.bad || !condition }

type integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int64
}

// fixed carries the low size bytes of a number.
func fixed[T integer](c *codec, v *T, size int) {
	if !c.reading {
		for i := range size {
			c.buf = append(c.buf, byte(uint64(*v)>>(8*i)))
		}
		return
	}
	var x uint64
	for i, b := range c.take(size) {
		x |= uint64(b) << (8 * i)
	}
	*v = T(x)
}

func varint[T integer](c *codec, v *T) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	x, size := binary.Uvarint(c.buf)
	c.require(size > 0)
	c.take(max(size, 0))
	*v = T(x)
}

// finite carries a number that is neither NaN nor infinite.
func finite(c *codec, v *float32) {
	bits := math.Float32bits(*v)
	if fixed(c, &bits, 4); c.reading {
		*v = math.Float32frombits(bits)
		c.require(*v-*v == 0)
	}
}

// flags packs up to eight booleans into a byte.
func flags(c *codec, all ...*bool) {
	var b uint8
	for i, f := range all {
		b |= bit(*f) << i
	}
	if fixed(c, &b, 1); c.reading {
		for i, f := range all {
			*f = b&(1<<i) != 0
		}
	}
}

func bit(set bool) uint8 {
	if set {
		return 1
	}
	return 0
}

// blob carries a length and bytes. What it reads aliases the payload.
func blob[T ~[]byte](c *codec, v *T) {
	size := uint64(len(*v))
	varint(c, &size)
	switch {
	case !c.reading:
		c.buf = append(c.buf, *v...)
	case size > uint64(len(c.buf)):
		c.bad = true
	case size > 0:
		*v = c.take(int(size))
	}
}

// list carries at most limit items.
func list[T any](c *codec, items *[]T, limit uint32, code func(*T, *codec)) {
	count := uint32(len(*items))
	if varint(c, &count); c.reading {
		if c.require(count <= limit && int(count) <= len(c.buf)); c.bad || count == 0 {
			return
		}
		*items = make([]T, count)
	}
	for i := range *items {
		code(&(*items)[i], c)
	}
}

// Address is a netip.AddrPort in 18 bytes and no pointer. The zero Address is none.
type Address struct {
	IP   [16]byte
	Port uint16
}

// AddressOf packs an address.
func AddressOf(a netip.AddrPort) Address { return Address{a.Addr().As16(), a.Port()} }

// AddrPort unpacks the address.
func (a Address) AddrPort() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(a.IP).Unmap(), a.Port)
}

// Valid reports whether anything can be sent to the address.
func (a Address) Valid() bool { return a.Port != 0 }

// Is4 reports whether the address is IPv4, which then fills the last four bytes of IP.
func (a Address) Is4() bool { return [12]byte(a.IP[:12]) == [12]byte{10: 0xff, 11: 0xff} }

func (a *Address) code(c *codec) {
	var size uint8
	switch {
	case a.Is4():
		size = 4
	case a.Valid():
		size = 16
	}
	if fixed(c, &size, 1); size == 0 {
		return
	}
	if c.reading {
		ip, ok := netip.AddrFromSlice(c.take(int(size)))
		c.require(ok)
		a.IP = ip.As16()
	} else {
		c.buf = append(c.buf, a.IP[16-size:]...)
	}
	fixed(c, &a.Port, 2)
}

// NodeID names one run of one process. It is random, never zero and never stored,
// so a restarted or cloned router cannot be mistaken for its former self.
type NodeID uint64

// Anyone is the receiver of a message that any router may act on.
const Anyone NodeID = 0

// Peer is a router, and one way to it. Only the ID says which router: behind a shared public address,
// or in LANs that are numbered alike, one address leads to different routers from different places.
type Peer struct {
	ID   NodeID
	Addr Address
}

func (p *Peer) code(c *codec) {
	if p.Addr.code(c); p.Addr.Valid() {
		fixed(c, &p.ID, 8)
	}
}

// Hash mixes numbers into one whose bits look random (the finalizer of SplitMix64).
func Hash(parts ...uint64) uint64 {
	var h uint64
	for _, p := range parts {
		h = (h ^ p) + 0x9e3779b97f4a7c15
		h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
		h = (h ^ h>>27) * 0x94d049bb133111eb
		h ^= h >> 31
	}
	return h
}
