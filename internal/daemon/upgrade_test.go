package daemon

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/scope"
	"tidepool.example/tidepool/internal/store"
)

// openCopy opens a copy of a data folder that an earlier program wrote, in a mesh of ten.
// The node is never run, so it sends nothing.
func openCopy(t *testing.T, folder string) *Daemon {
	t.Helper()
	return openCopyUnder(t, meshOf(t, folder), folder)
}

func meshOf(t *testing.T, folder string) *mesh.File {
	t.Helper()
	file, err := mesh.Load(filepath.Join("testdata", filepath.Dir(folder), "mesh.toml"))
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func openCopyUnder(t *testing.T, file *mesh.File, folder string) *Daemon {
	t.Helper()
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(filepath.Join("testdata", folder))); err != nil {
		t.Fatal(err)
	}
	d, err := Open(Config{Mesh: file, Dir: dir, Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.close)
	return d
}

// labelOf is the part of a memory that an engine saves again as it was given.
func labelOf(m scope.Memory) scope.Memory {
	return scope.Memory{Epoch: m.Epoch, Count: m.Count, Usual: m.Usual, Since: m.Since, Falls: m.Falls, MinorityOf: m.MinorityOf}
}

func TestTheSizeAndLabelOfEarlierProgramsCarryOver(t *testing.T) {
	fell := func(epoch int64) scope.Falls { return scope.FallsOf(scope.Size{Routers: 10, Epoch: epoch}) }
	most := func(epoch int64) scope.Size { return scope.Size{Routers: 10, Epoch: epoch} }
	for folder, want := range map[string]scope.Memory{
		"format-1/whole":    {Epoch: 1, Count: 10},
		"format-1/majority": {Epoch: 899625280, Count: 7, Usual: 10, Since: 899625280, Falls: fell(899625280)},
		"format-1/minority": {Epoch: 899625348, Count: 3, Usual: 10, Since: 899625348, Falls: fell(899625348), MinorityOf: 10},
		"format-2/whole":    {Epoch: 899668995, Count: 10},
		"format-2/majority": {Epoch: 899669003, Count: 7, Before: 10, Most: most(899669002), Usual: 10, Since: 899669003, Falls: fell(899669003)},
		"format-2/minority": {Epoch: 899669004, Count: 3, Before: 10, Most: most(899669002), Usual: 10, Since: 899669003, Falls: fell(899669004), MinorityOf: 10},
		"format-3/whole":    {Epoch: 899678790, Count: 10, Weight: 3402},
		"format-3/majority": {Epoch: 899678899, Count: 7, Before: 10, Most: most(899678898), Weight: 3383, Usual: 10, Since: 899678899, Falls: fell(899678899)},
		"format-3/minority": {Epoch: 899678900, Count: 3, Before: 10, Most: most(899678898), Weight: 3294, Usual: 10, Since: 899678899, Falls: fell(899678900), MinorityOf: 10},
	} {
		d := openCopy(t, folder)
		if read := d.saver.OnDisk().Memory; read != want {
			t.Errorf("%s is read as %+v", folder, read)
		}
		if got := d.node.Saved(); labelOf(got.Memory) != labelOf(want) || got.Memory.Newcomer(got.Origin) || len(got.Contacts) != 9 || len(d.store.Faults()) > 0 {
			t.Errorf("%s: %+v, faults %v", folder, got, d.store.Faults())
		}
	}
}

func TestTheRestOfItsDataFolderCarriesOver(t *testing.T) {
	d := openCopy(t, "format-1/whole")
	if token, err := store.ReadToken("testdata/format-1/whole"); err != nil || token != *d.token.Load() {
		t.Errorf("the token is another: %v", err)
	}
	if d.Record().Len() != 3 || d.Record().SetAt("ping_ms").Unix() != 1799250558 {
		t.Errorf("the record is %+v", d.Record())
	}
	if keys := d.keys.Keys; len(keys) != 2 || keys[0].String() != "2e49fed4" || keys[1].String() != "ad06e661" {
		t.Errorf("the keys are %v", keys)
	}
	if revisions := d.node.Revisions(); revisions[len(revisions)-1].Number != 1 {
		t.Error("the revision is lost")
	}
	if !slices.Equal(d.cfg.Join, []string{"127.0.0.1:7440"}) || d.saver.OnDisk().Budget.Owed == 0 {
		t.Errorf("--join is %v and the budget %+v", d.cfg.Join, d.saver.OnDisk().Budget)
	}
}

func TestTheRestOfAFolderOfPacketFormat2Or3CarriesOver(t *testing.T) {
	for _, folder := range []string{"format-2/minority", "format-3/minority"} {
		d := openCopy(t, folder)
		if token, err := store.ReadToken(filepath.Join("testdata", folder)); err != nil || token != *d.token.Load() {
			t.Errorf("%s: the token is another: %v", folder, err)
		}
		if state := d.saver.OnDisk(); d.Record().Len() != 2 || state.Budget.Owed == 0 || state.Counts != nil {
			t.Errorf("%s: the record is %+v and the state %+v", folder, d.Record(), state)
		}
	}
}
