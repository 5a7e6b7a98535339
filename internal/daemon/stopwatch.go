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

// followMissedLeap lets the history learn that the clocks were set while the router was off.
// A first answer can come before the witnesses to that. For up to an epoch the history is then not ready to take one.
func (d *Daemon) followMissedLeap(reading stopwatch.Reading, meshTime time.Time, now protocol.Instant) (ready bool) {
	t := &d.timing
	passed, witnessed := reading.Since(t.earlier.Lap)
	began := t.earlier.SinceBoot + passed - now
	if reading.Name == 0 || reading.Name != t.earlier.Name || !d.history.MissedLeap(t.bootedAt, began, meshTime.Add(-now)) {
		return true
	}
	if witnessed {
		d.history.ResumeClock(t.bootedAt, began)
	}
	return witnessed || now > d.cfg.Mesh.Epoch
}
