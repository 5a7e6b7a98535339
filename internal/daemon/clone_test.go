package daemon

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

// inheritsOrigin reports whether a router takes itself for one that has been counted in another's mesh.
func inheritsOrigin(got protocol.Saved, original *Daemon) bool {
	return got.Origin.Tag != 0 && !got.Origin.Unseen || got.Origin.Tag == original.node.Saved().Origin.Tag
}

func TestWhichFoldersKeepTheirLabel(t *testing.T) {
	for name, c := range map[string]struct {
		meshFile string
		removed  []string
		keeps    bool
	}{
		"a clone of an image":        {"format-3", []string{"token", "record"}, false},
		"a token to be made afresh":  {"format-3", []string{"token"}, true},
		"a new key in the mesh file": {"format-1", nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			was := openCopy(t, "format-3/minority")
			file, err := mesh.Load(filepath.Join("testdata", c.meshFile, "mesh.toml"))
			if err != nil {
				t.Fatal(err)
			}
			dir := t.TempDir()
			if err := os.CopyFS(dir, os.DirFS("testdata/format-3/minority")); err != nil {
				t.Fatal(err)
			}
			for _, name := range c.removed {
				os.Remove(filepath.Join(dir, name))
			}
			file.Name = was.cfg.Mesh.Name
			for _, start := range []string{"first", "second"} {
				d, err := Open(Config{Mesh: file, Dir: dir, Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
				if err != nil {
					t.Fatal(err)
				}
				if got := d.node.Saved(); (got.Memory == was.node.Saved().Memory) != c.keeps || inheritsOrigin(got, was) != c.keeps {
					t.Errorf("at the %s start it has %+v and %+v", start, got.Memory, got.Origin)
				}
				d.close()
			}
		})
	}
}

func TestACloneDoesNotBringItsOriginalsWord(t *testing.T) {
	file, err := mesh.Load("testdata/format-3/mesh.toml")
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{Mesh: file, Dir: t.TempDir(), Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)}
	if err := os.CopyFS(cfg.Dir, os.DirFS("testdata/format-3/minority")); err != nil {
		t.Fatal(err)
	}
	for start, holdsWord := range []bool{false, true, false, false} {
		d, err := Open(cfg)
		if err != nil {
			t.Fatal(err)
		}
		if (d.keptWord.Value.Count != 0) != holdsWord {
			t.Errorf("at start %d the word is %+v", start, d.keptWord)
		}
		switch start {
		case 0:
			err = keepWord(d)
		case 1:
			err = errors.Join(os.Remove(filepath.Join(cfg.Dir, "token")), os.Remove(filepath.Join(cfg.Dir, "record")))
		}
		if d.close(); err != nil {
			t.Fatal(err)
		}
	}
}
