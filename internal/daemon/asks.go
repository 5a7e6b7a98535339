package daemon

import (
	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/protocol"
)

// Ask verifies a signed one-off question and spreads it. Nothing of it is saved.
func (d *Daemon) Ask(document []byte) (uint32, error) {
	ask, err := d.cfg.Mesh.VerifyAsk(document)
	if err != nil {
		return 0, api.Invalid(err)
	}
	now := d.enter()
	defer d.exit(now)
	id, err := d.node.Ask(now, ask)
	return id, api.Invalid(err)
}

// StopAsking ends one in the whole mesh.
func (d *Daemon) StopAsking(id uint32) {
	now := d.enter()
	defer d.exit(now)
	d.node.StopAsking(now, id)
}

// Asks returns those that are running or have lately ended.
func (d *Daemon) Asks() []protocol.Run {
	defer d.exit(d.enter())
	return d.node.Asks()
}
