// Package mesh holds what the members of a mesh agree on: the mesh file, the questions
// that it asks, signed revisions of those questions, and the records that answer them.
package mesh

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidepool.example/tidepool/internal/plaintext"
)

// Defaults and limits of the mesh file.
const (
	DefaultEpoch = 48 * time.Second
	MinEpoch     = time.Second
	MaxEpoch     = time.Hour
	// MaxFileBytes is several times what the largest allowed questions take, comments included.
	MaxFileBytes = 512 << 10
	// MaxAcceptKeys bounds the decryptions that one junk packet can cost.
	MaxAcceptKeys = 3
	// MaxTurn keeps a mixer's share of hand-ins within what a router can take.
	MaxTurn = 1000
)

// File is a parsed mesh file.
type File struct {
	Name string
	// ID tells the mesh from others of its name. It may be empty.
	ID string
	// Key encrypts what a node sends. Packets under AcceptKeys are read too, which lets a key be replaced.
	Key        Key
	AcceptKeys []Key
	Epoch      time.Duration
	// Step is as the file gives it, or 0. See Schedule.
	Step   time.Duration
	Engine Engine
	// Turn says that one able router in this many mixes in each epoch. 0 leaves it to the mesh's size.
	Turn int
	// Contacts are HOST:PORT addresses of members; the host may be a name.
	Contacts []string
	// Signers may sign revisions.
	Signers []ed25519.PublicKey
	// Revision is number 0 and holds the file's own questions.
	Revision *Revision
}

// Identity is what a data folder knows its mesh by. No name holds a line break.
func (f *File) Identity() string {
	if f.ID == "" {
		return f.Name
	}
	return f.Name + "\n" + f.ID
}

// Keys returns the key in use, then the others that are accepted.
func (f *File) Keys() []Key { return append([]Key{f.Key}, f.AcceptKeys...) }

// Load reads and parses the mesh file at path.
func Load(path string) (*File, error) {
	return plaintext.Load(path, MaxFileBytes, func(text string) (*File, error) { return readTOML(text, readFile) })
}

// Parse reads a mesh file. An error gives the line and the cause.
func Parse(data []byte) (*File, error) { return parse(data, readFile) }

// ParseQuestions reads only the fields and models of a mesh file, whose other keys may be left out.
func ParseQuestions(data []byte) (*Questions, error) {
	return parse(data, func(t table) (*Questions, error) { return readQuestions(t.only(fileKeys...)) })
}

func parse[T any](data []byte, read func(table) (T, error)) (result T, err error) {
	text, err := plaintext.Read(bytes.NewReader(data), MaxFileBytes)
	if err != nil {
		return result, err
	}
	return readTOML(text, read)
}

var fileKeys = []string{"name", "id", "key", "accept_keys", "epoch", "step", "engine", "turn", "contacts", "signers", localityKey, minGroupKey, "fields", "models"}

func readFile(t table) (*File, error) {
	t = t.only(fileKeys...)
	t.require("name", "key")
	f := &File{
		Name:       get(t, "name", asText),
		ID:         get(t, "id", fromText(parseID)),
		Key:        get(t, "key", fromText(ParseKey)),
		AcceptKeys: get(t, "accept_keys", listOf(fromText(ParseKey))),
		Epoch:      DefaultEpoch,
		Step:       get(t, "step", asDuration),
		Engine:     get(t, "engine", fromText(ParseEngine)),
		Turn:       get(t, "turn", asTurn),
		Contacts:   get(t, "contacts", listOf(fromText(asContact))),
		Signers:    get(t, "signers", listOf(fromText(ParseSigner))),
	}
	if t.has("epoch") {
		f.Epoch = get(t, "epoch", asDuration)
	}
	f.AcceptKeys = slices.DeleteFunc(f.AcceptKeys, func(k Key) bool { return k == f.Key })
	if len(f.AcceptKeys) > MaxAcceptKeys {
		t.fail(fmt.Errorf("at most %d are allowed; retire one first", MaxAcceptKeys), "accept_keys")
	}
	t.fail(CheckText(f.Name), "name")
	t.fail(CheckEpoch(f.Epoch), "epoch")
	if t.has("step") {
		t.fail(f.Engine.CheckStep(f.Epoch, f.Step), "step")
	}
	q, err := readQuestions(t)
	if err != nil {
		return nil, err
	}
	f.Revision = &Revision{Questions: q, Digest: q.Digest()}
	return f, nil
}

// idBytes are drawn for each new mesh file.
const idBytes = 8

// parseID is strict, since a slip in an id would make the router forget its mesh.
func parseID(text string) (string, error) {
	id, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(id) != idBytes {
		return "", fmt.Errorf("must be the %d hexadecimal digits that `tidepool init` wrote; copy it from another router's file", 2*idBytes)
	}
	return hex.EncodeToString(id), nil
}

func asTurn(v any) (int, error) {
	if n, ok := v.(int64); ok && n >= 0 && n <= MaxTurn {
		return int(n), nil
	}
	return 0, fmt.Errorf("must be a whole number from 1 to %d, or 0 for automatic", MaxTurn)
}

// CheckEpoch says why a mesh cannot have epochs of this length, or returns nil.
func CheckEpoch(epoch time.Duration) error {
	if epoch < MinEpoch || epoch > MaxEpoch || epoch%time.Millisecond != 0 {
		return fmt.Errorf("%s is not a whole number of milliseconds from %s to %s",
			epoch, formatDuration(MinEpoch), formatDuration(MaxEpoch))
	}
	return nil
}
