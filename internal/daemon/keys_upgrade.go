package daemon

import (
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

// upgraded is the ring that the release ran with: the mesh file's keys, if the folder shows that a start has gone by them.
func (r earlierRing) upgraded(s *store.Store, file *mesh.File) (ring envelope.Keyring, known bool) {
	if len(r.SavedUnder) == 0 || len(r.Keys) == 0 {
		return r.Keyring, true
	}
	lastStart, state := store.Load[struct{ Key string }](s, store.State) // all that releases before 612102d noted
	startedSinceEdit := lastStart.Key == file.Key.String() && lastStart.Key != r.SavedUnder[0]
	if replaced, err := r.Replace(file.Keys()); err == nil && (r.SetAside || startedSinceEdit) {
		return replaced, true
	}
	return r.Keyring, state != store.Unread
}
