package badnet

import (
	"context"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

// isolated runs a test again in a fresh network namespace, and is true only there.
func isolated(t *testing.T) bool {
	t.Helper()
	testenv.Long(t)
	if Isolated() {
		return true
	}
	testenv.NeedRoot(t)
	_, err := os.Stat("/dev/net/tun")
	testenv.Need(t, err == nil, "/dev/net/tun")
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	if err := Isolate(cmd); err != nil {
		t.Fatal(err)
	}
	runtime.LockOSThread() // the child dies with this thread
	defer runtime.UnlockOSThread()
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	return false
}

// sockets is a socket for each node of a plan, all behind a running Forwarder.
type sockets struct {
	*Forwarder
	conns []*net.UDPConn
}

func openSockets(t *testing.T, plan *scenario.Plan) sockets {
	t.Helper()
	device, err := OpenDevice()
	if err != nil {
		t.Fatal(err)
	}
	s, served := sockets{Forwarder: NewForwarder(plan, time.Now(), firstPort)}, make(chan error)
	ctx, stop := context.WithCancel(t.Context())
	go func() { served <- s.Serve(ctx, device) }()
	t.Cleanup(func() {
		stop()
		if err := <-served; err != nil {
			t.Error(err)
		}
		device.Close()
	})
	for node := range plan.Records {
		conn, err := net.ListenUDP("udp4", &net.UDPAddr{Port: firstPort + node})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		s.conns = append(s.conns, conn)
	}
	return s
}

// send reports where a node sees a datagram come from, or nothing if it does not arrive in time.
func (s sockets) send(t *testing.T, from, to int, addr netip.AddrPort, bytes int, wait time.Duration) netip.AddrPort {
	t.Helper()
	buffer := make([]byte, bytes)
	if _, err := s.conns[from].WriteToUDPAddrPort(buffer, addr); err != nil {
		t.Fatal(err)
	}
	if err := s.conns[to].SetReadDeadline(time.Now().Add(wait)); err != nil {
		t.Fatal(err)
	}
	_, source, _ := s.conns[to].ReadFromUDPAddrPort(buffer)
	return source
}

func TestLinesHoldForRealSockets(t *testing.T) {
	if !isolated(t) {
		return
	}
	const open, other, replyOnly, shifted, narrow, moved, behindDrop, besideIt, slow = 0, 1, 2, 3, 4, 5, 6, 7, 8
	plan, uplink := planOf(t, `{}`, `{"at": 0, "do": "change_address", "nodes": 5}`), scenario.Uplink{First: behindDrop, End: besideIt + 1}
	plan.File.Lines.MappingSeconds = 60
	plan.Lines = []scenario.Line{
		replyOnly: {NAT: scenario.ReplyOnly}, shifted: {NAT: scenario.PortPerPeer}, narrow: {Odd: scenario.OddNarrow},
		behindDrop: {Uplink: uplink}, besideIt: {Uplink: uplink}, slow: {Odd: scenario.OddSlow},
	}
	plan.Drops = []scenario.Drop{{Span: scenario.Span{To: scenario.Forever}, Uplink: uplink}}
	s := openSockets(t, plan)
	home := func(node int) netip.AddrPort { return s.links.outside(node, 0) }
	arrives := func(from, to int, addr netip.AddrPort, bytes int) netip.AddrPort {
		t.Helper()
		source := s.send(t, from, to, addr, bytes, 30*time.Second)
		if !source.IsValid() {
			t.Fatalf("%d bytes from node %d to node %d at %v were lost", bytes, from, to, addr)
		}
		return source
	}
	isLost := func(from, to int, addr netip.AddrPort, bytes int) {
		t.Helper()
		if s.send(t, from, to, addr, bytes, 50*time.Millisecond).IsValid() {
			t.Errorf("%d bytes from node %d to node %d at %v arrived", bytes, from, to, addr)
		}
	}

	isLost(open, replyOnly, home(replyOnly), 1)
	arrives(open, replyOnly, arrives(replyOnly, open, home(open), 1), 1)
	isLost(other, replyOnly, home(replyOnly), 1)

	seenByOpen, seenByOther := arrives(shifted, open, home(open), 1), arrives(shifted, other, home(other), 1)
	arrives(open, shifted, seenByOpen, 1)
	isLost(open, shifted, seenByOther, 1)

	arrives(open, narrow, home(narrow), scenario.NarrowBytes)
	isLost(open, narrow, home(narrow), scenario.NarrowBytes+1)
	isLost(narrow, open, home(open), scenario.NarrowBytes+1)

	isLost(open, moved, home(moved), 1)
	arrives(open, moved, netip.MustParseAddrPort(s.Address(moved)), 1)

	arrives(behindDrop, besideIt, home(besideIt), 1)
	isLost(behindDrop, open, home(open), 1)
	isLost(open, behindDrop, home(behindDrop), 1)

	isLost(open, slow, home(slow), 1) // for now: with this seed it is held for seconds
}
