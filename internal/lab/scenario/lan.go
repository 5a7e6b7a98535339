package scenario

import (
	"errors"
	"slices"
)

// MaxLANRouters fit in a /24.
const MaxLANRouters = 250

// LAN says how the routers of one uplink share a public address. The zero value gives each its own.
type LAN struct {
	// Masquerade makes the first of them the gateway of the others, who have only private addresses.
	Masquerade bool `json:"masquerade,omitempty"`
	// NumberedAlike has the LAN use the same private addresses as every other that is so.
	NumberedAlike bool `json:"numbered_alike,omitempty"`
	// KeepsPort gives a flow the gateway's own port, if no other has that towards the same peer.
	KeepsPort bool `json:"keeps_port,omitempty"`
	// Hairpin lets the routers reach each other at their public ports.
	Hairpin bool `json:"hairpin,omitempty"`
}

func (c UplinkClass) validate() error {
	switch {
	case c.Masquerade:
		return within("routers", c.Routers, 1, MaxLANRouters)
	case c.LAN != LAN{}:
		return errors.New("numbered_alike, keeps_port and hairpin need masquerade")
	}
	return within("routers", c.Routers, 1, MaxNodes)
}

// Masquerades reports whether some routers may share a public address.
func (l Lines) Masquerades() bool {
	return slices.ContainsFunc(l.Uplinks, func(c UplinkClass) bool { return c.Masquerade })
}

// Inner reports whether a line's router is behind a gateway.
func (l Line) Inner(node int) bool { return l.LAN.Masquerade && node != int(l.Uplink.First) }

// inLAN gives a node's line the NAT that its place in a LAN amounts to. A gateway may still admit only replies.
func (l Line) inLAN(node int) Line {
	if l.Inner(node) {
		l.NAT = PortPerPeer
	} else if l.LAN.Masquerade {
		l.NAT = min(l.NAT, ReplyOnly)
	}
	return l
}
