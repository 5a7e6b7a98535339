package presence

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestARouterThatWasAloneUntilTheEpochBegan(t *testing.T) {
	for _, c := range []struct {
		name   string
		winner string
		after  time.Duration
		heard  bool
		want   Verdict
	}{
		{"back at once from a poor line", "a", time.Second / 2, true, In},
		{"back at once from silence", "a", time.Second / 2, false, In},
		{"back late from a poor line", "a", 2 * time.Second, true, Doubt},
		{"back late from silence", "a", 2 * time.Second, false, Out},
		{"back at once on another side", "b", time.Second / 2, true, Doubt},
	} {
		p, epoch := seen("00666666666666")
		first, measure := slotIn(p.slot, 0), p.History(p.slot)
		for slot := first; slot < first+beforeEpoch; slot++ {
			p.tags[slot%keptSlots], *p.evidenceOf(slot) = history("b")[0], evidence{asked: searchAsks, heard: c.heard}
		}
		slot, tag := first+beforeEpoch, history(c.winner)[0]
		p.env.Now, p.tags[slot%keptSlots] = p.env.Clock.Instant(p.env.Schedule.SlotStart(slot))+c.after, tag
		p.notePrompt(slot, wire.Rank(tag))
		own := p.Testimony(epoch, false)
		if got := Judge(&own, &measure, Hearing{}); got != c.want {
			t.Errorf("%s: the verdict is %d, want %d", c.name, got, c.want)
		}
	}
}
