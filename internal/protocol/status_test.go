package protocol

import (
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestARouterIsToldOfNATOnlyOnceChecksHaveFailed(t *testing.T) {
	for linked, want := range map[bool]string{false: "not yet known", true: "behind NAT"} {
		n := newUnheard(t, Saved{Memory: Memory{Epoch: 59_999_990, Count: 10}, Contacts: []Contact{{Addr: numberedPeer(0).Addr.AddrPort()}}})
		for n.env.Now < 20*time.Second {
			if n.Tick(n.NextTick()); linked {
				n.presence.OnBeat(numberedPeer(0), &wire.Beat{Slot: uint16(n.presence.Slot()), Picked: true, HeardYou: true})
			}
		}
		if got := n.Status(n.env.Now).NotMixing; !strings.Contains(got, want) {
			t.Errorf("with a link to check by: %v, it says %q", linked, got)
		}
	}
}
