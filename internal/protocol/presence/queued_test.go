package presence

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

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

// The first flood of an election is prompt, and the later ones fill the queues.
func TestAQueueShowsThatBuildsUpWithinASlot(t *testing.T) {
	for _, c := range []struct {
		lateFrom []int
		queued   bool
	}{{[]int{0, 1, 2}, true}, {[]int{0, 1, 0, 1}, false}} {
		e := env.New(1, time.Minute, nil, 0)
		e.NoteTrip(60 * time.Millisecond)
		e.BeginSlot(4, false, false)
		p := New(&e, nil)
		p.slot = e.Schedule.SlotAt(e.Mesh())
		for id := range wire.NodeID(4) {
			p.links = append(p.links, link{Peer: wire.Peer{ID: id + 2}})
			p.noteLateness(&p.links[id], 0, p.phase())
		}
		sent := p.phase()
		e.Now += 300 * time.Millisecond
		for _, i := range c.lateFrom {
			p.noteLateness(&p.links[i], 0, sent)
		}
		if e.BackedOff() != c.queued {
			t.Errorf("after late beats from links %v, a queue shows: %v", c.lateFrom, !c.queued)
		}
	}
}
