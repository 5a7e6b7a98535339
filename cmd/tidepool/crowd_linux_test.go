package main

// These tests crowd one real router. They need all of 127.0.0.0/8 and /proc, as Linux has.

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/daemon"
	"tidepool.example/tidepool/internal/envelope"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// crowded is a lone router whose epoch is long enough for nothing to expire during a test.
type crowded struct {
	*router
	t    *testing.T
	file *mesh.File
	addr netip.AddrPort
}

func newCrowded(t *testing.T) crowded {
	t.Helper()
	m := newMesh(t)
	m.file = m.edited("slow.toml", `"`+m.epoch.String()+`"`, `"60s"`)
	text, err := os.ReadFile(m.file)
	must(t, err)
	file, err := mesh.Parse(text)
	must(t, err)
	r := m.start(m.plan(10))
	return crowded{r, t, file, netip.MustParseAddrPort(r.Node.Listen)}
}

// standIn is a member with a socket and an envelope but no protocol.
type standIn struct {
	*envelope.Box
	t    *testing.T
	conn *net.UDPConn
	skew time.Duration
}

func (c crowded) standIn(host int, skew time.Duration) standIn {
	c.t.Helper()
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 1, byte(host/250), byte(1+host%250))})
	must(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	return standIn{envelope.NewBox(c.file, c.file.Keys()), c.t, conn, skew}
}

func (s standIn) at() envelope.Moment {
	return envelope.Moment{Uptime: time.Hour, Mesh: time.Now().Add(s.skew)}
}

func (s standIn) write(to netip.AddrPort, datagram []byte) {
	_, err := s.conn.WriteToUDPAddrPort(datagram, to)
	must(s.t, err)
}

func (s standIn) read() (opened envelope.Opened, err error) {
	buffer := make([]byte, 2048)
	must(s.t, s.conn.SetReadDeadline(time.Now().Add(epoch)))
	size, from, err := s.conn.ReadFromUDPAddrPort(buffer)
	if err != nil {
		return opened, err
	}
	return s.Open(s.at(), envelope.Arrival{Datagram: buffer[:size], From: from, To: s.conn.LocalAddr().(*net.UDPAddr).AddrPort()})
}

// realProbe is what a real joiner sends first.
func (c crowded) realProbe() []byte {
	contact, plan := c.standIn(0, 0), c.m.plan(20)
	plan.Join = []string{contact.conn.LocalAddr().String()}
	defer c.m.start(plan).crash()
	opened, err := contact.read()
	must(c.t, err)
	return bytes.Clone(opened.Deliveries[0].Payload)
}

// play sends datagrams no faster than the router takes them, and returns its status after the last.
func (c crowded) play(from standIn, datagrams [][]byte) (status tidepool.Status) {
	taken := func() uint64 {
		var err error
		status, err = c.Status(c.t.Context())
		must(c.t, err)
		return status.Traffic.ReceivedPackets + status.Rejected["misdirected"] + status.Rejected["replayed"]
	}
	before := taken()
	for i, datagram := range datagrams {
		if from.write(c.addr, datagram); i%200 == 199 || i == len(datagrams)-1 {
			c.await("took the datagrams", func() (any, bool) { return i, taken() > before+uint64(i) })
		}
	}
	return status
}

// introduce answers the question that a router puts to the first stranger after its start.
func (c crowded) introduce(s standIn) tidepool.Status {
	s.write(c.addr, s.Seal(nil, s.at(), c.addr, []byte("\xe0a message cut short")))
	question, err := s.read()
	must(c.t, err)
	return c.play(s, [][]byte{s.SealReply(nil, s.at(), question.Reply)})
}

func (s standIn) record(count int, to netip.AddrPort, payload []byte) (recording [][]byte) {
	for range count {
		recording = append(recording, s.Seal(nil, s.at(), to, payload))
	}
	return recording
}

func TestRecordedWelcomesDrawNoReply(t *testing.T) {
	c := newCrowded(t)
	recorded := c.standIn(0, -time.Hour)
	recording := recorded.record(20_000, c.addr, []byte{byte(wire.KindWelcome)})
	for play := range 5 {
		if sent := c.play(recorded, recording).Traffic.SentPackets; sent > 0 {
			t.Errorf("%d plays drew %d replies", play+1, sent)
		}
	}
}

func TestAPacketIsAcceptedOnceAfterAnyNumberOfOthers(t *testing.T) {
	c := newCrowded(t)
	member := c.standIn(0, time.Second)
	before := c.introduce(member).Rejected["malformed"]
	recording := member.record(20_000, c.addr, []byte("\xe0a message cut short"))
	first, second := c.play(member, recording).Rejected["malformed"], c.play(member, recording).Rejected["malformed"]
	if first-before < 19_990 || second != first {
		t.Errorf("the protocol got %d of the originals and %d repeats", first-before, second-first)
	}
}

func TestARecordingIsNotAcceptedAgainWhenTheTimeGoesBackToIt(t *testing.T) {
	c := newCrowded(t)
	joiner := c.m.plan(20)
	joiner.Join = []string{c.addr.String()}
	peer := c.m.start(joiner) // a first contact is worth a write
	c.await("saved its state", func() (any, bool) {
		_, err := os.Stat(filepath.Join(c.Node.Dir, "state"))
		return err, err == nil
	})
	peer.crash()
	member := c.standIn(1, 10*time.Second)
	recording := member.record(10, c.addr, []byte("\xe0a message cut short"))
	if got := c.play(member, recording).Rejected["malformed"]; got != 10 {
		t.Fatalf("the protocol got %d of the 10 originals", got)
	}
	time.Sleep(15 * time.Second)
	const back = -15 * time.Second
	plan := c.crash()
	plan.Env = []string{daemon.ClockFaultVariable + "=" + c.m.write("offset", back.String())}
	c.router = c.m.start(plan)
	c.introduce(c.standIn(2, back+time.Second))
	if got := c.play(member, recording).Rejected["malformed"]; got != 1 {
		t.Errorf("the protocol got %d packets, and only one was new", got)
	}
}

func TestAThousandWrongClocksJoinThroughOneContactDespiteStaleProbes(t *testing.T) {
	c := newCrowded(t)
	probe, outsider := c.realProbe(), c.standIn(0, -time.Hour)
	drawn := c.play(outsider, outsider.record(600, c.addr, probe)).Traffic.SentPackets
	if drawn > 100 {
		t.Errorf("600 stale probes drew %d replies", drawn)
	}
	var joiners []standIn
	var vouches [][]byte
	for host := 1; host <= 1000; host++ {
		joiner := c.standIn(host, -time.Duration(host)*time.Hour)
		joiner.write(c.addr, joiner.Seal(nil, joiner.at(), c.addr, probe))
		greeting, err := joiner.read()
		if err != nil {
			t.Fatalf("joiner %d got no greeting: %v", host, err)
		}
		joiners, vouches = append(joiners, joiner), append(vouches, joiner.SealReply(nil, joiner.at(), greeting.Reply))
	}
	for i, joiner := range joiners {
		joiner.write(c.addr, vouches[i])
		if answer, err := joiner.read(); err != nil || len(answer.Deliveries) != 1 {
			t.Fatalf("joiner %d got no full answer: %v", i+1, err)
		}
	}
	t.Logf("the stale probes drew %d replies, and the router has %.1f MiB", drawn, c.privateMiB())
}

func (c crowded) privateMiB() float64 {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.Pid()))
	must(c.t, err)
	_, line, _ := strings.Cut(string(text), "RssAnon:")
	var kib float64
	_, err = fmt.Sscan(line, &kib)
	must(c.t, err)
	return kib / 1024
}

func TestSlowClientsFitARoutersMemory(t *testing.T) {
	const allowedMiB, head = 12, "POST /v1/models/region_by_link/predict HTTP/1.1\r\nHost: localhost\r\n"
	var names []string
	for i := range 1800 {
		names = append(names, fmt.Sprintf("%x", i))
	}
	for name, opening := range map[string]string{
		"tiny headers": head + strings.Join(names[:1100], ":b\r\n"),
		"listed names": head + "Transfer-Encoding: chunked\r\nTrailer: " + strings.Join(names, ",") + "\r\n\r\n",
		"long bodies":  head + "Content-Length: 65536\r\n\r\n" + strings.Repeat(" ", 65535),
	} {
		t.Run(name, func(t *testing.T) {
			c, peak := newCrowded(t), 0.0
			for range 3 * 64 {
				conn, err := net.Dial("tcp", c.Addr)
				must(t, err)
				defer conn.Close()
				_, _ = io.WriteString(conn, opening) // it may be dropped meanwhile
				peak = max(peak, c.privateMiB())
			}
			c.awaitStatus("answered the client behind them", func(tidepool.Status) bool { return true })
			if peak = max(peak, c.privateMiB()); peak > allowedMiB {
				t.Errorf("over the %d MiB allowed", allowedMiB)
			}
			t.Logf("%.1f MiB", peak)
		})
	}
}
