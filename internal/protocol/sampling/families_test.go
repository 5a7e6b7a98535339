package sampling

import (
	"net/netip"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestHowManyRoutersTheContactsAre(t *testing.T) {
	ports := []string{"192.0.2.1:1", "192.0.2.1:2", "192.0.2.2:1", "192.0.2.2:2"}
	for name, c := range map[string]struct {
		contacts        []string
		saved           bool
		answering, want int
	}{
		"nodes that share machines":     {ports, false, 1, 4},
		"the same, after a restart":     {ports, true, 2, 4},
		"saved links behind NAT":        {ports, true, 1, 2},
		"one peer and itself, on twice": {[]string{"192.0.2.1:1", "[2001:db8::1]:1", "[2001:db8::2]:1"}, false, 3, 1},
	} {
		var s Sampler
		for i, text := range c.contacts {
			if s.contacts.put(i, wire.Contact{Addr: wire.AddressOf(netip.MustParseAddrPort(text))}); i >= c.answering {
				s.contacts.all[i].state++
			}
		}
		if got := s.Routers(c.saved); got != c.want {
			t.Errorf("%s: %d routers, want %d", name, got, c.want)
		}
	}
}
