package wire

import (
	"net/netip"

	"tidepool.example/tidepool/internal/protocol/codec"
)

// Address is a netip.AddrPort in 18 bytes and no pointer. The zero Address is none.
type Address struct {
	IP   [16]byte
	Port uint16
}

// AddressOf packs an address.
func AddressOf(a netip.AddrPort) Address { return Address{IP: a.Addr().As16(), Port: a.Port()} }

// AddrPort unpacks the address.
func (a Address) AddrPort() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(a.IP).Unmap(), a.Port)
}

// Valid reports whether anything can be sent to the address.
func (a Address) Valid() bool { return a.Port != 0 }

// Is4 reports whether the address is IPv4, which then fills the last four bytes of IP.
func (a Address) Is4() bool { return [12]byte(a.IP[:12]) == [12]byte{10: 0xff, 11: 0xff} }

// Code takes one bit for no address, and leaves out IPv4's prefix.
func (a *Address) Code(c *codec.Codec) {
	if !c.Flag(a.Valid()) {
		return
	}
	ip := a.IP[:]
	if c.Flag(a.Is4()) {
		if ip = ip[12:]; c.Reading() {
			a.IP[10], a.IP[11] = 0xff, 0xff
		}
	}
	c.Bytes(ip)
	if port := c.Number(uint64(a.Port), 16); c.Reading() {
		a.Port = uint16(port)
	}
}

// NodeID names one run of one process. It is random, never zero and never stored,
// so a restarted or cloned router cannot be mistaken for its former self.
type NodeID uint64

// Anyone is the receiver of a message that any router may act on.
const Anyone NodeID = 0

// Peer is a router, and one way to it. Only the ID says which router: behind a shared public address,
// or in LANs that are numbered alike, one address leads to different routers from different places.
type Peer struct {
	Addr Address `wire:"gate"`
	ID   NodeID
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
