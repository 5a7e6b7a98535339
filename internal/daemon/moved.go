package daemon

import (
	"slices"

	"tidepool.example/tidepool/internal/envelope"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
)

// namesake stands on the disk for a former mesh that had the same name as the present one.
func (d *Daemon) namesake() string { return "former " + d.cfg.Mesh.Name }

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
	if !f.state.Left(given, keys.Knows) {
		return f
	}
	for _, name := range []*string{&f.state.Mesh, &f.join.Mesh, &f.word.Mesh} {
		if *name == d.cfg.Mesh.Name {
			*name = d.namesake()
		}
	}
	return f
}

// markNamesake writes that down, before the state forgets it.
func (d *Daemon) markNamesake(f folder) {
	if f.join.Mesh == d.namesake() && len(d.cfg.Join) == 0 {
		d.store.Keep(store.Join, f.join)
	}
	if f.word.Mesh == d.namesake() {
		d.store.Keep(store.Word, f.word)
	}
}
