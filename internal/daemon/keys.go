package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/envelope"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

// savedRing is what the folder says of the keys.
type savedRing struct {
	envelope.Keyring
	// undecided is set if an earlier release may have run with the mesh file's key, and may as well have left that by a step.
	// Either key may then be one that was given up, so the router uses neither until a step says which.
	undecided bool
}

const undecidedAdvice = "the mesh file names key %s and the key steps put %s in use, and the release before did not note which came last. " +
	"This router stays out of the mesh until you run `tidepool key use` for the right one, or `tidepool key retire` for the other"

// readKeys returns the saved ring, which is Absent until the first key step. Each confirmed step is in both
// of its copies, so either serves. Nobody else can tell the router which keys it has retired.
func readKeys(s *store.Store, file *mesh.File) (savedRing, store.Found) {
	saved, found := store.Load[earlierRing](s, store.Keys)
	if first := found; first == store.Damaged || first == store.Absent {
		if saved, found = store.Load[earlierRing](s, store.SpareKeys); found == store.Absent {
			found = first
		}
	}
	ring, known := saved.upgraded(s, file)
	if !known {
		return ring, store.Unread
	}
	return ring, found
}

var errKeysLost = errors.New("both copies of this router's key steps are lost, so it cannot tell whether the mesh file's key was retired. " +
	"Make sure that the file has the mesh's present key, and run `tidepool key settle file`")

// startingKeys is the ring that the node runs with, or an error if the operator must choose one.
func (d *Daemon) startingKeys(saved envelope.Keyring, found store.Found) (envelope.Keyring, error) {
	file := d.cfg.Mesh
	if found == store.Damaged {
		return saved, fmt.Errorf("%w with --data %s and the mesh file as --mesh", errKeysLost, d.cfg.Dir)
	}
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
func (d *Daemon) keepKeys(saved savedRing) {
	if len(saved.Keys) > 0 && !saved.undecided {
		d.store.Keep(store.Keys, saved.Keyring)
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
	if err == nil && d.wire.muted && step != tidepool.KeyUse && slices.Contains(ring.Keys, d.cfg.Mesh.Key) {
		err = fmt.Errorf(undecidedAdvice, d.cfg.Mesh.Key, d.keys.Keys[0])
	}
	if err != nil {
		return api.Invalid(err)
	}
	if err := d.store.Confirm(store.Keys, ring); err != nil {
		return err
	}
	d.mu.Lock()
	d.keys, d.wire.muted = ring, false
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
	saved, found := readKeys(s, file)
	ring = saved.Keyring
	switch {
	case found == store.Unread:
		return ring, cmp.Or(s.ReadError(store.Keys), s.ReadError(store.SpareKeys), s.ReadError(store.State))
	case found == store.Damaged && byFile:
		ring.Keys = file.Keys()
	case found == store.Damaged:
		return ring, errKeysLost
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
	return ring, s.Confirm(store.Keys, ring)
}
