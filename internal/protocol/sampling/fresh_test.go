package sampling

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestAJoinerIsOrphanedUnlessAMemberHasAnsweredItLateEnough(t *testing.T) {
	seed := wire.Peer{ID: 2, Addr: contactAt(1).Addr}
	for name, c := range map[string]struct {
		size, lost      int
		after           time.Duration
		fresh, orphaned bool
	}{
		"at once":                   {12, 0, time.Second, false, true},
		"soon, among a few":         {12, 0, 3 * time.Second, false, false},
		"soon, among many":          {200, 0, 3 * time.Second, false, true},
		"later, among many":         {200, 0, 10 * time.Second, false, false},
		"later, by a fresh other":   {12, 0, time.Minute, true, true},
		"later, amid loss":          {12, 30, 20 * time.Second, false, true},
		"an epoch later, amid loss": {12, 30, time.Minute, false, false},
	} {
		s := samplerOf(Side{Size: c.size, Usual: c.size}, 0)
		s.SetSeeds([]wire.Address{seed.Addr})
		for range settlingReplies {
			s.OnWelcome(seed, &wire.Welcome{Joined: true})
		}
		for range c.lost {
			s.Probe(seed.Addr, 0)
		}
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
	for range 2 * settlingReplies {
		s.OnWelcome(seed, &wire.Welcome{Joined: true})
		s.env.Now += 20 * time.Second
	}
	if s.Probe(seed.Addr, 0); !s.Orphaned(0) {
		t.Error("a joiner that a crowd has kept out may count itself alone")
	}
}
