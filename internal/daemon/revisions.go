package daemon

import (
	"slices"

	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
)

// shelved is the content of the revisions file.
type shelved struct {
	Documents []string `json:"documents"`
	// Begun and Answered are those of protocol.Saved.
	Begun    []uint64 `json:"begun,omitempty"`
	Answered []uint64 `json:"answered,omitempty"`
	// Conflicts has the documents that lost to another of their number.
	Conflicts []string `json:"conflicts,omitempty"`
}

// verified returns the mesh file's questions, then the saved revisions that it trusts, each once.
func (d *Daemon) verified(documents []string) []*mesh.Revision {
	revisions := []*mesh.Revision{d.cfg.Mesh.Revision}
	for i, document := range documents {
		if slices.Contains(documents[i+1:], document) {
			continue
		}
		revision, err := d.cfg.Mesh.Verify([]byte(document))
		if err != nil {
			d.cfg.Log.Warn("ignoring a saved revision", "cause", err)
			continue
		}
		revisions = append(revisions, revision)
	}
	return revisions
}

// Revisions returns the revision in force and the newest known.
func (d *Daemon) Revisions() (active, newest *mesh.Revision) {
	now := d.enter()
	defer d.exit(now)
	status := d.node.Status(now)
	return status.Active, status.Newest
}

// SubmitRevision verifies a signed revision, and spreads it once it is on disk.
func (d *Daemon) SubmitRevision(document []byte) error {
	revision, err := d.cfg.Mesh.Verify(document)
	if err != nil {
		return api.Invalid(err)
	}
	if err := d.beginChange(); err != nil {
		return err
	}
	defer d.changing.Unlock()
	if _, newest := d.Revisions(); newest.Digest == revision.Digest { // a repeat, as after a lost reply
		return d.confirmRevisions(d.shelved())
	}
	if err := d.checkRevision(revision); err != nil {
		return api.Invalid(err)
	}
	next := d.shelved()
	next.Documents = append(next.Documents, string(revision.Document))
	if err := d.confirmRevisions(next); err != nil {
		return err
	}
	now := d.enter()
	err = d.node.Revise(now, revision)
	d.exit(now)
	if err != nil { // a peer has brought a later one during the write
		d.keepRevisions(d.shelved())
	}
	return api.Invalid(err)
}

func (d *Daemon) confirmRevisions(next shelved) error {
	if err := d.store.Confirm(store.Revisions, next); err != nil {
		return err
	}
	d.keptRevisions = next
	return nil
}

// checkRevision also refuses a revision that was made from an outdated file, and so would undo what others added.
func (d *Daemon) checkRevision(revision *mesh.Revision) error {
	now := d.enter()
	newest, err := d.node.Status(now).Newest, d.node.CheckRevision(revision)
	d.exit(now)
	if err != nil {
		return err
	}
	return mesh.CheckRemovals(newest, revision.Questions, revision.Removes)
}

func (d *Daemon) shelved() shelved {
	defer d.exit(d.enter())
	saved := d.node.Saved()
	return shelved{saving.Documents(d.node), saved.Begun, saved.Answered, d.noteConflicts().documents()}
}

// saveRevisions writes the node's revisions if one is new, or has come into force. Only a signer can cause that, or a leap across its epoch, so it needs no budget.
func (d *Daemon) saveRevisions() {
	d.changing.Lock()
	defer d.changing.Unlock()
	held, kept := d.shelved(), d.keptRevisions
	if anyNew(held.Documents, kept.Documents) || anyNew(held.Conflicts, kept.Conflicts) || anyNew(held.Begun, kept.Begun) || !slices.Equal(held.Answered, kept.Answered) {
		d.keepRevisions(held)
	}
}

func anyNew[T comparable](held, kept []T) bool {
	return slices.ContainsFunc(held, func(v T) bool { return !slices.Contains(kept, v) })
}

func (d *Daemon) keepRevisions(held shelved) {
	d.keptRevisions = held
	d.store.Keep(store.Revisions, held)
}
