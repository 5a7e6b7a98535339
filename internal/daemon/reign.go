package daemon

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol"
)

// noteReign takes in the answers since the keeper last looked. It is called between enter and exit.
func (d *Daemon) noteReign(now protocol.Instant) {
	latest, _ := d.node.Latest(now)
	if latest == nil {
		return
	}
	before, _, _ := d.node.ResultFor(now, latest.Epoch-1)
	for _, answer := range []*protocol.Result{before, latest} {
		if answer != nil && ofMost(answer) {
			d.node.Reign().Seen(answer.Revision, now-d.node.MeshTime(now).Sub(d.cfg.Mesh.Schedule().End(answer.Epoch)))
		}
	}
}

// resumeReign takes in the revision that had begun before the node did. The caller holds mu.
func (d *Daemon) resumeReign(born protocol.Instant) {
	for _, r := range d.node.Revisions() {
		if slices.Contains(d.node.Saved().Begun, r.Digest) {
			d.node.Reign().Seen(r, born)
		}
	}
}
