package sim

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// writers are callers that write their disks at every tick until some time.
type writers struct {
	callers
	until time.Duration
}

type writer struct {
	Process
	host  *Host
	until time.Duration
}

func (w writers) Start(boot Boot, host *Host, now time.Duration) Process {
	return writer{w.callers.Start(boot, host, now), host, w.until}
}

func (w writer) Tick(now time.Duration) {
	if w.Process.Tick(now); w.host.shard.now < w.until {
		w.host.WriteDisk(now)
	}
}

// Node 0 hears of nodes 2 and 3 at time 0. They get copies of its disk at time 1, and it fails.
func TestACopiedDiskKnowsNothingAfterItsLastWrite(t *testing.T) {
	const events = `{"at": 1, "do": "restart_cloned_disk", "nodes": "2-3", "for": 0.5, "value": 0}, {"at": 1.2, "do": "kill", "nodes": "0-1"}`
	for name, c := range map[string]struct {
		until time.Duration
		apart bool
	}{
		"written before": {0, true},
		"written since":  {30 * time.Second, false},
		"never written":  {-time.Hour, false},
	} {
		w := smallWorld(t, 4, events, writers{callers{0: {2, 3}, 2: {0}, 3: {0}}, c.until})
		for node := range w.hosts[1:] {
			w.hosts[1+node].seeds = w.addressesOf([]int{0})
		}
		playOut(t, w)
		const late = 3 * time.Minute
		apart := slices.ContainsFunc(w.strangers, func(cut scenario.Cut) bool { return cut.From <= late && late < cut.To && cut.Blocks(2, 3) })
		if apart != c.apart {
			t.Errorf("%s: apart is %v, with %v", name, apart, w.strangers)
		}
	}
}
