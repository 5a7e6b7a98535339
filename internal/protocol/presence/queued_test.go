package presence

import "testing"

func TestAFewRepliesBehindAQueueProveNoPoorLine(t *testing.T) {
	for _, c := range []struct {
		replied      uint8
		queued, vain bool
	}{{4, false, true}, {4, true, false}, {0, true, true}} {
		if v := (evidence{asked: 40, probes: 33, replied: c.replied, queued: c.queued}); v.inVain() != c.vain {
			t.Errorf("%+v: in vain is %v", c, v.inVain())
		}
	}
}

func TestOneSilentSlotBesideAQueueProvesNothing(t *testing.T) {
	for _, c := range []struct {
		company      uint32
		queued, lost bool
	}{{0b1011, true, true}, {0b1011, false, false}, {0b0011, true, false}} {
		p := Presence{slot: 100, company: c.company}
		for i := range p.tags {
			p.tags[i] = leastTag | firm
		}
		if p.evidenceOf(99).queued = c.queued; p.lostToAQueue(98) != c.lost {
			t.Errorf("%+v: the slot is put down to the queue: %v", c, !c.lost)
		}
	}
}

// A queue that drops packets after 200 ms makes no beat late enough to swamp a router. In an election, every router behind it would send 100 probes.
func TestAShortQueueHoldsUpASounding(t *testing.T) {
	p, _ := seen("66666666666666")
	if p.heldUp() {
		t.Fatal("a calm router is held up")
	}
	if p.env.NoteQueue(); !p.heldUp() {
		t.Error("it sounds into the queue")
	}
}
