package revision

import (
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// asks counts the requests for documents, by the port that they go to.
type asks map[uint16]int

func (a asks) Send(to netip.AddrPort, _ wire.NodeID, payload []byte) {
	if m, ok := wire.Decode(payload).(*wire.Catalog); ok && len(m.Want) > 0 {
		a[to.Port()]++
	}
}

// Across a one-way cut, peers offer a revision and never hear the request.
func TestSourcesThatDoNotDeliverHoldUpNoOther(t *testing.T) {
	const deaf = 10
	sent, shelf, offer := asks{}, shelfOf(), shelfOf(signed("a", 1, now)).Catalog()
	e, c := env.New(1, time.Minute, sent, 0), Courier{}
	var last wire.Peer
	for port := uint16(1); port <= deaf+1; port++ {
		last = wire.Peer{ID: wire.NodeID(port), Addr: wire.Address{Port: port}}
		c.OnCatalog(&e, shelf, last, offer)
	}
	for heard := 1; e.Now < time.Minute/3; e.Now += time.Second { // the first request is lost
		if c.Step(&e, shelf); sent[deaf+1] > heard {
			heard = sent[deaf+1]
			c.OnFragment(last.ID)
		}
	}
	if sent[deaf+1] < 9 {
		t.Errorf("the one source that delivers is not kept to: %v", sent)
	}
}

func TestEachOfferIsAnsweredAtOnceAndAFragmentEarnsSeveralTries(t *testing.T) {
	const peers = 10
	sent, shelf, offer := asks{}, shelfOf(), shelfOf(signed("a", 1, now)).Catalog()
	e, c := env.New(1, time.Minute, sent, 0), Courier{}
	for port := uint16(1); port <= peers; port++ {
		if c.OnCatalog(&e, shelf, wire.Peer{ID: wire.NodeID(port), Addr: wire.Address{Port: port}}, offer); sent[port] != 1 {
			t.Fatalf("offer %d has to wait: %v", port, sent)
		}
	}
	c.OnFragment(1)
	for range 2 * triesInARow {
		e.Now += 5 * time.Second
		c.Step(&e, shelf)
	}
	if sent[1] != 1+triesInARow {
		t.Errorf("after one fragment from the first peer, the requests are %v", sent)
	}
}
