package daemon

import (
	"slices"

	"tidepool.example/tidepool/internal/envelope"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

// earlierRing is a saved ring, with what releases up to 612102d added. Those let an edited mesh file overrule the ring, and left that as it was.
type earlierRing struct {
	envelope.Keyring
	// SavedUnder has the fingerprints of the mesh file's keys as of the ring's write.
	SavedUnder []string `json:"file_keys"`
	SetAside   bool     `json:"overruled"`
}

// upgraded is the ring that the release ran with: the mesh file's keys, if the folder shows that a start has gone by them,
// or that they were put there after its last step. That release's own next start would take them too.
func (r earlierRing) upgraded(s *store.Store, file *mesh.File) (ring savedRing, known bool) {
	if len(r.SavedUnder) == 0 || len(r.Keys) == 0 {
		return savedRing{Keyring: r.Keyring}, true
	}
	lastStart, state := store.Load[struct{ Key string }](s, store.State) // all that releases before 612102d noted, and not at once
	edited := file.Key.String() != r.SavedUnder[0]
	if replaced, err := r.Replace(file.Keys()); err == nil && (r.SetAside || edited && lastStart.Key == file.Key.String() || r.installedOnly(file.Key)) {
		return savedRing{Keyring: replaced}, true
	}
	_, spare := store.Load[earlierRing](s, store.SpareKeys) // 612102d, which noted each edit that won, was the first to write it
	undecided := edited && slices.Index(r.Keys, file.Key) > 0 && spare != store.Intact
	return savedRing{r.Keyring, undecided}, state != store.Unread
}

// installedOnly reports whether no step has put a key of the ring in use. One that did would have moved it ahead of the key that the ring began with.
// A mesh file that names it is then no late record of those steps, but the operator's way to switch.
func (r earlierRing) installedOnly(key mesh.Key) bool {
	began := slices.IndexFunc(r.Keys, func(k mesh.Key) bool { return k.String() == r.SavedUnder[0] })
	return began >= 0 && slices.Index(r.Keys, key) > began
}
