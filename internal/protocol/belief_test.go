package protocol

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// All that a joiner was told of fail at once. When they are back, it still cannot know which other joiners ran meanwhile.
func TestAnOrphanBelievesNoCountOfAnEpochThatEndedBeforeItFoundTheMesh(t *testing.T) {
	const peers = 8
	n := newUnheard(t, Saved{Outsider: true, Contacts: []Contact{{Addr: numberedPeer(0).Addr.AddrPort()}}})
	meet := func() {
		for i := range peers {
			from := numberedPeer(i)
			n.onWelcome(from, &wire.Welcome{
				Nonce: n.sampler.Probe(from.Addr, 0), Questions: n.revisions.Questions(n.coming().epoch),
				Mesh: time.Duration(n.env.Mesh()).Milliseconds(), Joined: true, Dialable: true, Room: true,
			})
		}
	}
	meet()
	for n.env.Now < 2*time.Minute+time.Second {
		n.Tick(n.NextTick())
	}
	if !n.orphaned() {
		t.Fatal("it is no orphan")
	}
	meet()
	if e := n.env.Schedule.Ended(n.env.Mesh()); (parts{n}).Believes(e, peers) || !(parts{n}).Believes(e+1, peers) {
		t.Errorf("it believes a count of the last epoch: %v, and of the next: %v", parts{n}.Believes(e, peers), parts{n}.Believes(e+1, peers))
	}
}
