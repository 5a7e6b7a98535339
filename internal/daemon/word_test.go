package daemon

import (
	"errors"
	"log/slog"
	"testing"

	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/mesh"
)

func TestARouterInNoMeshAcceptsNoLosses(t *testing.T) {
	file, err := mesh.Load("testdata/format-3/mesh.toml")
	if err != nil {
		t.Fatal(err)
	}
	d, err := Open(Config{Mesh: file, Dir: t.TempDir(), Join: []string{"127.0.0.1:1"}, Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	if err := d.AcceptLosses(); !errors.Is(err, api.ErrInNoMesh) {
		t.Errorf("before it has joined: %v", err)
	}
	if err := errors.Join(d.Found(40), d.AcceptLosses()); err != nil || d.keptWord.Value.Count != 1 {
		t.Errorf("once it has founded a mesh, it keeps %+v: %v", d.keptWord, err)
	}
}
