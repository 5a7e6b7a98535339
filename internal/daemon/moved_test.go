package daemon

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"os"
	"testing"
	"time"

	"tidepool.example/tidepool"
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

func TestOnlyTheIDTellsAMeshFromItsNamesake(t *testing.T) {
	for name, c := range map[string]struct {
		was, is string
		newRest bool
	}{
		"another id and nothing else": {"a", "b", false},
		"from no id to one":           {"", "b", true},
		"from an id to none":          {"a", "", true},
		"a new key, signer and hub":   {"a", "a", true},
		"those without an id":         {"", "", true},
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
			file.ID = c.was
			assignState(t, cfg.Dir, file)
			for start, id := range []string{c.was, c.is, c.is} {
				if file.ID = id; start == 1 && c.newRest {
					file.Key, file.Signers, file.Contacts = mesh.NewKey(), []ed25519.PublicKey{mesh.NewSigningKey().Signer()}, []string{"127.0.0.1:2"}
				}
				d, err := Open(cfg)
				if err != nil {
					t.Fatal(err)
				}
				if start == 0 {
					err = keepWord(d)
				}
				keeps := start == 0 || c.was == c.is
				size, word, join := d.node.Saved().Memory.Usual, d.keptWord.Value.Count, d.cfg.Join
				if err != nil || (size != 0) != keeps || (word != 0) != keeps || d.Status().Joined != keeps || len(join) == 0 {
					t.Errorf("start %d: a usual count of %d, a word for %d, --join %q, %v", start, size, word, join, err)
				}
				d.saveState()
				d.close()
			}
		})
	}
}

// assignState makes a folder's state that of a mesh.
func assignState(t *testing.T, dir string, file *mesh.File) {
	t.Helper()
	folder, err := store.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	state, _ := store.Load[saving.State](folder, store.State)
	state.Mesh = file.Identity()
	if err := errors.Join(folder.Save(store.State, state), folder.Close()); err != nil {
		t.Fatal(err)
	}
}

func TestOneStartWithANamesakesFileLosesNothing(t *testing.T) {
	own, err := mesh.Load("testdata/format-1/mesh.toml")
	if err != nil {
		t.Fatal(err)
	}
	own.Name, own.Signers = "home", []ed25519.PublicKey{mesh.NewSigningKey().Signer()}
	other := *own
	other.ID = "another"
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
			d.keptWord.Value.Count = 1
			err = errors.Join(d.store.Save(store.State, saving.State{Mesh: own.Name}), d.store.Save(store.Word, ofMesh[protocol.Word]{own.Name, d.keptWord.Value}))
		}
		served, failure := d.history.Trend(time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC), tidepool.HistoryQuery{Period: tidepool.Month})
		kept, atHome := [...]bool{len(served.Points) > 0, len(d.cfg.Join) > 0, d.keptWord.Value.Count > 0}, file == own
		if err := errors.Join(err, failure); err != nil || kept != [...]bool{atHome, atHome, atHome} {
			t.Errorf("start %d: %d points, --join %q, the word %+v, %v", start, len(served.Points), d.cfg.Join, d.keptWord, err)
		}
		d.close()
	}
}
