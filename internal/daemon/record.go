package daemon

import (
	"fmt"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

// upgradedRecord states the units that an earlier release left out, while the disk still has the revisions that show them.
func (d *Daemon) upgradedRecord(stored mesh.StoredRecord, documents []string) mesh.StoredRecord {
	upgraded := mesh.Record(stored).Upgraded(d.cfg.Mesh.Revision, documents)
	d.unitsUnsaved = !upgraded.Equal(mesh.Record(stored))
	return mesh.StoredRecord(upgraded)
}

// firstRecord is the stored record, or else the configured one, which it saves. After damage the record
// stays missing: the configured one may be years old, and a missing value misleads nobody.
func (d *Daemon) firstRecord(f folder, revisions []*mesh.Revision, hasContacts bool) (mesh.Record, error) {
	d.ages.Process = mesh.Process{Boot: bootID(), Began: sinceBoot(), Alone: true}
	if f.recordFound != store.Absent || d.cfg.FirstRecord == "" {
		d.ages.Saved = f.record
		return f.record.Resumed(d.ages.Process), nil
	}
	first, err := d.parseFirstRecord(revisions, hasContacts)
	if err != nil {
		return first, fmt.Errorf("the first record: %w", err)
	}
	first = first.GivenWith(revisions[0])
	d.ages.Saved = first.Stored(mesh.Moment{}, d.ages.Process)
	d.store.Keep(store.Record, d.ages.Saved)
	return first, nil
}

// parseFirstRecord is lenient on a router that has yet to hear the mesh's revisions from its contacts.
func (d *Daemon) parseFirstRecord(revisions []*mesh.Revision, hasContacts bool) (mesh.Record, error) {
	object := []byte(d.cfg.FirstRecord)
	first, objection := patchUnder(revisions, mesh.Record{}, object, time.Time{})
	if objection == nil || len(d.cfg.Mesh.Signers) == 0 || !hasContacts {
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

// Record returns the node's record, dated by mesh time.
func (d *Daemon) Record() mesh.Record {
	now := d.enter()
	defer d.exit(now)
	return d.withLive(now, d.record).Dated(d.node.Moment(now))
}

// PutRecord replaces the record, and returns the new one once it is on disk.
func (d *Daemon) PutRecord(object []byte) (mesh.Record, error) {
	return d.shown(d.patchRecord(func() mesh.Record { return mesh.Record{} }, object))
}

// PatchRecord changes the fields that the object names, and returns the new record once it is on disk.
func (d *Daemon) PatchRecord(object []byte) (mesh.Record, error) {
	return d.shown(d.patchRecord(func() mesh.Record { return d.record }, object))
}

func (d *Daemon) patchRecord(base func() mesh.Record, object []byte) (mesh.Record, error) {
	if err := d.refuseLive(object); err != nil {
		return mesh.Record{}, err
	}
	if err := d.beginChange(); err != nil {
		return mesh.Record{}, err
	}
	defer d.changing.Unlock()
	d.awaitQuestions()
	active, newest := d.Revisions()
	now := d.recordMoment()
	patched, err := patchUnder([]*mesh.Revision{newest, active}, base(), object, now.Time)
	if err != nil {
		return mesh.Record{}, api.Invalid(err)
	}
	patched = patched.SetIn(now.Time, active, newest).Written(now).After(d.record, now).Freshened(d.repeated, now)
	if patched.Repeats(d.record, now, active, newest) && d.recordIsOnDisk() {
		d.repeated = patched
		return d.record, nil
	}
	return patched, d.confirmRecord(patched, now)
}

func (d *Daemon) recordIsOnDisk() bool {
	return d.ages.HasConfirmed() && !d.unitsUnsaved && d.store.Stands(store.Record)
}

// awaitQuestions lets a new router fetch its mesh's revisions before an installer's write, which comes as soon as
// the router is up and may name a field that one has added. The caller holds changing.
func (d *Daemon) awaitQuestions() {
	const patience = time.Second
	if !d.newcomer || len(d.cfg.Mesh.Signers) == 0 {
		return
	}
	d.newcomer = false
	learning := func() bool {
		now := d.enter()
		defer d.exit(now)
		return d.node.Fetching() || now < patience && !d.node.Status(now).Joined
	}
	for until := d.clock.now() + patience; d.clock.now() < until && learning(); {
		time.Sleep(patience / 100)
	}
}

func (d *Daemon) confirmRecord(r mesh.Record, now mesh.Moment) error {
	stored := r.Stored(now, d.ages.Process)
	// The disk comes first, so that no answer holds a record that a power cut could take back.
	if err := d.store.Confirm(store.Record, stored); err != nil {
		return err
	}
	d.ages.Confirmed(stored)
	d.useRecord(mesh.Record(stored))
	return nil
}

func (d *Daemon) useRecord(r mesh.Record) {
	now := d.enter()
	defer d.exit(now)
	d.record = r
	d.share(now)
}

// recordMoment is the present, for a write of the record.
func (d *Daemon) recordMoment() mesh.Moment {
	now := d.enter()
	defer d.exit(now)
	return d.ages.Moment(d.node, now, d.linked)
}

// withAwaitedUnits is the record with the units of the fields that the router has heard of since its first start.
func (d *Daemon) withAwaitedUnits() mesh.Record {
	defer d.exit(d.enter())
	return d.record.WithAwaitedUnits(slices.Concat(d.node.Revisions(), d.noteConflicts()))
}

// saveAges writes the record again if the disk is to know more of its values' ages, or their units.
func (d *Daemon) saveAges(q *mesh.Questions, stopping bool) {
	d.changing.Lock()
	defer d.changing.Unlock()
	now := d.recordMoment()
	if reckoned := d.record.Reckoned(now).WithTimeOff(now, q); !reckoned.Equal(d.record) {
		d.useRecord(reckoned)
	}
	record := d.withAwaitedUnits()
	active, newest := d.Revisions()
	if fresh := record.Freshened(d.repeated, now); stopping || !fresh.Repeats(record, now, active, newest) {
		record, d.repeated = fresh, mesh.Record{}
	}
	learned := d.unitsUnsaved || !record.Equal(d.record)
	if learned {
		d.ages.Saved, d.unitsUnsaved = record.Stored(now, d.ages.Process), false
	}
	if learned || d.ages.Renew(record, q, now, d.cfg.Mesh.Epoch, stopping) {
		d.store.Keep(store.Record, d.ages.Saved)
		if !stopping {
			d.useRecord(mesh.Record(d.ages.Saved))
		}
	}
}
