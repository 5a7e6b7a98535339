package protocol

import (
	"net/netip"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

func newUnheard(t *testing.T, saved Saved) *Node {
	t.Helper()
	return newOn(t, unheard{}, saved)
}

func newOn(t *testing.T, host Host, saved Saved) *Node {
	t.Helper()
	questions, err := mesh.ParseQuestions([]byte("[fields.x]\ntype = 'number'\n"))
	if err != nil {
		t.Fatal(err)
	}
	return New(Config{ID: 1, Epoch: time.Minute, Revisions: []*mesh.Revision{{Questions: questions, Digest: 1}}, Saved: saved}, host, 0)
}

// leapTold keeps the last probe that tells of a leap.
type leapTold struct {
	unheard
	probe *wire.Probe
}

func (*leapTold) Wall() (time.Time, bool) { return time.Time{}, false }

func (h *leapTold) Send(_ netip.AddrPort, _ NodeID, payload []byte) {
	if m, ok := wire.Decode(payload).(*wire.Probe); ok && m.Poll == wire.PollLeapt {
		h.probe = m
	}
}

// leapAfter has a router of a minority first hear of another time some seconds after an epoch of that time has begun, by a peer's leap or by itself.
// It leaps a slot later, and tells its peers.
func leapAfter(t *testing.T, seconds time.Duration, heard *wire.Probe) (doubts bool, told *wire.Probe) {
	t.Helper()
	host := &leapTold{}
	n := newOn(t, host, Saved{})
	runTo := func(seconds time.Duration) {
		for n.env.Now < time.Minute || time.Duration(n.env.Mesh())%(30*time.Second)/time.Second != seconds {
			n.Tick(n.env.Now + time.Second/2)
			n.presence.Answered(n.env.Now)
		}
	}
	runTo(seconds)
	if n.dispute.since = n.env.Now; heard != nil {
		n.onProbe(numberedPeer(0), heard)
	}
	runTo(seconds + 5)
	n.memory = Memory{Count: 3, Usual: 30, MinorityOf: 30}
	n.outcome(n.env.Schedule.Ended(n.env.Mesh())).result = &Result{}
	n.sampler.NoteCaller(numberedPeer(1).Addr)
	n.env.GrantMore(meshtime.Electorate)
	if n.leap(meshtime.Rival{Kept: true, Lead: time.Hour}); host.probe == nil {
		t.Fatal("it has told nobody")
	}
	return n.presence.Forgot(n.env.Schedule.Ended(n.env.Mesh()) + 2), host.probe
}

// Its side may have been in touch with the mesh since before that epoch, however many have followed each other since.
func TestARouterThatFollowsALeapDoubtsTheEpochThatHasJustBegun(t *testing.T) {
	_, told := leapAfter(t, 20, nil) // any that has waited for a slot
	for seconds := time.Duration(2); seconds < 15; seconds += 5 {
		var doubts bool
		if doubts, told = leapAfter(t, seconds, told); !doubts {
			t.Errorf("after %d s it takes itself for cut off when the epoch began", seconds)
		}
	}
}

func TestASideThatMetAnotherTimeDuringAnEpochIsOutOfIt(t *testing.T) {
	var told *wire.Probe
	for seconds := time.Duration(2); seconds < 15; seconds += 5 {
		var doubts bool
		if doubts, told = leapAfter(t, seconds, told); doubts {
			t.Errorf("after %d s it is in doubt", seconds)
		}
	}
}

func TestARouterThatFollowsAPeerWhoGivesNoMomentDoubtsThatEpochToo(t *testing.T) {
	_, told := leapAfter(t, 20, nil)
	told.Met = 0
	if doubts, _ := leapAfter(t, 2, told); !doubts {
		t.Error("it takes itself for cut off when the epoch began")
	}
}

func TestALeapOfLongAgoDatesNoLaterDispute(t *testing.T) {
	n, leapt := newUnheard(t, Saved{}), &wire.Probe{Poll: wire.PollLeapt, Met: 1}
	for _, now := range []time.Duration{time.Minute, 5 * time.Minute} {
		n.env.Now, n.dispute.since, n.dispute.rounds = now, now, 1
		n.noteLeap(leapt)
		n.onPoll(numberedPeer(0), leapt.Poll)
		if ago := now - n.metOtherTime(); ago > time.Second {
			t.Errorf("its side met the other time %v ago", ago)
		}
	}
}
