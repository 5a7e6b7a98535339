package protocol

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestARouterThatLosesItsLastLinkTakesTheFullHubThatHasJustAnswered(t *testing.T) {
	questions, err := mesh.ParseQuestions([]byte("[fields.x]\ntype = 'number'\n"))
	if err != nil {
		t.Fatal(err)
	}
	n := New(Config{ID: 1, Epoch: time.Minute, Revisions: []*mesh.Revision{{Questions: questions, Digest: 1}}}, unheard{}, 0)
	links, hub := []wire.Peer{numberedPeer(0), numberedPeer(1)}, numberedPeer(2)
	for _, peer := range links {
		n.presence.Pick(peer, true)
	}
	n.onWelcome(hub, &wire.Welcome{
		Nonce: n.sampler.Probe(hub.Addr, 0), Questions: n.revisions.Questions(n.coming().epoch),
		Mesh: time.Duration(n.env.Mesh()).Milliseconds(), Joined: true, Dialable: true,
	})
	for i, peer := range links {
		if n.presence.Linked(hub.ID) {
			t.Fatalf("it took a full hub with %d links left", len(links)-i)
		}
		n.presence.OnBeat(peer, &wire.Beat{Bye: true})
	}
	if !n.presence.Linked(hub.ID) {
		t.Error("it has no link, though a hub answered in this slot")
	}
}
