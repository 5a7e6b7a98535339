package daemon

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/testenv"
)

// forward passes one outsider's datagrams to an inner address, and the replies back. It does not loop back.
func forward(public *net.UDPConn, inner *net.UDPConn, to netip.AddrPort) {
	buffer, first := make([]byte, 2048), true
	for {
		n, from, err := public.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if from == to {
			continue
		}
		if first {
			first = false
			go func() {
				reply := make([]byte, 2048)
				for n, err := inner.Read(reply); err == nil; n, err = inner.Read(reply) {
					_, _ = public.WriteToUDPAddrPort(reply[:n], from) // as lossy as any line
				}
			}()
		}
		_, _ = inner.WriteToUDPAddrPort(buffer[:n], to)
	}
}

func TestAHubThatCannotReachItsOwnAddressBeginsAMesh(t *testing.T) {
	var sockets [2]*net.UDPConn
	for i := range sockets {
		var err error
		if sockets[i], err = net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}); err != nil {
			t.Fatal(err)
		}
		defer sockets[i].Close()
	}
	contacts := []string{sockets[0].LocalAddr().String()}
	hub := run(t, Config{Join: contacts})
	go forward(sockets[0], sockets[1], hub.wire.socket.local)
	found(t, hub)
	for _, d := range []*Daemon{run(t, Config{Join: contacts}), hub} {
		await(t, d, "joined", func(s tidepool.Status) bool { return s.Joined })
	}
}

func TestJoinIsRememberedUntilItIsNone(t *testing.T) {
	file, err := mesh.Parse(mesh.Reference(2, time.Minute, mesh.Key{1}))
	if err != nil {
		t.Fatal(err)
	}
	dir, contact := t.TempDir(), []string{"127.0.0.1:7440"}
	for i, start := range []struct{ given, want []string }{{contact, contact}, {nil, contact}, {[]string{"none"}, nil}, {nil, nil}} {
		d, err := Open(Config{Mesh: file, Dir: dir, Join: start.given, Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(d.cfg.Join, start.want) || len(d.seeds) != len(start.want) {
			t.Errorf("start %d: the contacts are %v", i, d.seeds)
		}
		d.close()
	}
}

func TestTwoRoutersWithOtherQuestionsAreToldSo(t *testing.T) {
	testenv.Punctual(t)
	start := func(dir, moreFields string, join ...string) (d *Daemon, stop func()) {
		file, err := mesh.Parse(append(mesh.Reference(2, 2*time.Second, mesh.Key{1}), moreFields...))
		if err != nil {
			t.Fatal(err)
		}
		if d, err = Open(Config{Mesh: file, Dir: dir, Join: join, Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)}); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan struct{})
		go func() {
			defer close(done)
			if err := d.Run(ctx); err != nil {
				t.Error(err)
			}
		}()
		stop = func() {
			cancel()
			<-done
		}
		t.Cleanup(stop)
		return d, stop
	}
	hub, _ := start(t.TempDir(), "")
	join := []string{hub.wire.socket.local.String()}
	for range 3 {
		start(t.TempDir(), "", join...)
	}
	first, stopFirst := start(t.TempDir(), "", join...)
	second, stopSecond := start(t.TempDir(), "", join...)
	for _, d := range []*Daemon{first, second} {
		await(t, d, "counted all", func(tidepool.Status) bool {
			result, _ := d.Latest()
			return result != nil && result.UsualCount == 6
		})
	}
	stopFirst()
	stopSecond()
	const edit = "[fields.clients]\ntype = 'number'\n"
	first, _ = start(first.cfg.Dir, edit)
	second, _ = start(second.cfg.Dir, edit, first.wire.socket.local.String())
	for _, d := range []*Daemon{first, second} {
		await(t, d, "named the cause", func(s tidepool.Status) bool { return len(s.Links) > 0 && hasProblem("other_questions")(s) })
	}
	if s := hub.Status(); hasProblem("other_questions")(s) {
		t.Errorf("a sound router is told to copy theirs: %v", s.Problems)
	}
}
