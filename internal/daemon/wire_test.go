package daemon

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/envelope"
	"tidepool.example/tidepool/internal/mesh"
)

// sendTo sends datagrams to a node from one address.
func sendTo(t *testing.T, d *Daemon, datagrams ...[]byte) {
	t.Helper()
	conn, err := net.Dial("udp", d.wire.socket.local.String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for _, datagram := range datagrams {
		if _, err := conn.Write(datagram); err != nil {
			t.Fatal(err)
		}
	}
}

// introduce shows a node that has just started a live peer on its own time.
func introduce(t *testing.T, d *Daemon, member *envelope.Box) {
	t.Helper()
	at, addr, payload := envelope.Moment{Mesh: d.MeshTime()}, netip.MustParseAddrPort("192.0.2.1:1"), []byte("hello")
	defer d.exit(d.enter())
	asked, err := member.Open(at, envelope.Arrival{Datagram: d.wire.box.Seal(nil, at, addr, payload), From: addr})
	if err == nil {
		_, err = d.wire.box.Open(at, envelope.Arrival{Datagram: member.SealReply(nil, at, asked.Reply), From: addr})
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestStatusNamesAnotherFormatWhileItLasts(t *testing.T) {
	t.Parallel()
	d := run(t, Config{})
	formatOne := bytes.Repeat([]byte{0xd1}, 60)
	member := envelope.NewBox(d.cfg.Mesh, d.cfg.Mesh.Keys())
	introduce(t, d, member)
	sendTo(t, d, formatOne, formatOne, member.Seal(nil, envelope.Moment{Mesh: d.MeshTime()}, d.wire.socket.local, []byte("\xe0a message cut short")))
	await(t, d, "named the envelope's format", hasProblem("other_format"))
	await(t, d, "named the message's", hasProblem("malformed"))
	if rejected := d.Status().Rejected; rejected["other_format"] != 2 || rejected["malformed"] != 1 || rejected["junk"] != 0 {
		t.Errorf("rejected %v", rejected)
	}
	await(t, d, "dropped both problems", func(s tidepool.Status) bool {
		alone := "no_contacts"
		if s.Contacts > 0 { // it has learned the sender
			alone = "no_peers"
		}
		return len(s.Problems) == 1 && hasProblem(alone)(s)
	})
}

func TestRandomJunkIsRarelyTakenForAnotherFormat(t *testing.T) {
	w := wire{box: envelope.NewBox(&mesh.File{Name: "m", Epoch: time.Minute}, []mesh.Key{{1}})}
	rng, datagram, believed := rand.NewChaCha8([32]byte{}), make([]byte, 60), 0
	for range 100_000 {
		_, _ = rng.Read(datagram)
		if w.open(envelope.Moment{}, envelope.Arrival{Datagram: datagram, From: netip.MustParseAddrPort("127.0.0.1:1")}); w.foreign.repeated {
			believed++
		}
	}
	if w.otherFormat < 5000 || believed > 50 { // 14 in 256 claim one, and 14 in 256² repeat it
		t.Errorf("%d claims, %d believed", w.otherFormat, believed)
	}
}

func TestEmptyAndOversizedDatagramsAreJunk(t *testing.T) {
	d := run(t, Config{})
	sendTo(t, d, nil, bytes.Repeat([]byte{0xd0 | envelope.Format}, 9000))
	await(t, d, "counted both", func(s tidepool.Status) bool { return s.Rejected["junk"] == 2 })
}
