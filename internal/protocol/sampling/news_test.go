package sampling

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// Its table may have outgrown the count that it was given, so that it takes the mesh for large.
func TestAJoinerKeepsEachAddressThatItIsTold(t *testing.T) {
	s := samplerOf(Side{Size: 2000, Usual: 2000}, 0)
	s.OnWelcome(wire.Peer{ID: 2, Addr: contactAt(1).Addr}, &wire.Welcome{Joined: true, Hint: wire.Hint{Hops: 2, Addr: contactAt(2).Addr}})
	s.OnBeat(contactAt(3).Addr, &wire.Beat{Dialable: true, News: []wire.Contact{contactAt(4)}, Hint: wire.Hint{Hops: 2, Addr: contactAt(5).Addr}})
	if s.Count() != 4 {
		t.Errorf("its contacts are %v", s.Contacts())
	}
}
