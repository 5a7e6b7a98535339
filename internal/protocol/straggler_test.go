package protocol

import "testing"

// nodeInPass is a member of a small mesh at the start of a pass that must cover it, with one neighbour.
func nodeInPass(t *testing.T) (*Node, *recorder, origin) {
	t.Helper()
	n, h := newTestNode(t, 100)
	runAlone(n, h, 2*testEpoch)
	peer := origin{id: 101, addr: addressOf(testAddr(2))}
	n.addLink(peer)
	h.now = n.passStart(n.pass.epoch + 1)
	n.size = 8
	n.advance(h.now)
	return n, h, peer
}

func TestALateNodeRaisesTheAlarmIfItsHolderDies(t *testing.T) {
	n, h, holder := nodeInPass(t)
	p := n.pass
	p.phase = phaseAside
	n.onOffer(holder, &offer{pass: p.tag(), phase: phaseOpen, holds: true, questions: uint32(p.revision.Digest), wave: wave{id: 1}})
	if n.step(); !p.held() || p.alarm != ReasonNone {
		t.Fatalf("with a live holder, held is %v and the alarm %q", p.held(), p.alarm)
	}
	if runAlone(n, h, p.start+n.schedule.part(3)); p.alarm != ReasonStraggler {
		t.Errorf("after the holder's death the alarm is %q", p.alarm)
	}
}

func TestACutInAPassCallsOffAResultThatLacksSomeone(t *testing.T) {
	for lately, want := range map[float64]Reason{0: ReasonNone, 1: ReasonStraggler} {
		n, _, peer := nodeInPass(t)
		n.now++
		n.proveCut(&outage{origin: peer, slot: n.flood.slot, telling: true}, false)
		n.pass.outcome.message = &resultMessage{standing: standing{lately: lately}}
		if n.pass.stepResult(); n.pass.alarm != want {
			t.Errorf("with %v lost the alarm is %q", lately, n.pass.alarm)
		}
	}
}

func TestAPauseOfBothEndsDoesNotExplainALongerSilence(t *testing.T) {
	n, _, peer := nodeInPass(t)
	pause, cut := n.schedule.part(5), n.schedule.part(14)
	o := n.openOutage(peer, n.now)
	n.stalls = []stall{{n.now, n.now + pause}}
	n.now += pause + cut
	o.last = n.now
	n.endOutage(peer, &ping{sent: n.stamp(), reply: true, stalled: true, frozen: n.inFrozenUnits(pause)})
	if got := n.history.at(n.flood.slot).cut; got == cutNone {
		t.Error("no cut was proved")
	}
}

func TestANodeOnASideOfTwoDoesNotLeaveItselfOut(t *testing.T) {
	n, _, peer := nodeInPass(t)
	n.addLink(peer)
	n.history.markCut(n.flood.slot-2, n.flood.slot-1, cutAlone)
	for size, want := range map[uint32]entry{2: entryDoubt, 3: entryOut} {
		if n.size = size; n.entryInto(n.pass.epoch, wave{id: 1}) != want {
			t.Errorf("with one link on a side of %d it does not enter as %v", size, want)
		}
	}
	n.size = 2
	n.addLink(origin{id: 102, addr: addressOf(testAddr(3))})
	if got := n.entryInto(n.pass.epoch, wave{id: 1}); got != entryOut {
		t.Errorf("with two links it enters as %v", got)
	}
}
