//go:build !linux

package daemon

import (
	"net"
	"time"
)

// alarm ends a connection's read.
type alarm struct{ conn *net.UDPConn }

func newAlarm(conn *net.UDPConn) (*alarm, error) { return &alarm{conn}, nil }

// set replaces the last time.
func (a *alarm) set(wait time.Duration) {
	_ = a.conn.SetReadDeadline(time.Now().Add(wait)) // fails only once closed, which ends the read too
}

func (*alarm) close() {}
