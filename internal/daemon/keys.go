package daemon

import (
	"fmt"
	"os"
	"strings"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/envelope"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

// readKeys returns the saved ring, or the spare one if that is lost, since nobody else can tell the router which keys it has retired.
func (d *Daemon) readKeys() (ring envelope.Keyring, known bool) {
	ring, found := store.Load[envelope.Keyring](d.store, store.Keys)
	if found == store.Damaged || found == store.Absent {
		ring, found = store.Load[envelope.Keyring](d.store, store.SpareKeys)
	}
	// A release that started under an edited mesh file left the ring as it was. Only its state names the key that it went by.
	started, state := store.Load[struct{ Key string }](d.store, store.State)
	return ring.AfterStartUnder(started.Key, d.cfg.Mesh.Keys()), found != store.Unread && state != store.Unread
}

// keepKeys mends whichever copy of the saved ring is damaged, missing or behind.
func (d *Daemon) keepKeys(saved envelope.Keyring) {
	if len(saved.Keys) > 0 {
		d.store.Keep(store.Keys, saved)
		d.store.Keep(store.SpareKeys, saved)
	}
}

// ChangeKey takes one step of replacing the mesh key, and returns once it is on disk.
// Install takes a key; the other steps take a key or its fingerprint.
func (d *Daemon) ChangeKey(step tidepool.KeyStep, text string) error {
	if err := d.beginChange(); err != nil {
		return err
	}
	defer d.changing.Unlock()
	ring, err := afterStep(d.keys, step, text)
	if err != nil {
		return api.Invalid(err)
	}
	// An edit of the mesh file takes effect at the next start, but must not pass for later than this step.
	saved, err := afterStep(d.keysAfterEdits(), step, text)
	if err != nil {
		edited := saved.FileKeys // the step contradicts the edit, and so overrules it
		saved = ring
		saved.FileKeys = edited
	}
	if err := d.store.Confirm(store.Keys, saved); err != nil {
		return err
	}
	d.store.Keep(store.SpareKeys, saved)
	d.keysAtRestart = saved
	d.mu.Lock()
	d.keys = ring
	d.wire.box.SetKeys(ring.Keys)
	d.mu.Unlock()
	d.cfg.Log.Info("keys changed", "step", step, "in_use", ring.Keys[0].String(), "installed", len(ring.Keys))
	return nil
}

// keysAfterEdits is the ring that the node would start with now.
func (d *Daemon) keysAfterEdits() envelope.Keyring {
	if info, err := os.Stat(d.cfg.MeshPath); err == nil && !info.Mode().IsRegular() {
		return d.keysAtRestart // a pipe has been read once and for all
	}
	file, err := mesh.Load(d.cfg.MeshPath)
	if err != nil {
		return d.keysAtRestart // no node starts from such a file, so an edit is still to come
	}
	return d.keysAtRestart.Resume(file.Keys())
}

func afterStep(ring envelope.Keyring, step tidepool.KeyStep, text string) (envelope.Keyring, error) {
	key, err := mesh.ParseKey(text)
	fingerprint := key.String()
	if text = strings.TrimSpace(text); step != tidepool.KeyInstall && len(text) == len(fingerprint) {
		fingerprint, err = strings.ToLower(text), nil
	}
	switch {
	case err != nil:
		return ring, fmt.Errorf("the key: %w", err)
	case step == tidepool.KeyInstall:
		return ring.Install(key)
	case step == tidepool.KeyUse:
		return ring.Use(fingerprint)
	default:
		return ring.Retire(fingerprint)
	}
}
