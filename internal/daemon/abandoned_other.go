//go:build !linux

package daemon

import "net"

func peerClosed(net.Conn) bool { return false }
