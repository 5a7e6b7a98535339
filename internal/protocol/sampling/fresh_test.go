package sampling

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestAJoinerIsOrphanedUnlessAMemberHasAnsweredItLateEnough(t *testing.T) {
	seed := wire.Peer{ID: 2, Addr: contactAt(1).Addr}
	for name, c := range map[string]struct {
		size            int
		after           time.Duration
		fresh, orphaned bool
	}{
		"at once":                 {12, time.Second, false, true},
		"soon, among a few":       {12, 3 * time.Second, false, false},
		"soon, among many":        {200, 3 * time.Second, false, true},
		"later, among many":       {200, 10 * time.Second, false, false},
		"later, by a fresh other": {12, time.Minute, true, true},
	} {
		s := samplerOf(Side{Size: c.size, Usual: c.size}, 0)
		s.SetSeeds([]wire.Address{seed.Addr})
		s.OnWelcome(seed, &wire.Welcome{Joined: true})
		s.env.Now += c.after
		s.OnWelcome(seed, &wire.Welcome{Joined: true, Fresh: c.fresh, Room: true})
		if s.Orphaned(0) {
			t.Errorf("%s: orphaned while its contact answers", name)
		}
		if s.Probe(seed.Addr, 0); s.Orphaned(0) != c.orphaned {
			t.Errorf("%s: orphaned should be %v", name, c.orphaned)
		}
	}
}

func TestAMemberWithoutRoomSettlesNoJoiner(t *testing.T) {
	seed := wire.Peer{ID: 2, Addr: contactAt(1).Addr}
	s := samplerOf(Side{Size: 20, Usual: 20}, 0)
	s.SetSeeds([]wire.Address{seed.Addr})
	for range 2 {
		s.OnWelcome(seed, &wire.Welcome{Joined: true})
		s.env.Now += 20 * time.Second
	}
	if s.Probe(seed.Addr, 0); !s.Orphaned(0) {
		t.Error("a joiner that a crowd has kept out may count itself alone")
	}
}
