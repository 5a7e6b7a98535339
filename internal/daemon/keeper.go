package daemon

import (
	"context"
	"slices"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
)

// keep does the chores that may block, after each result and every quarter epoch, until ctx ends or the Daemon is outdated.
func (d *Daemon) keep(ctx context.Context) error {
	var retries backoff
	d.logOverruledMinGroup()
	for {
		if err := d.outdated(); err != nil {
			return err
		}
		if d.store.Refill() {
			d.historySaver.OnDisk.Month = nil // so that the history is worth a write
		}
		active, _ := d.Revisions()
		d.saveAges(active.Questions, false)
		d.saveRevisions()
		if retries.due(d.clock.now(), d.writeFailed()) {
			d.store.Retry()
		}
		d.saveState()
		d.retireWord()
		d.saveStops(false)
		d.retireFounding()
		d.keepHistory(false)
		d.keepYear(false)
		if !d.keeping.await(ctx) {
			d.saveAges(active.Questions, true)
			d.store.Retry()
			d.saveRevisions()
			d.saver.Hurry()
			d.saveState()
			d.retireWord()
			d.saveStops(true)
			d.keepHistory(true)
			d.keepYear(true)
			return nil
		}
	}
}

// backoff spaces out attempts on a failing disk: soon in case it was only full for a moment, then rarely.
type backoff struct {
	wait time.Duration
	at   protocol.Instant
}

func (b *backoff) due(now protocol.Instant, failing bool) bool {
	if !failing {
		*b = backoff{}
	}
	if !failing || now < b.at {
		return false
	}
	b.wait = min(2*b.wait+time.Second, time.Hour)
	b.at = now + b.wait
	return true
}

// writeFailed reports whether the store may owe a write. The state and the history are retried by their own rules.
func (d *Daemon) writeFailed() bool {
	return slices.ContainsFunc(d.store.Faults(), func(f store.Fault) bool {
		return f.Trouble == store.CannotWrite && f.File != store.State && f.File != store.History
	})
}

// saveState offers the saver the node's state.
func (d *Daemon) saveState() {
	now := d.enter()
	current := saving.StateOf(d.node, d.cfg.Join, now)
	meshTime := saving.TrustedTime(d.node, now)
	d.noteLife(now)
	d.exit(now)
	current.Month = d.latestMonth()
	d.saver.Consider(current, now, meshTime)
}

func (d *Daemon) diagnoseBudgets(found *problems) {
	if d.saver.Delayed() || d.historySaver.Delayed() {
		found.add("disk_budget", "the mesh changes so often that its counts or its history are saved late, to spare the flash")
	}
}

func (d *Daemon) nudgeKeeper(wait time.Duration) {
	d.keeping.in(wait)
	d.logging.in(wait)
}

// logProblems looks at the status as often as keep runs, but apart from it, so that a disk that hangs is logged too.
func (d *Daemon) logProblems(ctx context.Context) {
	var logged map[string]bool
	for {
		logged = d.logChanges(logged, d.Status().Problems)
		if !d.logging.await(ctx) {
			return
		}
	}
}

// logChanges logs each kind of problem once when it starts and once when it ends,
// so a healthy node is silent and a sick one does not fill the log.
func (d *Daemon) logChanges(before map[string]bool, problems []tidepool.Problem) map[string]bool {
	now := map[string]bool{}
	for _, p := range problems {
		now[p.Kind] = true
		if !before[p.Kind] {
			d.cfg.Log.Warn("problem", "kind", p.Kind, "detail", p.Detail)
		}
	}
	for kind := range before {
		if !now[kind] {
			d.cfg.Log.Info("problem ended", "kind", kind)
		}
	}
	return now
}
