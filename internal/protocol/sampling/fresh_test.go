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

// A third of its probes go to routers that crashed before it came. It would otherwise refuse for good if it outlived the rest within an epoch.
func TestDeadContactsDoNotKeepAJoinerOnAGoodLineFresh(t *testing.T) {
	for lostOneIn, fresh := range map[int]bool{100: false, 3: true} {
		s, member := samplerOf(Side{Size: 20, Usual: 20}, 0), wire.Peer{ID: 2, Addr: contactAt(1).Addr}
		welcome := wire.Welcome{Joined: true, Dialable: true, Room: true, Contacts: []wire.Contact{contactAt(2)}}
		s.OnWelcome(member, &welcome)
		for i := range 4 * settlingReplies {
			s.Probe(contactAt(2).Addr, 0)
			if s.Probe(member.Addr, 0); (i+1)%lostOneIn != 0 {
				s.OnWelcome(member, &welcome)
			}
			s.env.Now += time.Second / 2
		}
		if s.fresh != fresh {
			t.Errorf("with one reply in %d lost, it is fresh: %v", lostOneIn, s.fresh)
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
