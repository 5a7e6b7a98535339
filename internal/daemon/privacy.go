package daemon

import (
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

// readPrivacy takes settings that it cannot make out for ones that withhold everything.
func readPrivacy(s *store.Store) (mesh.Privacy, store.Found) {
	p, found := store.Load[mesh.Privacy](s, store.Privacy)
	p.Lost = found != store.Intact && found != store.Absent
	return p, found
}

// Privacy returns the member's settings.
func (d *Daemon) Privacy() mesh.Privacy {
	defer d.exit(d.enter())
	return d.privacy
}

// ClockLead is how far MeshTime may be ahead of the other routers'.
func (d *Daemon) ClockLead() time.Duration {
	defer d.exit(d.enter())
	return d.node.ClockLead()
}

// ChangePrivacy returns once the new settings are on disk and in force.
func (d *Daemon) ChangePrivacy(change tidepool.PrivacyChange) error {
	if err := d.beginChange(); err != nil {
		return err
	}
	defer d.changing.Unlock()
	active, newest := d.Revisions()
	changed, err := d.privacy.Changed(change, d.privacy.Fields(d.record, active.Questions, newest.Questions))
	if err != nil {
		return api.Invalid(err)
	}
	if err := d.store.Confirm(store.Privacy, changed); err != nil {
		return err
	}
	now := d.enter()
	defer d.exit(now)
	d.privacy = changed
	d.share(now)
	return nil
}
