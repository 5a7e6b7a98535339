//go:build !linux

package daemon

import "net/netip"

// Off Linux the kernel picks every datagram's source.

func askForDestinations(int, bool) error { return nil }

func destinationIn([]byte, bool) netip.Addr { return netip.Addr{} }

func sentFrom(netip.Addr, bool) []byte { return nil }
