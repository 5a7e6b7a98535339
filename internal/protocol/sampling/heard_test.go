package sampling

import (
	"maps"
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// byPort counts the packets to each.
type byPort map[uint16]int

func (b byPort) Send(to netip.AddrPort, _ wire.NodeID, _ []byte) { b[to.Port()]++ }

func TestAHemmedRouterAsksAgainWhomItHasLatelyHeard(t *testing.T) {
	for _, routers := range []int{100, 100_000} {
		asksAgainAmong(t, routers)
	}
}

func asksAgainAmong(t *testing.T, routers int) {
	t.Helper()
	const longAgo, answering, mute = 1, 2, 3
	sent := byPort{}
	e := env.New(1, time.Minute, sent, time.Hour)
	s := New(&e, Side{Size: routers, Usual: routers}, nil)
	var h Heard
	h.Note(&s, contactAt(longAgo).Addr, &wire.Meet{})
	e.Now += time.Minute
	h.Note(&s, contactAt(answering).Addr, &wire.Meet{})
	h.Note(&s, contactAt(mute).Addr, &wire.Probe{})
	for _, hemmed := range []bool{false, true, true} {
		h.BeginSlot(&s, hemmed, false)
		for range 50 {
			e.Now += e.Schedule.SlotLength() / 50
			if h.Step(&s); sent[answering] > 0 {
				h.Note(&s, contactAt(answering).Addr, &wire.Welcome{})
			}
		}
		want := byPort{}
		if hemmed {
			want = byPort{answering: 1, mute: heardAsks}
		}
		if !maps.Equal(sent, want) {
			t.Errorf("hemmed is %v: it has sent %v, not %v", hemmed, sent, want)
		}
	}
}
