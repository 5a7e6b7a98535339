package daemon

import (
	"net/netip"

	"tidepool.example/tidepool/internal/history"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
)

// loadHistory comes after the state has been read, in which earlier programs kept the month's last points.
func (d *Daemon) loadHistory() {
	saved, found := store.Load[saving.History](d.store, store.History) // the store reports faults
	switch {
	case found == store.Unread:
		return
	case found == store.Intact && saved.Mesh == "" && d.movedFrom != "":
		saved.Mesh = d.movedFrom
		d.store.Keep(store.History, saved) // the state is about to forget that mesh
	case d.owns(saved):
		d.history.Restore(saved.With(d.saver.OnDisk().Month))
		if saved.Boot != "" && saved.Boot == bootID() {
			d.history.ResumeClock(saved.BootedAt, d.clock.started)
		}
	}
	if d.store.Troubled(store.History) {
		saved.Month = nil // so that the next answer is worth a write
	}
	d.historySaver.OnDisk, d.historyRead = saved, true
	d.historySaver.Write = func(h saving.History) error { return d.store.Append(store.History, h) }
}

func (d *Daemon) owns(h saving.History) bool { return h.Mesh == "" || h.Mesh == d.cfg.Mesh.Identity() }

// latestMonth is an earlier program's part of the history, which the state holds until this one has written the whole.
func (d *Daemon) latestMonth() history.Latest {
	if d.historyRead && d.historySaver.OnDisk.At.IsZero() {
		return history.Latest{}
	}
	return d.saver.OnDisk().Month
}

// keepHistory asks a peer and writes the history if those are due, or reads it if that has failed so far.
func (d *Daemon) keepHistory(stopping bool) {
	if !d.historyRead {
		d.loadHistory()
		return
	}
	now := d.enter()
	meshTime := saving.TrustedTime(d.node, now)
	moment, onDisk := d.node.Moment(now), d.historySaver.OnDisk
	if onDisk.Run != 0 && meshtime.SameRun(onDisk.Run, moment.Run.Since) && onDisk.Boot != bootID() {
		d.history.ResumeRun(moment.Time, now)
	}
	watch := d.timing.watch.Saved(now, d.clock.started)
	d.catchUp.Step(now, func() []netip.AddrPort { return d.node.Status(now).Links })
	d.exit(now)
	// Another mesh's month is kept until a step of this one's has ended, in case the mesh file was a mistake.
	if saved, ok := d.history.Saved(); ok && (d.owns(d.historySaver.OnDisk) || len(saved.Month) > 1) {
		current := saving.History{Saved: saved, Mesh: d.cfg.Mesh.Identity(), Boot: bootID(), BootedAt: d.history.BootedAt(d.clock.started), Run: moment.Run.Since, Stopwatch: watch}
		d.historySaver.Consider(current, stopping, now, meshTime)
	}
	if stopping && d.historySaver.Delayed() {
		d.cfg.Log.Warn("the latest history is not saved, since its ration of flash is spent")
	}
}

func (d *Daemon) keepYear(stopping bool) {
	now := d.enter()
	meshTime := saving.TrustedTime(d.node, now)
	d.exit(now)
	d.year.Keep(now, meshTime, stopping)
}
