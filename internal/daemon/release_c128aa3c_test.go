package daemon

import (
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

// One of three routers wrote the folder, after two revisions that were signed with --same-units.
func TestTheFolderOfC128aa3cOpensWhole(t *testing.T) {
	d := openCopy(t, "c128aa3c/data")
	if token, err := store.ReadToken("testdata/c128aa3c/data"); err != nil || token != *d.token.Load() {
		t.Errorf("the token is another: %v", err)
	}
	if record := mesh.Record(d.ages.Saved); record.Len() != 4 || record.SetAt("clients").Format("2006-01-02 15:04") != "2027-01-10 16:11" {
		t.Errorf("the record is %+v", record)
	}
	if active, _ := d.Revisions(); active.Number != 2 || !slices.Equal(d.cfg.Join, []string{"127.19.0.1:7440"}) || !slices.Equal(d.privacy.Withheld, []string{"loss"}) {
		t.Errorf("revision %d is in force, --join is %v, and the privacy settings are %+v", active.Number, d.cfg.Join, d.privacy)
	}
	if saved := d.saver.OnDisk(); saved.Memory.Count != 3 || len(saved.Contacts) != 2 || len(d.store.Faults()) > 0 {
		t.Errorf("the state is %+v, with faults %v", saved, d.store.Faults())
	}
	if len(d.historySaver.OnDisk.Month) == 0 {
		t.Error("the month is gone")
	}
}
