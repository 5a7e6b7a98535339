package daemon

import (
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

func TestTheNumbersOfAnEarlierReleaseGetTheirUnitsOnDisk(t *testing.T) {
	d := openCopy(t, "612102d/data")
	active, _ := d.Revisions()
	d.saveAges(active.Questions, false)
	revised, err := mesh.ParseQuestions([]byte(strings.Replace(active.Questions.Text(), "Mbit/s", "kbit/s", 1)))
	if err != nil {
		t.Fatal(err)
	}
	stored, _ := store.Load[mesh.StoredRecord](d.store, store.Record)
	if lapses := revised.Lapses(mesh.Record(stored), time.Time{}); len(lapses) != 1 || lapses[0].Unit != "Mbit/s" || mesh.Record(stored).Len() != d.Record().Len() {
		t.Errorf("under another unit, %+v lapses as %+v", stored, lapses)
	}
	writes := d.Status().FlashWrites
	if d.saveAges(active.Questions, false); d.Status().FlashWrites != writes {
		t.Error("the record was written again")
	}
}
