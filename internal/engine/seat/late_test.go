package seat

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/wire"
)

func TestOnlyLateRepliesFromALargerRingKeepARingFromSettling(t *testing.T) {
	for name, c := range map[string]struct {
		trip     time.Duration
		routers  uint32
		rivalled bool
	}{
		"late, from a larger ring":  {20 * time.Second, 12, true},
		"late, from its own":        {20 * time.Second, 9, false},
		"within a pass":             {3 * time.Second, 12, false},
		"a recording from long ago": {time.Hour, 12, false},
	} {
		b := newHarness(1)
		r := b.routers[0]
		if r.NoteLate(2, c.trip, c.routers); r.Rivalled() != c.rivalled {
			t.Errorf("%s: rivalled is %v", name, !c.rivalled)
		}
		if b.wait(schedule.Epoch); r.Rivalled() {
			t.Errorf("%s: it is still rivalled an epoch later", name)
		}
	}
}

func TestARingDoesNotSettleWhileMoreRoutersReplyLateThanItHas(t *testing.T) {
	r := newHarness(1).routers[0]
	for from := range wire.ID(r.Ring().Size + 1) {
		if r.Rivalled() {
			t.Fatalf("%d routers have held it back", from)
		}
		r.NoteLate(2+from, 20*time.Second, 0)
		r.NoteLate(2+from, 20*time.Second, 0)
	}
	if !r.Rivalled() {
		t.Error("it may settle")
	}
}
