package daemon

import (
	"cmp"
	"slices"

	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

// SpareRecord returns the copy of a damaged record that may be an older version, and so was not restored.
func (d *Daemon) SpareRecord() (mesh.Record, error) {
	spare, found := store.Load[mesh.StoredRecord](d.store, store.OfferedRecord)
	if found != store.Intact {
		return mesh.Record{}, cmp.Or(d.Unready(), d.store.ReadError(store.OfferedRecord), error(api.ErrNoSpare))
	}
	return mesh.Record(spare), nil
}

// RestoreSpare gives the record those of the spare's values that it lacks, with their dates, and returns it once it is on disk.
func (d *Daemon) RestoreSpare() (mesh.Record, error) {
	if err := d.beginChange(); err != nil {
		return mesh.Record{}, err
	}
	defer d.changing.Unlock()
	spare, err := d.SpareRecord()
	if err != nil {
		return mesh.Record{}, err
	}
	held := d.shelved()
	spare = spare.Upgraded(d.cfg.Mesh.Revision, slices.Concat(held.Documents, held.Conflicts))
	restored := d.record.FilledFrom(mesh.StoredRecord(spare).Resumed(d.ages.Process))
	if err := d.confirmRecord(restored, d.recordMoment()); err != nil {
		return mesh.Record{}, err
	}
	d.store.WithdrawOffer()
	return d.shown(restored, nil)
}
