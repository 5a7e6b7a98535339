package daemon

import (
	"tidepool.example/tidepool/internal/history"
	"tidepool.example/tidepool/internal/store"
)

// month is the content of the history file.
type month struct {
	history.Saved
	// Mesh is empty if an earlier program wrote the file.
	Mesh string `json:"mesh,omitempty"`
}

// loadHistory comes after the state has been read, which has the month's last points.
func (d *Daemon) loadHistory() {
	saved, found := store.Load[month](d.store, store.History) // the store reports faults
	switch {
	case found == store.Unread:
		return
	case found == store.Intact && saved.Mesh == "" && d.movedFrom != "":
		saved.Mesh = d.movedFrom
		d.store.Keep(store.History, saved) // the state is about to forget that mesh
	case saved.Mesh == "" || saved.Mesh == d.cfg.Mesh.Name:
		d.history.Restore(saved.With(d.saver.OnDisk().Month))
	}
	d.historyRead = true
}

// latestMonth is what the state is to hold of the history.
func (d *Daemon) latestMonth() history.Latest {
	if !d.historyRead {
		return d.saver.OnDisk().Month
	}
	return d.history.Latest()
}

// keepHistory writes the history if that is due, or reads it if that has failed so far.
func (d *Daemon) keepHistory() {
	if !d.historyRead {
		d.loadHistory()
	} else if saved, due := d.history.Due(d.MeshTime(), d.clock.now()); due {
		_ = d.store.Save(store.History, month{saved, d.cfg.Mesh.Name}) // the store reports a failure, and the next day tries again
	}
}
