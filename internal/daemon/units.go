package daemon

import (
	"slices"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/tally"
)

// units is what the router knows of the revisions that give its numbers their units.
type units struct {
	// asOf last gave the record its units. It is nil until the router's questions are known to have been its mesh's.
	asOf    *mesh.Revision
	unsaved bool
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

// resumeUnits holds a member's record to the questions that it stopped under, before a peer can bring others. The caller holds mu.
func (d *Daemon) resumeUnits(now protocol.Instant) {
	active := d.node.Status(now).Active
	unnoted := len(d.keptRevisions.Documents) == 0 // releases before 612102d had no such file, and noted no answers
	for _, r := range d.node.Revisions() {
		if !r.Supersedes(active) && (unnoted || d.node.AnsweredUnder(r)) { // its clock may be wrong
			d.units.asOf = r
		}
	}
	d.units.note(d.node.Revisions())
	if record := d.record.WithUnits(d.units.asOf.Questions); !record.Equal(d.record) {
		d.record, d.units.unsaved = record, true
		d.node.SetRecord(now, d.privacy.Shared(record))
	}
}

// withUnits gives numbers without a unit that of the questions in force, or else of the newest. It waits for an answer under the former,
// since a new router's mesh file may have units that a revision has changed, and any router's clock may be wrong.
func (d *Daemon) withUnits(r mesh.Record) mesh.Record {
	now := d.enter()
	defer d.exit(now)
	u, status := &d.units, d.node.Status(now)
	answer, _ := d.node.Latest(now)
	if (u.asOf != nil || answer != nil) && d.node.AnsweredUnder(status.Active) {
		if u.asOf != nil && !u.keptUp(protocol.EndedBy(d.node.MeshTime(now), d.cfg.Mesh.Epoch)) {
			r = r.Skipping(u.asOf, status.Active, u.later)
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
