package mixing

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestAWatchCountsRoutersNotAddresses(t *testing.T) {
	const ward = 7
	at := func(id wire.NodeID, port uint16) wire.Peer { return wire.Peer{ID: id, Addr: wire.Address{Port: port}} }
	asExecutor := func(place uint8) []wire.Account { return []wire.Account{{Ward: ward, Place: place}} }
	for name, c := range map[string]struct {
		kind  watchKind
		words []word
		need  int
	}{
		"strangers at the family's addresses": {ofFamily, []word{{at(20, 1), nil}, {at(21, 2), nil}}, 2},
		"a stranger at a partner's address":   {ofPartner, []word{{at(20, 1), nil}}, 2},
		"one executor at two addresses":       {ofFamily, []word{{at(8, 2), asExecutor(0)}, {at(8, 3), asExecutor(0)}}, 1},
		"two executors at one address":        {ofFamily, []word{{at(8, 9), asExecutor(0)}, {at(9, 9), asExecutor(1)}}, 0},
		"a partner at another address":        {ofPartner, []word{{at(ward, 9), nil}}, 0},
	} {
		n := watch{kind: c.kind, about: ward, need: 2, unheard: familyOf(wire.Address{Port: 1}, wire.Executors{{Port: 2}, {Port: 3}})}
		for _, w := range c.words {
			n.take(w)
		}
		if n.need != c.need {
			t.Errorf("after %s, it needs %d more, want %d", name, n.need, c.need)
		}
	}
}
