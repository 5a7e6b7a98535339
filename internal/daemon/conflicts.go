package daemon

import (
	"slices"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

// maxConflicts of the largest revisions fit in the file beside a full shelf.
const maxConflicts = 8

// conflicts lists the revisions that have lost to another of their number, oldest first. The protocol
// forgets both once a later one replaces them, but the loser was confirmed to somebody and may be the only copy of their work.
type conflicts []*mesh.Revision

// among adds the losers among some revisions. The winner of a number may be known only from the lineage of a later one.
func (c conflicts) among(revisions []*mesh.Revision) conflicts {
	c = slices.Clone(c)
	for _, r := range revisions {
		beats := func(rival *mesh.Revision) bool {
			return rival.Number == r.Number && rival.Supersedes(r) || rival.Overlooks(r)
		}
		same := func(lost *mesh.Revision) bool { return lost.Digest == r.Digest }
		if slices.ContainsFunc(revisions, beats) && !slices.ContainsFunc(c, same) {
			i := len(c)
			for i > 0 && c[i-1].Supersedes(r) {
				i--
			}
			c = slices.Insert(c, i, r)
		}
	}
	return c[max(len(c)-maxConflicts, 0):]
}

func (c conflicts) documents() (documents []string) {
	for _, r := range c {
		documents = append(documents, string(r.Document))
	}
	return documents
}

// noteConflicts is called between enter and exit. It remembers the node's revisions, since a rival and its successor may arrive together.
func (d *Daemon) noteConflicts() conflicts {
	held := d.node.Revisions()
	d.conflicts, d.lastHeld = d.conflicts.among(slices.Concat(d.lastHeld, held)), held
	return d.conflicts
}

// Conflicts returns the revisions that have lost to another of their number.
func (d *Daemon) Conflicts() []*mesh.Revision {
	defer d.exit(d.enter())
	return d.noteConflicts()
}

func (d *Daemon) revisionsOf(health protocol.Status) tidepool.Revisions {
	r := tidepool.Revisions{Active: health.Active.Number, Newest: health.Newest.Number, State: tidepool.RevisionPending}
	r.NewestFrom = int64(d.cfg.Mesh.Schedule().FirstFrom(health.Newest.FromEpoch))
	r.Lineage = health.Newest.Lineage(d.noteConflicts())
	if d.node.AnsweredUnder(health.Newest) {
		r.State = tidepool.RevisionInForce
	}
	return r
}

// diagnoseRevisions takes a later revision for the operator's answer to a conflict, unless it shows that its signer knew of none.
func (d *Daemon) diagnoseRevisions(found *problems, health protocol.Status) {
	losers := d.noteConflicts()
	open := func(lost *mesh.Revision) bool {
		return lost.Number == health.Newest.Number || health.Newest.Overlooks(lost)
	}
	if i := slices.IndexFunc(losers, open); i >= 0 {
		found.add("revision_conflict", "more than one revision %d was submitted, and only one stands. "+
			"`tidepool revision conflicts` shows what lost; start from this router's `tidepool revision show`, and sign the questions that you want as the next revision", losers[i].Number)
	}
}
