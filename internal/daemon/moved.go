package daemon

import (
	"slices"
	"strings"

	"tidepool.example/tidepool/internal/envelope"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
)

// namesake, followed by a key's fingerprint, stands on the disk for a former mesh of the same name.
func (d *Daemon) namesake() string { return d.cfg.Mesh.Name + " under the key " }

func (d *Daemon) isNamesake(name string) bool { return strings.HasPrefix(name, d.namesake()) }

// isOwn reports whether a name on the disk is the present mesh's. A router may come back to a former one, as after a start with the wrong file.
func (d *Daemon) isOwn(name string) bool {
	key, former := strings.CutPrefix(name, d.namesake())
	return name == d.cfg.Mesh.Name || former && d.keysAtStart.Knows(key)
}

func (d *Daemon) homeWith(keys envelope.Keyring, join []string) saving.Home {
	home := saving.Home{Key: keys.Keys[0].String(), Seeds: slices.Concat(d.cfg.Mesh.Contacts, join)}
	for _, signer := range d.cfg.Mesh.Signers {
		home.Signers = append(home.Signers, mesh.FormatSigner(signer))
	}
	return home
}

// tellNamesake makes a folder from another mesh of the same name like one from any other mesh. It writes nothing.
func (d *Daemon) tellNamesake(f folder, keys envelope.Keyring) folder {
	given := d.homeWith(keys, d.joinFrom(folder{}, saving.State{}))
	left := f.state.Left(given, keys.Knows)
	for _, name := range []*string{&f.state.Mesh, &f.join.Mesh, &f.word.Mesh} {
		if left && *name == d.cfg.Mesh.Name {
			*name = d.namesake() + f.state.Home.Key
		} else if d.isOwn(*name) {
			*name = d.cfg.Mesh.Name
		}
	}
	return f
}

// markNamesake writes that down, before the state forgets it.
func (d *Daemon) markNamesake(f folder) {
	if d.isNamesake(f.join.Mesh) && len(d.cfg.Join) == 0 {
		d.store.Keep(store.Join, f.join)
	}
	if d.isNamesake(f.word.Mesh) {
		d.store.Keep(store.Word, f.word)
	}
}
