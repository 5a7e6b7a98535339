package daemon

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/tally"
)

// units is what the router knows of the revisions that give its numbers their units.
type units struct {
	// asOf last gave the record its units. It is nil until the router's questions are known to have been its mesh's.
	asOf    *mesh.Revision
	unsaved bool
	// joinedUnder was in force when a new router first knew its questions to be its mesh's, or is nil. It alone is guarded by mu.
	joinedUnder *mesh.Revision
	// later are the revisions after that one which the router has held, though another may have overtaken them.
	later []*mesh.Revision
	// abreast is the epoch of its newest answer under asOf on a side of over half.
	abreast protocol.EpochID
}

func (u *units) note(held []*mesh.Revision) {
	for _, r := range held {
		if !slices.Contains(u.later, r) {
			u.later = append(u.later, r)
		}
	}
	u.later = slices.DeleteFunc(u.later, func(r *mesh.Revision) bool { return u.asOf == nil || r.Number <= u.asOf.Number })
}

// keptUp reports whether the router has been answering with most of its mesh until about an epoch. A revision that it has not seen in force was then never the mesh's.
func (u *units) keptUp(until protocol.EpochID) bool {
	const refusedIDs = 6
	return u.abreast != 0 && u.abreast <= until+1 && until-u.abreast <= refusedIDs
}

// wentStraightTo reports whether most of the mesh has answered under asOf and, in the very next epoch, under a revision. That leaves no epoch for another.
func (u *units) wentStraightTo(r *mesh.Revision, answer *protocol.Result) bool {
	return answer != nil && answer.Epoch == u.abreast+1 && answer.Revision.Digest == r.Digest && ofMost(answer)
}

// resumeUnits holds a member's record to the questions that it stopped under, before a peer can bring others. The caller holds mu.
func (d *Daemon) resumeUnits(now protocol.Instant) {
	status, record := d.node.Status(now), d.record
	unnoted := len(d.keptRevisions.Documents) == 0 // releases before 612102d had no such file, and noted no answers
	for _, r := range d.node.Revisions() {
		if r.Supersedes(status.Active) || !unnoted && !d.node.AnsweredUnder(r) { // its clock may be wrong
			continue
		}
		// An earlier release's number that was set before a revision is not in its unit, though that release counted it so.
		switch before := d.units.asOf; {
		case before == nil:
		case before.Number > 0 || r.Number == 1:
			record = record.WithUnitsIfSetBefore(d.beginningOf(r), before.Questions)
		default: // the mesh file's questions stay on the shelf however many revisions have followed
			record = record.DoubtingIfSetBefore(d.beginningOf(r), before, r)
		}
		d.units.asOf = r
	}
	d.units.note(d.node.Revisions())
	if record = record.WithUnits(d.units.asOf.Questions, status.Newest.Questions); !record.Equal(d.record) {
		d.record, d.units.unsaved = record, true
		d.node.SetRecord(now, d.privacy.Shared(record))
	}
}

// beginningOf is the moment from which a revision is shown as the one in force.
func (d *Daemon) beginningOf(r *mesh.Revision) time.Time {
	return protocol.EpochID(r.FromEpoch).End(d.cfg.Mesh.Epoch)
}

// noteJoining is called between enter and exit, whenever the node may have changed.
func (d *Daemon) noteJoining() {
	if d.units.joinedUnder != nil || !d.node.InStep() {
		return
	}
	if active := d.node.InForce(); d.node.AnsweredUnder(active) { // its clock may be wrong
		d.units.joinedUnder = active
	}
}

// awaitQuestions lets a new router fetch its mesh's revisions before an installer's write, which comes as soon as the router is up or has joined.
func (d *Daemon) awaitQuestions() {
	const patience = time.Second
	learning := func() bool {
		now := d.enter()
		defer d.exit(now)
		return d.node.Fetching() || now < patience && !d.node.Status(now).Joined
	}
	for until := d.clock.now() + patience; d.units.asOf == nil && len(d.cfg.Mesh.Signers) > 0 && d.clock.now() < until && learning(); {
		time.Sleep(patience / 100)
	}
}

// firstUnits gives a new router's numbers the units of the revision that it has joined under, unless they were set before that began.
func (d *Daemon) firstUnits(r mesh.Record, joinedUnder *mesh.Revision, now protocol.Instant) mesh.Record {
	if age := d.node.MeshTime(now).Sub(d.beginningOf(joinedUnder)); joinedUnder.Number > 0 && age >= 0 {
		r = r.JoiningUnder(d.cfg.Mesh.Revision, joinedUnder, age, now)
	}
	newest := d.node.Status(now).Newest.Questions
	return r.MeantFor(joinedUnder.Questions, newest).WithUnits(joinedUnder.Questions, newest)
}

// withUnits gives numbers without a unit that of the questions in force, or else of the newest. It waits for an answer under the former,
// since any router's clock may be wrong. A new router's mesh file may have units that a revision has changed, so that waits for its mesh too.
func (d *Daemon) withUnits(r mesh.Record) mesh.Record {
	now := d.enter()
	defer d.exit(now)
	u, status := &d.units, d.node.Status(now)
	answer, _ := d.node.Latest(now)
	if u.joinedUnder == nil && answer != nil {
		u.joinedUnder = answer.Revision
	}
	if u.asOf == nil && u.joinedUnder != nil {
		r, u.asOf = d.firstUnits(r, u.joinedUnder, now), u.joinedUnder
	}
	if u.asOf != nil && d.node.AnsweredUnder(status.Active) {
		if !u.wentStraightTo(status.Active, answer) {
			r = r.Skipping(u.asOf, status.Active, u.later, u.keptUp(protocol.EndedBy(d.node.MeshTime(now), d.cfg.Mesh.Epoch)))
		}
		r, u.asOf = r.WithUnits(status.Active.Questions, status.Newest.Questions), status.Active
	}
	if u.note(d.node.Revisions()); answer != nil && u.asOf != nil && answer.Revision.Digest == u.asOf.Digest && ofMost(answer) {
		u.abreast = answer.Epoch
	}
	return r
}

func ofMost(answer *protocol.Result) bool {
	return 2*tally.LayoutOf(answer.Revision.Questions).Count(answer.Totals).Value > float64(answer.UsualCount)
}
