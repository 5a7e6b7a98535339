package daemon

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/google/renameio/v2"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

// awaitDate waits until the disk dates a value to within a minute, which no test's clock is wrong by.
func awaitDate(t *testing.T, d *Daemon, field string, want time.Time) {
	t.Helper()
	await(t, d, "dated "+field, func(tidepool.Status) bool {
		stored, _ := store.Load[mesh.StoredRecord](d.store, store.Record)
		return mesh.Record(stored).SetAt(field).Sub(want).Abs() < time.Minute
	})
}

func TestValuesSetBeforeTheTimeIsKnownGetTheirDates(t *testing.T) {
	path, began := filepath.Join(t.TempDir(), "clock"), time.Now()
	t.Setenv(ClockFaultVariable, path)
	setClock := func(off time.Duration) {
		if err := renameio.WriteFile(path, []byte(off.String()), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	setClock(time.Unix(60, 0).Sub(began))
	d := run(t, Config{FirstRecord: `{"loss": 0}`})
	if _, err := d.PatchRecord([]byte(`{"fresh": 1}`)); err != nil {
		t.Fatal(err)
	}
	await(t, d, "let the value lapse without a date", hasProblem("value_missing"))
	setClock(0)
	awaitDate(t, d, "fresh", began)
	awaitDate(t, d, "loss", began)
}

func TestAValueAgesOnARouterWithoutALink(t *testing.T) {
	d := run(t, Config{Join: []string{"hub.test:7440"}, Resolver: &nameServer{}, FirstRecord: `{"loss": 0}`})
	if _, err := d.PatchRecord([]byte(`{"fresh": 1}`)); err != nil {
		t.Fatal(err)
	}
	await(t, d, "let the value lapse", hasProblem("value_missing"))
	if at := d.Record().SetAt("loss"); time.Since(at).Abs() > time.Minute {
		t.Errorf("the first record is dated %v", at)
	}
}
