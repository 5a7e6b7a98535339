package meshtime

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestARunIsSharedOnOneTimeAndEndsAtALeap(t *testing.T) {
	const now = uint64(right / Time(time.Second))
	var c Clock
	for peer, mesh := range []Time{right, right, right - hour} {
		s := sample(peer, mesh, right)
		s.Backing = wire.Backing{Routers: 1, Run: wire.Run{Since: now - 100 - 100*uint64(peer), Before: 5 + uint64(peer), Lead: 30 - uint64(peer)}}
		c.Add(s)
	}
	if c.Steer(View{Schedule: minute}); c.Run() != (Run{Since: now - 200, Before: 6, Lead: 30}) {
		t.Errorf("its peers gave it %+v", c.Run())
	}
	if c.Leap(Rival{Lead: -time.Hour}, 0); c.Run() != (Run{Since: now - 3600, Before: now - 200, Lead: 3601}) {
		t.Errorf("a leap back gave %+v", c.Run())
	}
	if c.Leap(Rival{Lead: -time.Hour}, 0); c.Run() != (Run{Since: now - 7200}) {
		t.Errorf("a leap from a time that no peer kept gave %+v", c.Run())
	}
}
