package daemon

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
)

// loadRecord reads the record, or saves the first one. After damage the record stays
// missing: the first record may be years old, and a missing value misleads nobody.
func (d *Daemon) loadRecord(revisions []*mesh.Revision) error {
	stored, found := store.Load[mesh.StoredRecord](d.store, store.Record)
	d.record, d.recordSaved = mesh.Record(stored), found != store.Absent
	if found != store.Absent || d.cfg.FirstRecord == "" {
		return nil
	}
	first, err := d.parseFirstRecord(revisions)
	if err != nil {
		return fmt.Errorf("the first record: %w", err)
	}
	d.record, d.recordSaved = first, true
	_ = d.store.Save(store.Record, mesh.StoredRecord(first)) // the store reports the fault and the keeper retries
	return nil
}

// parseFirstRecord is lenient on a router that has yet to hear the mesh's revisions from its contacts.
func (d *Daemon) parseFirstRecord(revisions []*mesh.Revision) (mesh.Record, error) {
	object := []byte(d.cfg.FirstRecord)
	first, objection := patchUnder(revisions, mesh.Record{}, object, time.Time{})
	if objection == nil || len(d.cfg.Mesh.Signers) == 0 || len(d.seeds) == 0 {
		return first, objection
	}
	first, err := revisions[len(revisions)-1].Questions.ParseRecordAhead(object)
	if err != nil {
		return first, fmt.Errorf("%w (a value that only a revision allows can be given to `tidepool record set` once the router has joined)", err)
	}
	d.cfg.Log.Warn("keeping a first record that the mesh file does not allow, in case a revision does; "+
		"if `tidepool status` still objects once the router has joined, mend it with `tidepool record set`", "cause", objection)
	return first, nil
}

// patchUnder applies a JSON object that one of the revisions allows, so a
// router can be given a new field before the revision that asks for it takes effect.
func patchUnder(revisions []*mesh.Revision, r mesh.Record, object []byte, at time.Time) (patched mesh.Record, err error) {
	for _, revision := range revisions {
		if patched, err = revision.Questions.Patch(r, object, at); err == nil {
			break
		}
	}
	return patched, err
}

// Record returns the node's record.
func (d *Daemon) Record() mesh.Record {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.record
}

// PutRecord replaces the record, and returns once it is on disk.
func (d *Daemon) PutRecord(object []byte) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	return d.patchRecord(mesh.Record{}, object)
}

// PatchRecord changes the fields that the object names, and returns once the record is on disk.
func (d *Daemon) PatchRecord(object []byte) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	return d.patchRecord(d.record, object)
}

func (d *Daemon) patchRecord(base mesh.Record, object []byte) error {
	active, newest := d.Revisions()
	revisions := []*mesh.Revision{newest, active}
	patched, err := patchUnder(revisions, base, object, d.trustedTime())
	if err != nil {
		return api.Invalid(err)
	}
	// The disk comes first, so that no answer holds a record that a power cut could take back.
	if !d.diskHolds(patched, revisions) {
		if err := d.store.Save(store.Record, mesh.StoredRecord(patched)); err != nil {
			return err
		}
		d.recordSaved = true
	}
	d.useRecord(patched)
	return nil
}

// diskHolds reports whether the saved record is as good as r: it has the same values, and the same
// dates wherever a max_age reads them. A script may then repeat itself without wearing the flash.
func (d *Daemon) diskHolds(r mesh.Record, revisions []*mesh.Revision) bool {
	faulty := slices.ContainsFunc(d.store.Faults(), func(f store.Fault) bool { return f.File == store.Record })
	if !d.recordSaved || faulty || !maps.Equal(maps.Collect(r.All()), maps.Collect(d.record.All())) {
		return false
	}
	redated := func(f *mesh.Field) bool { return f.MaxAge > 0 && !r.SetAt(f.Name).Equal(d.record.SetAt(f.Name)) }
	return !slices.ContainsFunc(revisions, func(v *mesh.Revision) bool { return slices.ContainsFunc(v.Questions.Fields, redated) })
}

func (d *Daemon) useRecord(r mesh.Record) {
	now := d.enter()
	defer d.exit(now)
	d.record = r
	d.node.SetRecord(now, r)
}

func (d *Daemon) trustedTime() time.Time {
	now := d.enter()
	defer d.exit(now)
	return saving.TrustedTime(d.node, now)
}

// stampRecord starts the max_age of values that were set before the node knew the time.
func (d *Daemon) stampRecord(q *mesh.Questions) {
	d.changing.Lock()
	defer d.changing.Unlock()
	unstamped := func(f *mesh.Field) bool {
		return d.record.Has(f.Name) && f.MaxAge > 0 && d.record.SetAt(f.Name).IsZero()
	}
	if !slices.ContainsFunc(q.Fields, unstamped) {
		return
	}
	if at := d.trustedTime(); !at.IsZero() {
		stamped := d.record.Stamped(at)
		_ = d.store.Save(store.Record, mesh.StoredRecord(stamped)) // values must age on a full disk too
		d.useRecord(stamped)
	}
}
