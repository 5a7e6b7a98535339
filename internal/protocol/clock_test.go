package protocol

import (
	"testing"
	"time"
)

func clockError(n *Node, now Instant) time.Duration { return n.MeshTime(now).Sub(testStart.Add(now)) }

// vote has a peer agree with the node's mesh time, and show a wall clock that is off by so much.
func vote(n *Node, id NodeID, port uint16, skew time.Duration) {
	n.sampleClock(clockSample{origin{id, addressOf(testAddr(port))}, n.clock.offset, meshTime(testStart.Add(skew).UnixNano()), true, true})
}

func TestASurvivorLeavesTheTimeOfItsDeadPeer(t *testing.T) {
	w := joinersOf(t, 1, 1)
	w.hosts[0].skew, w.nodes[1] = time.Hour, nil
	w.run(testEpoch / 4)
	w.nodes[1] = bootTestNode(t, 102, w.hosts[1], Saved{}, testAddr(1))
	w.run(2 * testEpoch)
	if off := clockError(w.nodes[1], w.now); off < time.Hour-time.Second {
		t.Fatalf("the joiner is off by %v, and not on the founder's time", off)
	}
	w.nodes[0] = nil
	w.run(testEpoch / 2)
	if off := clockError(w.nodes[1], w.now); off.Abs() > time.Second {
		t.Errorf("alone with a right clock, it is off by %v", off)
	}
}

func TestAWrongClockLeftAloneKeepsTheTimeOfMany(t *testing.T) {
	n, h := newTestNode(t, 100)
	for port := range uint16(4) {
		vote(n, NodeID(port), port+1, 0)
	}
	h.skew = time.Hour
	runAlone(n, h, 2*testEpoch)
	if off := clockError(n, h.now); off != 0 {
		t.Errorf("it is off by %v", off)
	}
}

func TestARouterThatRestartsHasOneVote(t *testing.T) {
	n, _ := newTestNode(t, 100, testAddr(1))
	for run := range NodeID(3) {
		vote(n, run, 1, time.Hour)
	}
	if off := clockError(n, 0); off != 0 {
		t.Errorf("one wrong clock moved the time by %v", off)
	}
}

func TestFourRightClocksOverruleTwoWrongOnes(t *testing.T) {
	n, _ := newTestNode(t, 100, testAddr(1))
	for i, skew := range []time.Duration{time.Hour, time.Hour, 0, 0, 0} {
		vote(n, NodeID(i), uint16(i+1), skew)
	}
	if off := clockError(n, 0); off != 0 {
		t.Errorf("it is off by %v", off)
	}
}

func TestALeapOfMeshTimeVoidsWhatWasDatedBefore(t *testing.T) {
	n, h := newTestNode(t, 100)
	runAlone(n, h, 2*testEpoch+testEpoch/3)
	if r, _ := n.Latest(h.now); r == nil {
		t.Fatal("no answer before the leap")
	}
	h.skew = -testEpoch / 4
	runAlone(n, h, h.now+testEpoch/4)
	if r, _ := n.Latest(h.now); r != nil {
		t.Error("it serves an epoch that ended by the old time")
	}
	if n.history.cutIn(n.pass.epoch+1) != cutBriefly {
		t.Error("it is not in doubt for the epoch under way")
	}
}
