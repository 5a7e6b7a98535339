package daemon

import (
	"context"
	"fmt"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/live"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/sleep"
)

// d.record is only what the disk holds. Live values are laid over it wherever it is shown or shared, so none can reach the flash.

// withLive returns a record with the live values. The caller holds mu.
func (d *Daemon) withLive(now protocol.Instant, r mesh.Record) mesh.Record {
	if len(d.cfg.Sources) == 0 {
		return r
	}
	health := d.node.Status(now)
	return d.live.Over(r, health.Active.Questions, health.Newest.Questions)
}

// shown is a record that has just been written, as a reader would get it.
func (d *Daemon) shown(written mesh.Record, err error) (mesh.Record, error) {
	now := d.enter()
	defer d.exit(now)
	return d.withLive(now, written), err
}

// share gives the node what the mesh may learn. The caller holds mu.
func (d *Daemon) share(now protocol.Instant) {
	d.node.SetRecord(now, d.privacy.Shared(d.withLive(now, d.record)))
}

// refuseLive keeps a write from being confirmed that would never count.
func (d *Daemon) refuseLive(object []byte) error {
	for _, name := range mesh.NamesSet(object) {
		if source := d.live.SourceOf(name); source != "" {
			return api.Invalid(fmt.Errorf("%s is a live field, which the source %s fills; to set it by hand, take it out of the sources file", name, source))
		}
	}
	return nil
}

// readSources starts a task for each.
func (d *Daemon) readSources(ctx context.Context, start func(task func())) {
	for i, source := range d.cfg.Sources {
		wanted := func() bool {
			now := d.enter()
			defer d.exit(now)
			health := d.node.Status(now)
			if d.live.Wanted(i, health.Active.Questions, health.Newest.Questions) {
				return true
			}
			d.live.Withdraw(i)
			return false
		}
		post := func(r live.Report) {
			now := d.enter()
			defer d.exit(now)
			d.live.Post(i, r)
			d.share(now)
		}
		start(func() { live.NewReader(source, d.clock.now).Run(ctx, wanted, post) })
	}
	if len(d.cfg.Sources) > 0 {
		start(func() { d.followRevisions(ctx) })
	}
}

// followRevisions lets a revision have the values of a source that will not be read again for long.
func (d *Daemon) followRevisions(ctx context.Context) {
	var seen [2]*mesh.Revision
	for sleep.For(ctx, d.cfg.Mesh.Epoch/4) {
		if active, newest := d.Revisions(); seen != [2]*mesh.Revision{active, newest} {
			seen = [2]*mesh.Revision{active, newest}
			d.shareAgain()
		}
	}
}

func (d *Daemon) shareAgain() {
	now := d.enter()
	defer d.exit(now)
	d.share(now)
}

func (d *Daemon) diagnoseSources(found *problems, now protocol.Instant, health protocol.Status) []tidepool.LiveField {
	fields, faults := d.live.Status(now, health.Active.Questions, health.Newest.Questions)
	*found = append(*found, faults...)
	return fields
}
