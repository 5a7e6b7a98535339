package envelope

import (
	"errors"
	"fmt"
	"slices"

	"tidepool.example/tidepool/internal/mesh"
)

// maxKeys bounds the decryptions that one junk datagram can cost.
const maxKeys = 1 + mesh.MaxAcceptKeys

// Keyring is a node's keys as an operator's commands have left them. It is a value: each step
// returns a new one, so a step that cannot be saved changes nothing. Every step may be repeated.
type Keyring struct {
	// Keys is empty only in the zero Keyring. The first seals and all open.
	Keys []mesh.Key `json:"keys"`
	// Retired holds fingerprints, so that a mesh file that is behind cannot bring a key back.
	Retired []string `json:"retired,omitempty"`
	// Dropped holds the fingerprints of keys that gave way to a mesh file's. Another file may bring one back, but no backup.
	Dropped []string `json:"dropped,omitempty"`
}

// Unknown lists the fingerprints of those keys that the ring has never held.
func (r Keyring) Unknown(keys []mesh.Key) (fingerprints []string) {
	for _, key := range keys {
		if !r.Knows(key.String()) {
			fingerprints = append(fingerprints, key.String())
		}
	}
	return fingerprints
}

// Refuse counts those keys as retired that the ring has never held.
func (r Keyring) Refuse(keys []mesh.Key) Keyring {
	r.Retired = slices.Concat(r.Retired, r.Unknown(keys))
	return r
}

// Replace takes a mesh file's keys in place of the ring's. It brings back none that is retired.
func (r Keyring) Replace(keys []mesh.Key) (Keyring, error) {
	if r.retired(keys[0]) {
		return r, fmt.Errorf("the mesh file's key %s is retired; only `tidepool key install` brings it back", keys[0])
	}
	for _, key := range r.Keys {
		r.Dropped = append(slices.Clip(r.Dropped), key.String())
	}
	return r.holding(slices.DeleteFunc(slices.Clone(keys), r.retired)), nil
}

func (r Keyring) holding(keys []mesh.Key) Keyring {
	r.Keys = keys
	r.Dropped = slices.DeleteFunc(slices.Clone(r.Dropped), r.Knows)
	return r
}

func (r Keyring) retired(key mesh.Key) bool { return slices.Contains(r.Retired, key.String()) }

// Knows reports whether the node holds the key with that fingerprint, or has retired it.
func (r Keyring) Knows(fingerprint string) bool {
	return r.index(fingerprint) >= 0 || slices.Contains(r.Retired, fingerprint)
}

// Install makes the node accept key.
func (r Keyring) Install(key mesh.Key) (Keyring, error) {
	switch {
	case slices.Contains(r.Keys, key):
		return r, nil
	case len(r.Keys) >= maxKeys:
		return r, fmt.Errorf("%d keys are installed already; retire one first", len(r.Keys))
	}
	// An operator who retired a key too early must be able to undo it.
	r.Retired = slices.DeleteFunc(slices.Clone(r.Retired), func(retired string) bool { return retired == key.String() })
	return r.holding(append(slices.Clone(r.Keys), key)), nil
}

// Use makes the node send under the installed key with that fingerprint.
func (r Keyring) Use(fingerprint string) (Keyring, error) {
	i := r.index(fingerprint)
	if i < 0 {
		return r, fmt.Errorf("no key %s is installed; install it on every router first", fingerprint)
	}
	r.Keys = slices.Concat(r.Keys[i:i+1], r.Keys[:i], r.Keys[i+1:])
	return r, nil
}

// Retire makes the node refuse the key with that fingerprint.
func (r Keyring) Retire(fingerprint string) (Keyring, error) {
	switch i := r.index(fingerprint); {
	case i == 0:
		return r, errors.New("that key is in use; use another on every router first")
	case i > 0, slices.Contains(r.Dropped, fingerprint):
		r.Retired = append(slices.Clone(r.Retired), fingerprint)
		r = r.holding(slices.DeleteFunc(slices.Clone(r.Keys), func(k mesh.Key) bool { return k.String() == fingerprint })) // a mesh file may list it twice
	case !slices.Contains(r.Retired, fingerprint):
		return r, fmt.Errorf("no key %s is installed", fingerprint)
	}
	return r, nil
}

func (r Keyring) index(fingerprint string) int {
	return slices.IndexFunc(r.Keys, func(k mesh.Key) bool { return k.String() == fingerprint })
}
