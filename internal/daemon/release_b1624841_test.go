package daemon

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

// One of five routers wrote the folder, between the use and the retire of a second key change, with a revision
// in force and two of the others crashed. That release's `tidepool backup` copied it just before it stopped.
func TestTheFolderAndTheBackupOfB1624841OpenWhole(t *testing.T) {
	file, err := mesh.Load("testdata/b1624841/mesh.toml")
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{Mesh: file, Dir: t.TempDir(), Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)}
	if err := Restore(cfg.Dir, "testdata/b1624841/backup"); err != nil {
		t.Fatal(err)
	}
	restored, err := Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer restored.close()
	for folder, d := range map[string]*Daemon{"data": openCopy(t, "b1624841/data"), "backup": restored} {
		t.Run(folder, func(t *testing.T) {
			if token, err := store.ReadToken("testdata/b1624841/" + folder); err != nil || token != *d.token.Load() {
				t.Errorf("the token is another: %v", err)
			}
			if got := fmt.Sprint(d.keys.Keys, d.keys.Retired, d.privacy.Withheld, d.privacy.Name); got != "[8456476a 6eb3dbce] [346434e2] [loss]Mill Lane" {
				t.Errorf("the keys, those retired and the privacy settings are %s", got)
			}
			if record := mesh.Record(d.ages.Saved); record.Len() != 4 || record.SetAt("clients").Format("2006-01-02 15:04") != "2027-01-09 21:02" {
				t.Errorf("the record is %+v", record)
			}
			if active, _ := d.Revisions(); active.Number != 1 || !slices.Equal(d.cfg.Join, []string{"127.0.0.1:7440"}) {
				t.Errorf("revision %d is in force, and --join is %v", active.Number, d.cfg.Join)
			}
			if saved := d.saver.OnDisk(); saved.Memory.Count != 3 || saved.Memory.Usual != 5 || len(saved.Contacts) != 4 || len(d.store.Faults()) > 0 {
				t.Errorf("the state is %+v, with faults %v", saved, d.store.Faults())
			}
			if len(d.historySaver.OnDisk.Month) == 0 {
				t.Error("the month is gone")
			}
		})
	}
}
