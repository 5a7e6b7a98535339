package daemon

import (
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/protocol"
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

// AcceptLosses declares that the routers missing from this side are gone for good.
func (d *Daemon) AcceptLosses() error {
	now := d.enter()
	defer d.exit(now)
	d.node.AcceptLosses(now, d.node.WordFor(now))
	d.nudgeKeeper()
	return nil
}
