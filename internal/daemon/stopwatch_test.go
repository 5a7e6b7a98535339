package daemon

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/stopwatch"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
)

func TestTheStopwatchOutlastsARestartButNoReboot(t *testing.T) {
	file, _ := folderOf612102d(t)
	saved := stopwatch.Saved{Reading: stopwatch.Reading{Lap: stopwatch.Lap{Name: 7, At: time.Hour}, Witnessed: time.Hour}}
	for boot, lasts := range map[string]bool{bootID(): bootID() != "", "another": false} {
		dir := t.TempDir()
		started(t, file, dir, func(d *Daemon) {
			if err := d.store.Save(store.History, saving.History{Boot: boot, Stopwatch: saved}); err != nil {
				t.Fatal(err)
			}
		})
		started(t, file, dir, func(d *Daemon) {
			if passed, ok := d.node.Moment(0).Stopwatch.Since(saved.Lap); ok != lasts || ok && passed != d.clock.started {
				t.Errorf("in the boot %q it shows %v (%v), after an uptime of %v", boot, passed, ok, d.clock.started)
			}
		})
	}
}
