package overlay_test

import (
	"testing"

	"tidepool.example/tidepool/internal/engine/overlay/overlaytest"
)

func TestLateRepliesMakePacketsDearOnlyInAStalledRing(t *testing.T) {
	for name, c := range map[string]struct {
		stalled       bool
		promptPerLate int
		dear          bool
	}{
		"a ring that goes on": {false, 1, false},
		"a slow peer":         {true, 9, false},
		"some slow machines":  {true, 2, true},
	} {
		r := overlaytest.New(1).Add(1)
		r.Net.Stalled = c.stalled
		for range 10 {
			r.Net.NoteTrip(r.Env.Blur())
			for range c.promptPerLate {
				r.Net.NoteTrip(r.Env.Blur() / 10)
			}
		}
		afforded := 0
		for afforded < 1000 && r.Net.AffordCall() {
			afforded++
		}
		if dear := afforded < 20; dear != c.dear || afforded == 0 {
			t.Errorf("with %s it affords %d packets", name, afforded)
		}
		if r.Env.Now += r.Env.Part(4); r.Net.Congested() {
			t.Errorf("with %s it stays congested without a late reply", name)
		}
	}
}
