package daemon

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/revision"
)

// A reign is saved once it has lasted so many epochs, and again each time that it has doubled.
const leastKeptReign = 4

// keptReign is the least that a revision's reign had lasted when it was saved. Time without power only adds to that.
type keptReign struct {
	Digest uint64        `json:"digest"`
	For    time.Duration `json:"for"`
	// Signers sums up the mesh file's. Once one is withdrawn, an earlier revision can reign again.
	Signers uint32 `json:"signers"`
}

func signersOf(file *mesh.File) uint32 { return crc32.ChecksumIEEE(fmt.Append(nil, file.Signers)) }

func (k keptReign) of(r *mesh.Revision, file *mesh.File) bool {
	return k.Digest == r.Digest && k.Signers == signersOf(file)
}

// renewed is what the disk is to hold in place of k.
func (k keptReign) renewed(reign revision.Reign, now protocol.Instant, file *mesh.File) keptReign {
	if k.Signers != signersOf(file) { // the former signers may come back
		k = keptReign{}
	}
	r, lasted := reign.Revision, now-reign.Since
	if r == nil || r.Number == 0 || lasted < leastKeptReign*file.Epoch || k.of(r, file) && lasted < 2*k.For {
		return k
	}
	return keptReign{r.Digest, lasted, signersOf(file)}
}

// noteReign takes in the answers since the keeper last looked. It is called between enter and exit.
func (d *Daemon) noteReign(now protocol.Instant) {
	latest, _ := d.node.Latest(now)
	if latest == nil {
		return
	}
	before, _, _ := d.node.ResultFor(now, latest.Epoch-1)
	for _, answer := range []*protocol.Result{before, latest} {
		if answer != nil && ofMost(answer) {
			since := now - d.node.MeshTime(now).Sub(answer.Epoch.End(d.cfg.Mesh.Epoch))
			d.node.Reign().Seen(answer.Revision, d.units.reignSince(answer.Revision, since, d.cfg.Mesh))
		}
	}
}

// reignSince adds the saved reign to the process's first answer of most of the mesh, which shows that no other revision has come since.
func (u *units) reignSince(answered *mesh.Revision, since protocol.Instant, file *mesh.File) protocol.Instant {
	if u.earlier.of(answered, file) {
		since = min(since, -u.earlier.For)
	}
	u.earlier = keptReign{}
	return since
}

// resumeReign takes in the revision that had begun before the node did. The caller holds mu.
func (d *Daemon) resumeReign(born protocol.Instant) {
	d.units.earlier = d.keptRevisions.Reign
	for _, r := range d.node.Revisions() {
		if slices.Contains(d.node.Saved().Begun, r.Digest) {
			d.node.Reign().Seen(r, born)
		}
	}
}

// saveReign changes nothing else in the file, which may hold revisions that the signers no longer allow. The caller holds changing.
func (d *Daemon) saveReign() {
	now := d.enter()
	kept := d.keptRevisions
	kept.Reign = kept.Reign.renewed(*d.node.Reign(), now, d.cfg.Mesh)
	d.exit(now)
	if kept.Reign != d.keptRevisions.Reign {
		d.keepRevisions(kept)
	}
}
