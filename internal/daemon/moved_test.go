package daemon

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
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
