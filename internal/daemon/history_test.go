package daemon

import (
	"encoding/json"
	"log/slog"
	"os"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// testdata/first-history holds the history that a real node saved before sums and cuts
// were kept, in a mesh of eight that lost a region for a while, and what that node served.
func TestAHistoryWithoutSumsOrCutsOpensWhole(t *testing.T) {
	file, err := mesh.Load("testdata/format-1/mesh.toml")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/first-history")); err != nil {
		t.Fatal(err)
	}
	d, err := Open(Config{Mesh: file, Dir: dir, Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.close)
	month, err := d.history.Trend(time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC), tidepool.HistoryQuery{Period: tidepool.Month, By: "region"})
	if err != nil || len(d.store.Faults()) > 0 {
		t.Fatal(err, d.store.Faults())
	}
	losses := d.history.Losses()
	losses.By = "region"
	for name, reply := range map[string]any{"month.json": month, "losses.json": losses} {
		want, err := os.ReadFile("testdata/first-history/" + name)
		if got, _ := json.Marshal(reply); err != nil || string(got)+"\n" != string(want) {
			t.Errorf("%s: %v\ngot  %s\nwant %s", name, err, got, want)
		}
	}
}
