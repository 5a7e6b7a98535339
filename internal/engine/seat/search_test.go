package seat

import (
	"testing"

	"tidepool.example/tidepool/internal/engine/wire"
)

func TestASweepIsOnlyAsWideAsItTakesToGetAFewReplies(t *testing.T) {
	for _, c := range []struct {
		replying    float64
		least, most int
	}{{0, widestSweep, widestSweep}, {0.1, widestSweep, widestSweep}, {0.33, 8, 12}, {1, 2, 4}} {
		var f search
		calls := 0
		for f.rounds = 1; f.rounds < 10; f.rounds++ {
			calls = f.width()
			f.noteRound(calls)
			f.replies += c.replying * float64(calls)
		}
		if calls < c.least || calls > c.most {
			t.Errorf("a round calls %d where %v of the contacts reply", calls, c.replying)
		}
	}
}

func TestAQueueThatHasGoneIsNotBelievedForGood(t *testing.T) {
	b := newHarness(1, 2)
	r := b.routers[0]
	b.routers[1].net.Tell(overlayTo(r), &wire.Knock{})
	b.take(0).deliver()
	for !r.net.Queued() {
		r.net.NoteTrip(schedule.Blur())
	}
	if r.testLine(); len(b.packets) > 0 {
		t.Fatal("it adds to a queue that replies have just shown")
	}
	b.wait(2 * schedule.Period)
	r.testLine()
	for len(b.packets) > 0 {
		b.take(0).deliver()
	}
	if r.net.Queued() {
		t.Error("the line still counts as queued")
	}
}
