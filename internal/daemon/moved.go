package daemon

import (
	"slices"

	"tidepool.example/tidepool/internal/envelope"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/saving"
)

func (d *Daemon) homeWith(keys envelope.Keyring, join []string) saving.Home {
	home := saving.Home{Key: keys.Keys[0].String(), Seeds: slices.Concat(d.cfg.Mesh.Contacts, join)}
	for _, signer := range d.cfg.Mesh.Signers {
		home.Signers = append(home.Signers, mesh.FormatSigner(signer))
	}
	return home
}

// ownState is what a state says of the present mesh. That one of the same name is another is a guess, so it costs only what peers can tell again.
func (d *Daemon) ownState(onDisk saving.State, keys envelope.Keyring) saving.State {
	state, given := onDisk.For(d.cfg.Mesh.Name), d.homeWith(keys, d.joinFrom(folder{}, saving.State{}))
	holds := func(fingerprint string) bool {
		return keys.Knows(fingerprint) && !slices.Contains(keys.Retired, fingerprint)
	}
	if state.Left(given, holds) {
		return state.Uncounted()
	}
	return state
}
