package daemon

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"os"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/envelope"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
)

// The month is one that an earlier program wrote, so at first only the state tells whose it is.
func TestAMovedRouterDoesNotServeItsOldMeshsMonth(t *testing.T) {
	file, err := mesh.Load("testdata/format-1/mesh.toml")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/first-history")); err != nil {
		t.Fatal(err)
	}
	for start, name := range []string{"home", "away", "away", "home"} {
		file.Name = name
		d, err := Open(Config{Mesh: file, Dir: dir, Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		served, err := d.history.Trend(time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC), tidepool.HistoryQuery{Period: tidepool.Month})
		if err != nil || (len(served.Points) > 0) != (name == "home") {
			t.Errorf("start %d, %s: %d points, %v", start, name, len(served.Points), err)
		}
		if err := d.store.Save(store.State, saving.State{Mesh: name}); err != nil {
			t.Error(err)
		}
		d.close()
	}
}

func TestOnlyAMeshWithNothingInCommonButTheNameIsAnother(t *testing.T) {
	key := func(c *Config) { c.Mesh.Key = mesh.NewKey() }
	signer := func(c *Config) { c.Mesh.Signers = []ed25519.PublicKey{mesh.NewSigningKey().Signer()} }
	noSigner := func(c *Config) { c.Mesh.Signers = nil }
	hub := func(c *Config) { c.Mesh.Contacts, c.Join = []string{"127.0.0.1:2"}, nil }
	noHub := func(c *Config) { c.Join = nil }
	contact := openCopy(t, "format-3/minority").saver.OnDisk().Contacts[0].Addr
	member := func(c *Config) { c.Join = []string{contact.String()} }
	type edits []func(*Config)
	for name, c := range map[string]struct {
		edits
		moved bool
	}{
		"key, signer and hub":      {edits{key, signer, hub}, true},
		"key and hub":              {edits{key, hub}, false},
		"key and signer":           {edits{key, signer}, false},
		"signer and hub":           {edits{signer, hub}, false},
		"key, no signer and hub":   {edits{key, noSigner, hub}, false},
		"key, signer and no hub":   {edits{key, signer, noHub}, false},
		"key, signer and a member": {edits{key, signer, member}, false},
	} {
		t.Run(name, func(t *testing.T) {
			file, err := mesh.Load("testdata/format-3/mesh.toml")
			if err != nil {
				t.Fatal(err)
			}
			cfg := Config{Mesh: file, Dir: t.TempDir(), Join: []string{"127.0.0.1:1"}, Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)}
			if err := os.CopyFS(cfg.Dir, os.DirFS("testdata/format-3/minority")); err != nil {
				t.Fatal(err)
			}
			for start, edits := range []edits{{signer}, c.edits, nil} {
				for _, edit := range edits {
					edit(&cfg)
				}
				d, err := Open(cfg)
				if err != nil {
					t.Fatal(err)
				}
				if start == 0 {
					err = d.AcceptLosses()
				}
				keeps := start == 0 || !c.moved
				size, word, join := d.node.Saved().Memory.Usual, d.keptWord.Count, d.cfg.Join
				if err != nil || (size != 0) != keeps || word == 0 || len(join) == 0 {
					t.Errorf("start %d: a usual count of %d, a word for %d, --join %q, %v", start, size, word, join, err)
				}
				d.saveState()
				d.close()
			}
		})
	}
}

func TestOneStartWithANamesakesFileLosesNothing(t *testing.T) {
	own, err := mesh.Load("testdata/format-1/mesh.toml")
	if err != nil {
		t.Fatal(err)
	}
	own.Name, own.Signers = "home", []ed25519.PublicKey{mesh.NewSigningKey().Signer()}
	other := *own
	other.Key, other.Signers, other.Contacts = mesh.NewKey(), []ed25519.PublicKey{mesh.NewSigningKey().Signer()}, []string{"127.0.0.1:2"}
	cfg := Config{Dir: t.TempDir(), Join: []string{"127.0.0.1:1"}, Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)}
	if err := os.CopyFS(cfg.Dir, os.DirFS("testdata/first-history")); err != nil {
		t.Fatal(err)
	}
	for start, file := range []*mesh.File{own, &other, own} {
		cfg.Mesh = file
		d, err := Open(cfg)
		if err != nil {
			t.Fatal(err)
		}
		if cfg.Join = nil; start == 0 {
			d.keptWord.Count = 1
			err = errors.Join(d.store.Save(store.State, saving.State{Mesh: own.Name, Home: d.home}), d.store.Save(store.Word, ofMesh[protocol.Word]{own.Name, d.keptWord}))
		}
		served, failure := d.history.Trend(time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC), tidepool.HistoryQuery{Period: tidepool.Month})
		if err := errors.Join(err, failure); err != nil || len(served.Points) == 0 || len(d.cfg.Join) == 0 || d.keptWord.Count == 0 {
			t.Errorf("start %d: %d points, --join %q, the word %+v, %v", start, len(served.Points), d.cfg.Join, d.keptWord, err)
		}
		d.close()
	}
}

func TestARetiredKeyDoesNotHideAMove(t *testing.T) {
	file := &mesh.File{Key: mesh.NewKey(), Signers: []ed25519.PublicKey{mesh.NewSigningKey().Signer()}, Contacts: []string{"127.0.0.1:2"}}
	was := saving.State{Home: saving.Home{Key: "retired", Signers: []string{"former"}}}
	was.Memory.Count = 8
	d := Daemon{cfg: Config{Mesh: file}}
	if is := d.ownState(was, envelope.Keyring{Keys: file.Keys(), Retired: []string{"retired"}}); is.Memory.Count != 0 {
		t.Errorf("it keeps %+v", is.Memory)
	}
}
