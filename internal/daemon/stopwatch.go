package daemon

import (
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/stopwatch"
)

// timing is the router's copy of the mesh's stopwatch, which the history's file keeps. It is guarded by mu.
type timing struct {
	watch *stopwatch.Watch
	// earlier and bootedAt are as that file had them, if an earlier boot wrote it.
	earlier  stopwatch.Saved
	bootedAt time.Time
}

// resumeStopwatch follows loadHistory. The caller holds mu.
func (d *Daemon) resumeStopwatch() {
	d.timing = timing{watch: stopwatch.New(d.wire.box.ID(), d.cfg.Mesh.Epoch)}
	switch saved := d.historySaver.OnDisk; {
	case !d.owns(saved):
	case saved.Boot != "" && saved.Boot == bootID():
		d.timing.watch.Resume(saved.Stopwatch, d.clock.started)
	case saved.Stopwatch.Witnessed > 0:
		d.timing.earlier, d.timing.bootedAt = saved.Stopwatch, saved.BootedAt
	}
}

// followMissedLeap comes before each answer. It lets the history learn that the clocks were set while the router was off.
func (d *Daemon) followMissedLeap(meshTime time.Time, now protocol.Instant) {
	t := &d.timing
	if passed, ok := t.watch.Read(now).Since(t.earlier.Lap); ok {
		d.history.ResumeAfterLeap(t.bootedAt, t.earlier.SinceBoot+passed-now, meshTime.Add(-now))
	}
}
