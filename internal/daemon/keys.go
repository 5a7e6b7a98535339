package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/envelope"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

// readKeys returns the saved ring, which is empty until the first key step. If that is lost it
// returns the spare, since nobody else can tell the router which keys it has retired.
func readKeys(s *store.Store, file *mesh.File) (ring envelope.Keyring, known bool) {
	saved, found := store.Load[earlierRing](s, store.Keys)
	if found == store.Damaged || found == store.Absent {
		saved, found = store.Load[earlierRing](s, store.SpareKeys)
	}
	ring, known = saved.upgraded(s, file)
	return ring, known && found != store.Unread
}

// startingKeys is the ring that the node runs with, or an error if the operator must choose one.
func (d *Daemon) startingKeys(saved envelope.Keyring) (envelope.Keyring, error) {
	file := d.cfg.Mesh
	if len(saved.Keys) == 0 {
		return envelope.Keyring{Keys: file.Keys()}, nil
	}
	if unknown := saved.Unknown(file.Keys()); len(unknown) > 0 {
		return saved, fmt.Errorf("the mesh file names key %s, which this router has never held; its key steps put %s in use. "+
			"Run `tidepool key settle file` to go by the mesh file's keys, or `tidepool key settle steps` to keep the router's; "+
			"give either --data %s and the mesh file as --mesh", strings.Join(unknown, " and "), saved.Keys[0], d.cfg.Dir)
	}
	if saved.Keys[0] != file.Key {
		d.cfg.Log.Warn("the key steps have put another key in use than the mesh file's, and they decide", "in_use", saved.Keys[0].String(), "in_file", file.Key.String())
	}
	return saved, nil
}

// keepKeys mends whichever copy of the saved ring is damaged, missing or behind.
func (d *Daemon) keepKeys(saved envelope.Keyring) {
	if len(saved.Keys) > 0 {
		d.store.Keep(store.Keys, saved)
		d.store.Keep(store.SpareKeys, saved)
	}
}

func confirmKeys(s *store.Store, ring envelope.Keyring) error {
	if err := s.Confirm(store.Keys, ring); err != nil {
		return err
	}
	s.Keep(store.SpareKeys, ring)
	return nil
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
	if err := confirmKeys(d.store, ring); err != nil {
		return err
	}
	d.mu.Lock()
	d.keys = ring
	d.wire.box.SetKeys(ring.Keys)
	d.mu.Unlock()
	d.cfg.Log.Info("keys changed", "step", step, "in_use", ring.Keys[0].String(), "installed", len(ring.Keys))
	return nil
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

// SettleKeys lets a stopped node start under a mesh file, with that file's keys or with those of its own steps. It returns the ring once that is on disk.
func SettleKeys(dir string, file *mesh.File, byFile bool) (ring envelope.Keyring, err error) {
	s, err := store.OpenExisting(dir)
	if err != nil {
		return ring, err
	}
	defer s.Close()
	ring, known := readKeys(s, file)
	switch {
	case !known:
		return ring, cmp.Or(s.ReadError(store.Keys), s.ReadError(store.SpareKeys), s.ReadError(store.State))
	case len(ring.Keys) == 0 && byFile:
		return envelope.Keyring{Keys: file.Keys()}, nil
	case len(ring.Keys) == 0:
		return ring, errors.New("this data folder holds no key step, so the mesh file's keys apply")
	case !byFile:
		ring = ring.Refuse(file.Keys())
	default:
		if ring, err = ring.Replace(file.Keys()); err != nil {
			return ring, err
		}
	}
	return ring, confirmKeys(s, ring)
}
