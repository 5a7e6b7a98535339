package daemon

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
)

// started opens a folder, does the keeper's first chores and act, and returns the number of the newest revision.
func started(t *testing.T, file mesh.File, dir string, act func(*Daemon)) uint32 {
	t.Helper()
	d, err := Open(Config{Mesh: &file, Dir: dir, Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	d.saveRevisions()
	act(d)
	_, newest := d.Revisions()
	return newest.Number
}

func folderOf612102d(t *testing.T) (file mesh.File, dir string) {
	t.Helper()
	loaded, err := mesh.Load("testdata/612102d/mesh.toml")
	if err != nil {
		t.Fatal(err)
	}
	dir = t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/612102d/data")); err != nil {
		t.Fatal(err)
	}
	return *loaded, dir
}

// That release named no mesh in its revisions file, and no id in a revision.
func TestAMovedRouterBringsNoRevisionAndLosesNoneByAMistake(t *testing.T) {
	for name, change := range map[string]func(*mesh.File){
		"another id":     func(f *mesh.File) { f.ID = "00ff00ff00ff00ff" },
		"another name":   func(f *mesh.File) { f.Name = "away" },
		"another signer": func(f *mesh.File) { f.Signers = []ed25519.PublicKey{mesh.NewSigningKey().Signer()} },
	} {
		for _, firstAtHome := range []bool{false, true} {
			home, dir := folderOf612102d(t)
			away := home
			change(&away)
			if firstAtHome {
				started(t, home, dir, func(*Daemon) { _ = os.Remove(dir + "/" + string(store.State)) })
			}
			moveIn := func(d *Daemon) {
				if err := d.store.Save(store.State, saving.State{Mesh: away.Identity()}); err != nil {
					t.Error(err)
				}
			}
			for start := range 2 {
				if number := started(t, away, dir, moveIn); number != 0 {
					t.Errorf("%s, start %d: it has revision %d", name, start, number)
				}
			}
			if number := started(t, home, dir, func(*Daemon) {}); number != 2 {
				t.Errorf("back from %s, it has revision %d", name, number)
			}
		}
	}
}

func TestAnotherSignersCopyOfTheNewestRevisionIsNoRepeat(t *testing.T) {
	file, _ := folderOf612102d(t)
	first, second := mesh.NewSigningKey(), mesh.NewSigningKey()
	file.Signers = []ed25519.PublicKey{first.Signer(), second.Signer()}
	dir := t.TempDir()
	started(t, file, dir, func(d *Daemon) {
		for _, step := range []struct {
			key     mesh.SigningKey
			number  uint32
			refusal string
		}{{first, 1, ""}, {first, 1, ""}, {second, 1, "sign it as revision 2"}, {second, 2, ""}} {
			r, err := file.Sign(step.key, step.number, 1, file.Revision.Questions)
			if err != nil {
				t.Fatal(err)
			}
			if err = d.SubmitRevision(r.Document); (err == nil) != (step.refusal == "") || err != nil && !strings.Contains(err.Error(), step.refusal) {
				t.Errorf("revision %d gave %v, want %q", step.number, err, step.refusal)
			}
		}
	})
	file.Signers = file.Signers[1:]
	if number := started(t, file, dir, func(*Daemon) {}); number != 2 {
		t.Errorf("with the first signer withdrawn, the newest is revision %d", number)
	}
}

func TestAFullShelfOfTheLongestRevisionsIsSaved(t *testing.T) {
	file, _ := folderOf612102d(t)
	dir, keys := t.TempDir(), make([]mesh.SigningKey, 24)
	file.Signers = nil
	for i := range keys {
		keys[i] = mesh.NewSigningKey()
		file.Signers = append(file.Signers, keys[i].Signer())
	}
	var values []string
	for i := range 335 {
		values = append(values, fmt.Sprintf("'%s%03d'", strings.Repeat("<", 61), i))
	}
	q, err := mesh.ParseQuestions([]byte(file.Revision.Questions.Text() + "[fields.wide]\ntype = 'category'\nvalues = [" + strings.Join(values, ",") + "]\n"))
	if err != nil {
		t.Fatal(err)
	}
	started(t, file, dir, func(d *Daemon) {
		for i, key := range keys {
			r, err := file.Sign(key, uint32(i+1), 1, q)
			if err == nil {
				err = d.SubmitRevision(r.Document)
			}
			if err != nil {
				t.Fatalf("revision %d: %v", i+1, err)
			}
		}
		if d.saveState(); len(d.saver.OnDisk().Revisions) != len(keys) || len(d.store.Faults()) > 0 {
			t.Errorf("the state has %d revisions: %v", len(d.saver.OnDisk().Revisions), d.store.Faults())
		}
	})
	if number := started(t, file, dir, func(*Daemon) {}); int(number) != len(keys) {
		t.Errorf("after a restart the newest is revision %d", number)
	}
}
