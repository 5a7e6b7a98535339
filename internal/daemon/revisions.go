package daemon

import (
	"cmp"
	"fmt"
	"slices"

	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
)

// shelved is the content of the revisions file.
type shelved struct {
	// Mesh is the identity of the mesh that the rest is about. Releases up to b1624841 named none.
	Mesh      string   `json:"mesh,omitempty"`
	Documents []string `json:"documents"`
	// Begun and Answered are those of protocol.Saved.
	Begun    []uint64 `json:"begun,omitempty"`
	Answered []uint64 `json:"answered,omitempty"`
	// Conflicts has the documents that lost to another of their number.
	Conflicts []string `json:"conflicts,omitempty"`
}

// ownRevisions is what the router may use of its revisions file. Another mesh's stays on disk until this one has a revision, in case the mesh file was a mistake.
func (d *Daemon) ownRevisions(f folder) shelved {
	file, kept := d.cfg.Mesh, f.revisions
	if kept.Mesh == "" && len(kept.Documents) > 0 && f.state.Mesh != "" {
		kept.Mesh = f.state.Mesh
		keep := d.store.Keep
		if kept.Mesh != file.Identity() {
			keep = d.store.KeepFirst // the state is about to forget that mesh
		}
		keep(store.Revisions, kept)
	}
	if cmp.Or(kept.Mesh, file.Identity()) != file.Identity() {
		return shelved{}
	}
	return kept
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
	if d.isNewest(revision) { // a repeat, as after a lost reply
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
	d.noteConflicts()
	d.exit(now)
	if err != nil { // a peer has brought a later one during the write
		d.keepRevisions(d.shelved())
	}
	return api.Invalid(err)
}

// isNewest takes another signer's copy for another revision, since either signer may be withdrawn.
func (d *Daemon) isNewest(revision *mesh.Revision) bool {
	defer d.exit(d.enter())
	held := d.node.Revisions()
	return held[len(held)-1].Digest == revision.Digest &&
		slices.ContainsFunc(held, func(r *mesh.Revision) bool { return r.Digest == revision.Digest && r.Signer == revision.Signer })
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
	switch {
	case newest.Digest == revision.Digest:
		return fmt.Errorf("the node holds this revision %d from another signer; sign it as revision %d, so that it outlasts that signer", newest.Number, newest.Number+1)
	case err != nil:
		return err
	}
	return cmp.Or(d.cfg.Mesh.CheckUnits(newest, revision), mesh.CheckRemovals(newest, revision.Questions, revision.Removes))
}

func (d *Daemon) shelved() shelved {
	defer d.exit(d.enter())
	saved := d.node.Saved()
	return shelved{d.cfg.Mesh.Identity(), saving.Documents(d.node), saved.Begun, saved.Answered, d.noteConflicts().documents()}
}

// saveRevisions writes the node's revisions if one is new, or has come into force. Only a signer can cause that, or a leap across its epoch, so it needs no budget.
func (d *Daemon) saveRevisions() {
	d.changing.Lock()
	defer d.changing.Unlock()
	held, kept := d.shelved(), d.keptRevisions
	answers := len(held.Documents) > 0 && !slices.Equal(held.Answered, kept.Answered) // a slip in the signers must not empty the file
	if anyNew(held.Documents, kept.Documents) || anyNew(held.Conflicts, kept.Conflicts) || anyNew(held.Begun, kept.Begun) || answers {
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

// logOverruledMinGroup is for an operator who has edited the mesh file to guard the members' privacy.
func (d *Daemon) logOverruledMinGroup() {
	_, newest := d.Revisions()
	if inFile := d.cfg.Mesh.Revision.Questions.MinGroup(); inFile != mesh.DefaultMinGroup && inFile != newest.Questions.MinGroup() {
		d.cfg.Log.Warn("a revision sets another min_group than the mesh file, and only a later revision can change that", "in_revision", newest.Questions.MinGroup(), "in_file", inFile)
	}
}
