package protocol

import (
	"errors"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

func newUnheard(t *testing.T, saved Saved) *Node {
	t.Helper()
	questions, err := mesh.ParseQuestions([]byte("[fields.x]\ntype = 'number'\n"))
	if err != nil {
		t.Fatal(err)
	}
	return New(Config{ID: 1, Epoch: time.Minute, Revisions: []*mesh.Revision{{Questions: questions, Digest: 1}}, Saved: saved}, unheard{}, 0)
}

// doubtsAfterALeap has a router of a minority first hear of another time some seconds after an epoch of that time has begun, and leap.
func doubtsAfterALeap(t *testing.T, seconds time.Duration, follows bool) bool {
	t.Helper()
	n := newUnheard(t, Saved{})
	for n.env.Now < time.Minute || time.Duration(n.env.Mesh())%(30*time.Second)/time.Second != seconds {
		n.Tick(n.env.Now + time.Second/2)
		n.presence.Answered(n.env.Now)
	}
	n.memory, n.dispute.since = Memory{Count: 3, Usual: 30, MinorityOf: 30}, n.env.Now
	n.outcome(n.env.Schedule.Ended(n.env.Mesh())).result = &Result{}
	if follows {
		n.onPoll(numberedPeer(0), wire.PollLeapt)
	}
	n.leap(meshtime.Rival{Kept: true, Lead: time.Hour})
	return n.presence.Forgot(n.env.Schedule.Ended(n.env.Mesh()) + 2)
}

// If a peer has told it so by leaping, its side may have been in touch with the mesh since before.
func TestARouterThatFollowsALeapDoubtsTheEpochThatHasJustBegun(t *testing.T) {
	for _, follows := range []bool{false, true} {
		if doubtsAfterALeap(t, 2, follows) != follows {
			t.Errorf("with follows set to %v, it is in doubt: %v", follows, !follows)
		}
	}
}

// That peer has waited for a slot, after following one that had waited as long.
func TestOpenARouterThatFollowsAFollowerDoubtsThatEpochToo(t *testing.T) {
	var failure error
	if !doubtsAfterALeap(t, 8, true) {
		failure = errors.New("it takes itself for cut off when the epoch began")
	}
	testenv.KnownBug(t, 2338, failure)
}
