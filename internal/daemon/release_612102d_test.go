package daemon

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

// Two of twelve routers wrote these folders, between the use and the retire of a second key change, with one revision in force
// and one waiting. The three of east had crashed, and then the four of south. The router of "data" served losses.json and
// month.json, and stopped. The other took accept-losses, and crashed.
func TestTheFoldersOf612102dOpenWhole(t *testing.T) {
	for folder, wordCount := range map[string]int{"data": 0, "after-accept-losses": 5} {
		t.Run(folder, func(t *testing.T) {
			d := openCopy(t, "612102d/"+folder)
			if token, err := store.ReadToken("testdata/612102d/" + folder); err != nil || token != *d.token.Load() {
				t.Errorf("the token is another: %v", err)
			}
			if got := fmt.Sprint(d.keys.Keys, d.keys.Retired); got != "[d94479d2 8a67c052] [611a5541]" {
				t.Errorf("the keys, and those retired, are %s", got)
			}
			if record := mesh.Record(d.ages.Saved); d.Record().Len() < 3 || record.SetAt("loss").Format("2006-01-02 15:04") != "2027-01-07 23:59" {
				t.Errorf("the record is %+v", record)
			}
			if active, newest := d.Revisions(); active.Number != 1 || newest.Number != 2 || !slices.Equal(d.cfg.Join, []string{"127.0.0.1:7440"}) {
				t.Errorf("revision %d is in force, %d is the newest, and --join is %v", active.Number, newest.Number, d.cfg.Join)
			}
			if saved := d.saver.OnDisk(); saved.Memory.Count != 5 || saved.Memory.Usual != 12 || len(saved.Contacts) != 11 || len(d.store.Faults()) > 0 {
				t.Errorf("the state is %+v, with faults %v", saved, d.store.Faults())
			}
			if int(d.keptWord.Value.Count) != wordCount {
				t.Errorf("the operator's word is %+v", d.keptWord)
			}
		})
	}
}

// The month's last point is left out, since the router served a later answer for that step than it had saved.
func TestTheMonthOf612102dCarriesOver(t *testing.T) {
	var served tidepool.Trend
	if text, err := os.ReadFile("testdata/612102d/month.json"); err != nil || json.Unmarshal(text, &served) != nil {
		t.Fatal("month.json cannot be read: ", err)
	}
	text := func(p tidepool.Point) string {
		encoded, _ := json.Marshal(p)
		return string(encoded)
	}
	month, err := openCopy(t, "612102d/data").history.Trend(served.Points[1].End, tidepool.HistoryQuery{Period: tidepool.Month})
	if err != nil || len(month.Points) != len(served.Points) || text(month.Points[0]) != text(served.Points[0]) || len(month.Cuts) != len(served.Cuts) {
		t.Errorf("%v\ngot  %+v\nwant %+v", err, month, served)
	}
}
