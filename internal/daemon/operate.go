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
	return api.GossipOf(turn, d.cfg.Mesh.Schedule()), true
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
	// Stops are of one-off questions. They share the file, and need no word.
	Stops []protocol.Stop `json:"stops,omitempty"`
}

func (d *Daemon) resumeWord(now protocol.Instant, word storedWord) {
	d.keptWord = word
	d.node.ResumeStops(word.Stops)
	switch {
	case word.Value.Count == 0:
	case word.Boot != "" && word.Boot == bootID():
		d.node.ResumeWordOfAge(now, word.Value, sinceBoot()-word.Uptime)
	default:
		d.node.ResumeWord(now, word.Value)
	}
}

func (d *Daemon) confirmWord(next storedWord) error {
	if err := d.store.Confirm(store.Word, next); err != nil {
		return err
	}
	d.keptWord = next
	return nil
}

// AcceptLosses declares that the routers missing from this side are gone for good, and returns once that is on disk.
func (d *Daemon) AcceptLosses() error {
	if err := d.beginChange(); err != nil {
		return err
	}
	defer d.changing.Unlock()
	d.callRoll()
	now := d.enter()
	word, answered := d.node.WordAfterRoll(now)
	if d.exit(now); !answered {
		return api.ErrRollUnanswered
	}
	if word.Count == 0 {
		return api.ErrInNoMesh
	}
	stored := storedWord{ofMesh[protocol.Word]{d.cfg.Mesh.Identity(), word}, bootID(), sinceBoot(), d.keptWord.Stops}
	if err := d.confirmWord(stored); err != nil {
		return err
	}
	now = d.enter()
	defer d.exit(now)
	d.node.AcceptLosses(now, word)
	return nil
}

// callRoll finds out who is there, if no answer shows that.
func (d *Daemon) callRoll() {
	now := d.enter()
	d.node.CallRoll(now)
	d.exit(now)
	calling := func() bool {
		now := d.enter()
		defer d.exit(now)
		return d.node.CallingRoll(now)
	}
	for calling() {
		time.Sleep(5 * time.Millisecond)
	}
}

// retireWord clears a word that has done its work, so that no later start gives it to another side.
func (d *Daemon) retireWord() {
	d.changing.Lock()
	defer d.changing.Unlock()
	now := d.enter()
	needed := d.node.Needs(d.keptWord.Value, d.saver.OnDisk().Memory)
	d.exit(now)
	if d.keptWord.Value.Count != 0 && !needed {
		if d.keptWord = (storedWord{Stops: d.keptWord.Stops}); len(d.keptWord.Stops) > 0 {
			d.keptWord.Mesh = d.cfg.Mesh.Identity()
		}
		d.store.Keep(store.Word, d.keptWord)
	}
}
