package daemon

import (
	"errors"
	"io/fs"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
)

// shedOriginal keeps a router that was flashed from an image from passing for the one that the image was taken from.
// Such a folder has a state, and neither token nor record. So this must be done before a token is made.
func (d *Daemon) shedOriginal() {
	if _, err := store.ReadToken(d.cfg.Dir); !errors.Is(err, fs.ErrNotExist) {
		return
	}
	d.store.ForgetMendedRecord()
	if _, found := store.Load[mesh.StoredRecord](d.store, store.Record); found != store.Absent {
		return
	}
	d.cloned = true
	if _, found := store.Load[ofMesh[protocol.Word]](d.store, store.Word); found == store.Intact {
		d.store.Keep(store.Word, ofMesh[protocol.Word]{})
	}
	if privacy, _ := readPrivacy(d.store); privacy.Name != "" {
		d.store.Keep(store.Privacy, mesh.Privacy{Withheld: privacy.Withheld})
	}
	if state, found := store.Load[saving.State](d.store, store.State); found == store.Intact {
		_ = d.store.Save(store.State, state.Cloned()) // the store reports a fault, and the first count makes up for it
	}
}
