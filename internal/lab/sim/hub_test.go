package sim

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// hubWatch looks at node 0's status after each tick, once the launch is an epoch past.
type hubWatch struct {
	Protocol
	looks, overloaded int
}

type watchedHub struct {
	*member
	watch *hubWatch
}

func (w *hubWatch) Start(boot Boot, host *Host, now time.Duration) Process {
	if boot.Node != 0 {
		return w.Protocol.Start(boot, host, now)
	}
	boot.KeepsDisk = false
	return watchedHub{w.Protocol.Start(boot, host, now).(*member), w}
}

func (h watchedHub) Tick(now time.Duration) {
	if h.member.Tick(now); h.shard.now < h.shard.plan.Epoch {
		return
	}
	if h.watch.looks++; h.node.Status(now).Overloaded {
		h.watch.overloaded++
	}
}

func TestACalmHubDoesNotSayThatItIsOverloaded(t *testing.T) {
	t.Parallel()
	f := openBug{file: "testdata/cases/hub-outgrows-255-links", nodes: 150}.load(t)
	f.Events = nil
	plan, err := scenario.Expand(f, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	shipped, err := Shipped(plan, NoSabotage)
	if err != nil {
		t.Fatal(err)
	}
	w := &hubWatch{Protocol: shipped}
	if _, err := Run(t.Context(), plan, w, Options{Cores: 1}); err != nil {
		t.Fatal(err)
	}
	if w.looks == 0 || w.overloaded > 0 {
		t.Errorf("it said so %d times of %d", w.overloaded, w.looks)
	}
}
