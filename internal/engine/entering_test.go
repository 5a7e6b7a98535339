package engine

import (
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/coverage"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

type idleHost struct{}

func (idleHost) Send(netip.AddrPort, protocol.NodeID, []byte) {}
func (idleHost) Wall() (time.Time, bool)                      { return time.Unix(1_800_000_000, 0), true }
func (idleHost) Serving(*protocol.Result)                     {}

// A keeper drops a doubt without a record as malformed, and its router is then neither held nor doubted.
func TestARouterThatComesIntoDoubtWithinAWindowSendsItsRecord(t *testing.T) {
	file, err := mesh.Parse(mesh.Reference(2, 48*time.Second, mesh.Key{1}))
	if err != nil {
		t.Fatal(err)
	}
	n := New(protocol.Config{ID: 1, Epoch: file.Epoch, Step: file.Epoch / 12, Revisions: []*mesh.Revision{file.Revision}}, idleHost{}, 0)
	s, now, p := n.env.Schedule, n.env.Mesh, n.env.Current()+1
	inDoubt := coverage.NewLog(s, now.Add(-3*s.Epoch))
	inDoubt.Prove(s, wire.Ring{Pass: p - 1}, now)

	n.log = inDoubt
	n.log.Paused(s, now, s.Part(2))
	m := rooms{n}.Draft(p)
	if (rooms{n}).Refresh(p, &m); m.Entry.Standing != wire.Out {
		t.Fatalf("after a long pause it enters %+v", m.Entry)
	}
	n.log = inDoubt // as when its excuse lapses
	if (rooms{n}).Refresh(p, &m); m.Entry.Standing != wire.InDoubt || !n.wellFormed(&m.Entry) {
		t.Errorf("without that it enters %+v", m.Entry)
	}
}
