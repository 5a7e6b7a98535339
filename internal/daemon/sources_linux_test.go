package daemon

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/fleet"
)

// All of 127/8 is local on Linux, and left alone the kernel sends from 127.0.0.1: a router with many addresses.

func TestPeerHearsBackFromTheAddressThatItDialed(t *testing.T) {
	t.Parallel()
	hub := run(t, Config{Listen: ":0"})
	dialed := fmt.Sprintf("127.0.0.9:%d", hub.wire.socket.local.Port())
	joiner := run(t, Config{Join: []string{dialed}})
	await(t, joiner, "completed a pass linked to "+dialed, func(s tidepool.Status) bool {
		return slices.Equal(s.Links, []string{dialed}) && s.LastPass != nil && s.LastPass.Entered
	})
}

func TestContactThatListsItsOwnSecondAddressKnowsItForItsOwn(t *testing.T) {
	t.Parallel()
	free, err := fleet.FreeAddress()
	if err != nil {
		t.Fatal(err)
	}
	port := netip.MustParseAddrPort(free).Port()
	d := run(t, Config{Listen: fmt.Sprintf(":%d", port), Join: []string{fmt.Sprintf("127.0.1.1:%d", port)}})
	await(t, d, "reached itself", func(s tidepool.Status) bool { return strings.Contains(fmt.Sprint(s.Problems), "in no mesh yet") })
	found(t, d)
	await(t, d, "was counted", isCounted)
}

func TestSocketSendsFromAGivenAddressWhileTheRouterHasIt(t *testing.T) {
	for _, network := range []string{"udp", "udp4"} {
		listen := func(address string) *socket {
			s, err := listenUDP(network, address)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { s.close() })
			s.wakeIn(time.Minute)
			return s
		}
		router, peer, buffer := listen(":0"), listen("127.0.0.1:0"), make([]byte, 8)
		second := netip.MustParseAddr("127.0.0.9")
		err := peer.send(netip.Addr{}, netip.AddrPortFrom(second, router.local.Port()), []byte("hi"))
		if got := router.read(buffer); err != nil || got.To.Addr() != second || got.From != peer.local {
			t.Fatalf("%s: %v, read %+v", network, err, got)
		}
		for from, want := range map[string]string{"127.0.0.9": "127.0.0.9", "203.0.113.1": "127.0.0.1"} {
			err := router.send(netip.MustParseAddr(from), peer.local, []byte("hi"))
			if got := peer.read(buffer).From.Addr().String(); err != nil || got != want {
				t.Errorf("%s from %s: %v, came from %s", network, from, err, got)
			}
		}
	}
}

func TestSourcesTakeTurnsAndExpire(t *testing.T) {
	s, local := newSources(8000), netip.MustParseAddr("127.0.0.9")
	peer := netip.AddrPortFrom(local, 1)
	s.note(sighting{peer, 0}, local)
	for _, try := range []struct {
		at   time.Duration
		kept bool
	}{{500, true}, {600, true}, {2000, true}, {2000, true}, {2100, false}, {2100, false}, {2200, true}, {8100, false}, {8200, false}} {
		if got := s.toward(peer, try.at); (got == local) != try.kept {
			t.Errorf("at %d it is sent to from %v", try.at, got)
		}
	}
}
