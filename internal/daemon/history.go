package daemon

import (
	"tidepool.example/tidepool/internal/history"
	"tidepool.example/tidepool/internal/store"
)

func (d *Daemon) loadHistory() {
	if saved, found := store.Load[history.Saved](d.store, store.History); found != store.Unread { // the store reports faults
		d.history.Restore(saved)
		d.historyRead.Store(true)
	}
}

func (d *Daemon) saveHistory() {
	if !d.historyRead.Load() {
		return
	}
	if saved, due := d.history.Due(d.MeshTime(), d.clock.now()); due {
		_ = d.store.Save(store.History, saved) // the store reports a failure, and the next day tries again
	}
}
