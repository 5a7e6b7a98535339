package daemon

import (
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/store"
)

// Latest returns the newest unexpired result, or nil and the reason.
func (d *Daemon) Latest() (*protocol.Result, protocol.Refusal) {
	now := d.enter()
	defer d.exit(now)
	return d.node.Latest(now)
}

// ResultFor returns what the node knows of one recent epoch.
func (d *Daemon) ResultFor(e protocol.EpochID) (*protocol.Result, protocol.Refusal, bool) {
	now := d.enter()
	defer d.exit(now)
	return d.node.ResultFor(now, e)
}

// Gossip returns the latest turn at mixing.
func (d *Daemon) Gossip() (tidepool.Gossip, bool) {
	defer d.exit(d.enter())
	turn := d.node.Gossip()
	if turn == nil {
		return tidepool.Gossip{}, false
	}
	return api.GossipOf(turn, d.cfg.Mesh.Epoch), true
}

// MeshTime reads the mesh's clock.
func (d *Daemon) MeshTime() time.Time {
	now := d.enter()
	defer d.exit(now)
	return d.node.MeshTime(now)
}

// storedWord is an operator's word on the disk, with the system's boot and uptime when it was given.
type storedWord struct {
	ofMesh[protocol.Word]
	Boot   string        `json:"boot,omitempty"`
	Uptime time.Duration `json:"uptime,omitempty"`
}

func (d *Daemon) resumeWord(now protocol.Instant, word storedWord) {
	d.keptWord = word.Value
	if word.Boot != "" && word.Boot == bootID() {
		d.node.ResumeWordOfAge(now, word.Value, sinceBoot()-word.Uptime)
	} else {
		d.node.ResumeWord(now, word.Value)
	}
}

// AcceptLosses declares that the routers missing from this side are gone for good, and returns once that is on disk.
func (d *Daemon) AcceptLosses() error {
	if err := d.beginChange(); err != nil {
		return err
	}
	defer d.changing.Unlock()
	now := d.enter()
	word := d.node.WordFor(now)
	if d.exit(now); word.Count == 0 {
		return api.ErrInNoMesh
	}
	stored := storedWord{ofMesh[protocol.Word]{d.cfg.Mesh.Identity(), word}, bootID(), sinceBoot()}
	if err := d.store.Confirm(store.Word, stored); err != nil {
		return err
	}
	now = d.enter()
	defer d.exit(now)
	d.keptWord = word
	d.node.AcceptLosses(now, word)
	return nil
}

// retireWord clears a word that has done its work, so that no later start gives it to another side.
func (d *Daemon) retireWord() {
	d.changing.Lock()
	defer d.changing.Unlock()
	now := d.enter()
	needed := d.node.Needs(d.keptWord, d.saver.OnDisk().Memory)
	d.exit(now)
	if d.keptWord.Count != 0 && !needed {
		d.keptWord = protocol.Word{}
		d.store.Keep(store.Word, ofMesh[protocol.Word]{})
	}
}
