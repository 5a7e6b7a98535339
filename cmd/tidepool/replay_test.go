package main

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/daemon"
)

// tap is a port forward between a hub and one other router, so neither knows the address that the other sees. It records both ways.
type tap struct {
	conn *net.UDPConn
	hub  netip.AddrPort

	mu             sync.Mutex
	toHub, fromHub [][]byte
}

func loopbackSocket(t *testing.T) *net.UDPConn {
	t.Helper()
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func (p *tap) forward() {
	var other netip.AddrPort
	for buffer := make([]byte, 2048); ; {
		size, from, err := p.conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		to, recording := other, &p.fromHub
		if from != p.hub {
			other, to, recording = from, p.hub, &p.toHub
		}
		_, _ = p.conn.WriteToUDPAddrPort(buffer[:size], to)
		p.mu.Lock()
		*recording = append(*recording, bytes.Clone(buffer[:size]))
		p.mu.Unlock()
	}
}

// replay sends a recording to a router from a new address, and checks that it draws no more than greetings.
func (r *router) replay(t *testing.T, when string, recording [][]byte) (replies int) {
	t.Helper()
	const longestGreeting = 64
	conn := loopbackSocket(t)
	for _, datagram := range recording {
		_, err := conn.WriteToUDPAddrPort(datagram, netip.MustParseAddrPort(r.Node.Listen))
		must(t, err)
		time.Sleep(time.Millisecond) // or the burst may overflow the router's buffer
	}
	must(t, conn.SetReadDeadline(time.Now().Add(epoch/4)))
	for buffer := make([]byte, 2048); ; replies++ {
		size, err := conn.Read(buffer)
		if err != nil {
			break
		}
		if size > longestGreeting {
			t.Errorf("%s, a recording drew %d bytes", when, size)
		}
	}
	status, err := r.Status(t.Context())
	must(t, err)
	if slices.Contains(status.Links, conn.LocalAddr().String()) || replies > len(recording) {
		t.Errorf("%s, %d datagrams drew %d, and the links are %v", when, len(recording), replies, status.Links)
	}
	return replies
}

// Not parallel: the tap runs in this process, where the other tests would hold up its packets for several hops.
func TestRecordedPacketsAreWorthless(t *testing.T) {
	m := newMesh(t)
	hub, other := m.start(m.plan(10)), m.start(m.plan(99))
	line := &tap{conn: loopbackSocket(t), hub: netip.MustParseAddrPort(hub.Node.Listen)}
	go line.forward()
	plan := m.plan(30)
	plan.Join = []string{line.conn.LocalAddr().String()}
	joiner := m.start(plan)
	joiner.awaitAnswer(2, 20)
	line.mu.Lock()
	toHub, fromHub := line.toHub, line.fromHub
	line.mu.Unlock()

	if replies := hub.replay(t, "from another address", toHub[len(toHub)-20:]); replies > 0 {
		t.Errorf("fresh repeats drew %d replies", replies)
	}
	if other.replay(t, "at another router", toHub) == 0 {
		t.Error("no probe was greeted, so the recording did not arrive")
	}
	other.awaitStatus("stayed alone", func(s tidepool.Status) bool { return s.Contacts == 0 && s.Rejected["misdirected"] > 0 })
	hub.servedEveryEpoch(hub.awaitAnswer(2, 20), 2)
	hub.replay(t, "after a delay", toHub)

	line.mu.Lock()
	toHub = line.toHub
	line.mu.Unlock()
	rebooted := joiner.crash()
	hub = m.start(hub.crash())
	hub.replay(t, "after a reboot", toHub[len(toHub)-40:])

	hub.crash() // it has learned the joiner's own port, and so could set its clock without the tap
	line.conn.Close()
	rebooted.Env = []string{daemon.ClockFaultVariable + "=" + m.write("offset", "87600h")}
	joiner = m.start(rebooted)
	joiner.replay(t, "with a wrong clock", fromHub)
	status, err := joiner.Status(t.Context())
	must(t, err)
	if arrived := status.Traffic.ReceivedPackets + status.Rejected["misdirected"]; time.Until(status.MeshTime) < 87000*time.Hour || arrived == 0 {
		t.Errorf("after %d recorded packets, its mesh time is %v", arrived, status.MeshTime)
	}
}
