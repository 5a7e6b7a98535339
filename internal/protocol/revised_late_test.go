package protocol

import (
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// hermit is the host of a router that has no peer.
type hermit struct{ now Instant }

func (*hermit) Send(netip.AddrPort, NodeID, []byte) {}
func (*hermit) Serving(*Result)                     {}
func (h *hermit) Wall() (time.Time, bool)           { return time.Unix(1_800_000_000, 0).Add(h.now), true }

func TestARouterThatARevisionReachedLateRefusesAResultThatCountsIt(t *testing.T) {
	file, err := mesh.Load("labeltest/testdata/mesh.toml")
	if err != nil {
		t.Fatal(err)
	}
	h := &hermit{}
	n := New(Config{ID: 1, Epoch: time.Minute, Revisions: []*mesh.Revision{file.Revision}}, h, h.now)
	for n.newest(h.now) == nil {
		if h.now = n.NextTick(); h.now > 4*time.Minute {
			t.Fatal("the router has no answer")
		}
		n.Tick(h.now)
	}
	o := n.newest(h.now)
	for revised, want := range map[bool]Reason{false: ReasonNone, true: ReasonRevisedLate} {
		n.passes[o.epoch&1].dissent.revised = revised
		if got := n.objection(o.result, o.message, o, true); got != want {
			t.Errorf("revised %v: it objects %v", revised, got)
		}
	}
}
