package protocol

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestOnlyARemoteDependantRenewsItsStandIn(t *testing.T) {
	for _, c := range []struct {
		from   NodeID
		remote bool
		until  EpochID
	}{{7, true, 9 + standInPasses}, {7, false, 10}, {8, true, 10}} {
		n := Node{overlay: overlay{dependant: dependant{id: 7, until: 10}}}
		if n.renewStandIn(&pass{epoch: 9}, wire.Peer{ID: c.from}, &wire.Reserve{Remote: c.remote}); n.overlay.dependant.until != c.until {
			t.Errorf("%+v: the term ends with %d", c, n.overlay.dependant.until)
		}
	}
}
