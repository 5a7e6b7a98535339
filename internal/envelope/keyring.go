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
	// Keys is never empty. The first seals and all open.
	Keys []mesh.Key `json:"keys"`
	// Retired holds fingerprints, so that a mesh file that is behind cannot bring a key back.
	Retired []string `json:"retired,omitempty"`
	// FileKeys holds the fingerprints of the mesh file's keys when the ring was last resumed.
	FileKeys []string `json:"file_keys"`
	// Untried holds the fingerprints of keys, retired or not, that the node has never sent under.
	Untried []string `json:"untried,omitempty"`
	// Revived is set if the first of FileKeys was retired, and then installed again.
	Revived bool `json:"revived,omitempty"`
	// Overruled is set once a start has gone by an edit instead. The ring then serves only with a file whose key is retired.
	Overruled bool `json:"overruled,omitempty"`
}

// Resume returns the ring that a node starts with, given its mesh file's keys. The receiver is the
// saved ring, or zero. A mesh file whose keys have changed since then is the operator's later word,
// and wins unless it would send under a retired key, or only follows the steps.
func (r Keyring) Resume(fileKeys []mesh.Key) Keyring {
	prints := fingerprints(fileKeys)
	if len(r.Keys) > 0 && (slices.Equal(prints, r.FileKeys) && !r.Overruled || r.retired(fileKeys[0])) {
		r.Overruled = false
		return r
	}
	next := Keyring{Keys: fileKeys[:1:1], Retired: r.Retired, FileKeys: prints}
	if r.cameBy(prints[0]) {
		takenOut := func(key mesh.Key) bool {
			i := slices.Index(r.FileKeys, key.String())
			return (i > 0 || i == 0 && !r.Revived) && key != r.Keys[0] && !slices.Contains(fileKeys, key)
		}
		next.Keys, next.Untried = slices.DeleteFunc(slices.Clone(r.Keys), takenOut), r.Untried
	}
	for _, key := range fileKeys {
		if !next.Knows(key.String()) {
			next = next.accepting(key)
		}
	}
	return next
}

// AfterStart is what the disk is to hold after a start with these keys, so that the next can tell whether the file has changed again.
// Keys that an edit overruled are kept, since it may have been the wrong file, and the right one may name a retired key.
func (r Keyring) AfterStart(fileKeys []mesh.Key) Keyring {
	next := r.Resume(fileKeys)
	if r.retired(fileKeys[0]) || r.cameBy(fileKeys[0].String()) || slices.Equal(next.FileKeys, r.FileKeys) {
		return next
	}
	r.Overruled = true
	return r
}

// AfterStartUnder takes note that the last start sent under the key with that fingerprint. If it is the file's and not the ring's, the file had won.
func (r Keyring) AfterStartUnder(fingerprint string, fileKeys []mesh.Key) Keyring {
	edited := !slices.Equal(fingerprints(fileKeys), r.FileKeys)
	r.Overruled = r.Overruled || edited && fileKeys[0].String() == fingerprint && r.index(fingerprint) > 0
	return r
}

// cameBy reports whether steps have led to a key, so that putting it in the mesh file says nothing new. That is the
// last step of a replacement, and the node hears of it only at its next start, when the next one may be under way.
func (r Keyring) cameBy(fingerprint string) bool {
	editDue := r.Revived || len(r.FileKeys) > 0 && slices.Contains(r.Retired, r.FileKeys[0])
	i := r.index(fingerprint)
	return !r.Overruled && (i == 0 || i > 0 && editDue && !slices.Contains(r.Untried, fingerprint))
}

func fingerprints(keys []mesh.Key) []string {
	prints := make([]string, len(keys))
	for i, key := range keys {
		prints[i] = key.String()
	}
	return prints
}

func without(prints []string, fingerprint string) []string {
	return slices.DeleteFunc(slices.Clone(prints), func(p string) bool { return p == fingerprint })
}

func (r Keyring) accepting(key mesh.Key) Keyring {
	r.Keys = append(slices.Clone(r.Keys), key)
	r.Untried = append(without(r.Untried, key.String()), key.String())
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
	case !r.retired(key):
		return r.accepting(key), nil
	}
	// An operator who retired a key too early must be able to undo it.
	r.Keys, r.Retired = append(slices.Clone(r.Keys), key), without(r.Retired, key.String())
	r.Revived = r.Revived || slices.Index(r.FileKeys, key.String()) == 0
	return r, nil
}

// Use makes the node send under the installed key with that fingerprint.
func (r Keyring) Use(fingerprint string) (Keyring, error) {
	i := r.index(fingerprint)
	if i < 0 {
		return r, fmt.Errorf("no key %s is installed; install it on every router first", fingerprint)
	}
	r.Keys = slices.Concat(r.Keys[i:i+1], r.Keys[:i], r.Keys[i+1:])
	r.Untried = without(r.Untried, fingerprint)
	return r, nil
}

// Retire makes the node refuse the key with that fingerprint.
func (r Keyring) Retire(fingerprint string) (Keyring, error) {
	switch i := r.index(fingerprint); {
	case i == 0:
		return r, errors.New("that key is in use; use another on every router first")
	case i > 0:
		r.Keys = slices.Concat(r.Keys[:i], r.Keys[i+1:])
		r.Retired = append(slices.Clone(r.Retired), fingerprint)
	case !slices.Contains(r.Retired, fingerprint):
		return r, fmt.Errorf("no key %s is installed", fingerprint)
	}
	return r, nil
}

func (r Keyring) index(fingerprint string) int {
	return slices.IndexFunc(r.Keys, func(k mesh.Key) bool { return k.String() == fingerprint })
}
