package daemon

import (
	"fmt"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/store"
)

// stopsApart spares the flash of a mesh whose operator stops many questions.
const stopsApart = time.Hour

// Ask verifies a signed one-off question and spreads it. It is not saved.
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

// StopAsking ends one in the whole mesh, and returns once that is on disk. A disk that fails does not keep it running.
func (d *Daemon) StopAsking(id uint32) error {
	now := d.enter()
	d.node.StopAsking(now, id)
	d.exit(now)
	if err := d.confirmStops(); err != nil {
		return fmt.Errorf("the question is stopped, but a restart could bring it back: %w", err)
	}
	return nil
}

func (d *Daemon) confirmStops() error {
	if err := d.beginChange(); err != nil {
		return err
	}
	defer d.changing.Unlock()
	next, _ := d.withStops()
	if len(next.Stops) == 0 { // it had ended by itself
		return nil
	}
	return d.confirmWord(next)
}

// withStops is the operator's file with the stops that the node knows, and those of them that it has lacked.
func (d *Daemon) withStops() (next storedWord, news []protocol.Stop) {
	defer d.exit(d.enter())
	next = d.keptWord
	next.Mesh, next.Stops = d.cfg.Mesh.Identity(), d.node.Stops()
	return next, slices.DeleteFunc(slices.Clone(next.Stops), func(s protocol.Stop) bool {
		return slices.ContainsFunc(d.keptWord.Stops, func(kept protocol.Stop) bool { return kept.ID == s.ID })
	})
}

// saveStops writes the stops that peers have told of, so that none depends on one router's disk.
func (d *Daemon) saveStops(stopping bool) {
	d.changing.Lock()
	defer d.changing.Unlock()
	next, news := d.withStops()
	now, lasting := d.clock.now(), slices.ContainsFunc(news, func(s protocol.Stop) bool { return !s.Once })
	if lasting && (stopping || now >= d.stopsDue) {
		d.keptWord, d.stopsDue = next, now+stopsApart
		d.store.Keep(store.Word, next)
	}
}

// Asks returns those that are running or have lately ended.
func (d *Daemon) Asks() []protocol.Run {
	defer d.exit(d.enter())
	return d.node.Asks()
}
