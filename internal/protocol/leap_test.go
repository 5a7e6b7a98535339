package protocol

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

func newUnheard(t *testing.T, saved Saved) *Node {
	t.Helper()
	questions, err := mesh.ParseQuestions([]byte("[fields.x]\ntype = 'number'\n"))
	if err != nil {
		t.Fatal(err)
	}
	return New(Config{ID: 1, Epoch: time.Minute, Revisions: []*mesh.Revision{{Questions: questions, Digest: 1}}, Saved: saved}, unheard{}, 0)
}

// A router of a minority first hears of another time just after an epoch of that time has begun.
// If a peer has told it so by leaping, its side may have been in touch with the mesh since before.
func TestARouterThatFollowsALeapDoubtsTheEpochThatHasJustBegun(t *testing.T) {
	for _, follows := range []bool{false, true} {
		n := newUnheard(t, Saved{})
		n.presence.Answered(0)
		for n.env.Now < time.Minute || time.Duration(n.env.Mesh())%(30*time.Second)/time.Second != 2 {
			n.Tick(n.env.Now + time.Second/2)
			n.presence.Answered(n.env.Now)
		}
		n.memory, n.dispute.since = Memory{Count: 3, Usual: 30, MinorityOf: 30}, n.env.Now
		n.outcome(n.env.Schedule.Ended(n.env.Mesh())).result = &Result{}
		if follows {
			n.onPoll(numberedPeer(0), wire.PollLeapt)
		}
		n.leap(meshtime.Rival{Kept: true, Lead: time.Hour})
		if begun := n.env.Schedule.Ended(n.env.Mesh()) + 2; n.presence.Forgot(begun) != follows {
			t.Errorf("with follows set to %v, it is in doubt: %v", follows, !follows)
		}
	}
}
