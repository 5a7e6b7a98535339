package daemon

import (
	"errors"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/history"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/stopwatch"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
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

// The router was off for a minute of a cut, and the clocks were set by an hour meanwhile.
func TestACutFollowsALeapThatItsRouterMissedOnceThatIsWitnessed(t *testing.T) {
	file, _ := folderOf612102d(t)
	dir, savedAt := t.TempDir(), time.Date(2027, 1, 9, 12, 0, 0, 0, time.UTC)
	since, lap := savedAt.Add(-time.Minute), stopwatch.Lap{Name: 7, At: time.Hour}
	saved := saving.History{
		Saved: history.Saved{Cuts: []tidepool.Cut{{Since: since, Until: savedAt}}, LabeledSince: since},
		Boot:  "another", BootedAt: savedAt.Add(-time.Hour),
		Stopwatch: stopwatch.Saved{Reading: stopwatch.Reading{Lap: lap, Witnessed: time.Hour}, SinceBoot: time.Hour},
	}
	saved.Regions.Mesh.Last.At = savedAt
	started(t, file, dir, func(d *Daemon) {
		if err := d.store.Save(store.History, saved); err != nil {
			t.Fatal(err)
		}
	})
	started(t, file, dir, func(d *Daemon) {
		meshTime, reading := savedAt.Add(time.Hour+time.Minute), stopwatch.Reading{Lap: stopwatch.Lap{Name: 7, At: lap.At + time.Minute}}
		if d.followMissedLeap(reading, meshTime, 0) || !d.followMissedLeap(reading, meshTime, 2*file.Epoch) {
			t.Error("it does not wait for the witnesses, or not only for an epoch")
		}
		t.Run("open: before it has taken the stopwatch", func(t *testing.T) {
			var failure error
			if d.followMissedLeap(stopwatch.Reading{}, meshTime, 0) {
				failure = errors.New("the history takes an answer, and so misses the leap")
			}
			testenv.KnownBug(t, 2287, failure)
		})
		if reading.Witnessed = time.Hour; !d.followMissedLeap(reading, meshTime, 0) {
			t.Error("it still waits")
		}
		d.history.SetClock(meshTime, 0)
		if got, _ := d.history.Saved(); got.Cuts[0].Since.Sub(since) != time.Hour {
			t.Errorf("the cut has moved by %v", got.Cuts[0].Since.Sub(since))
		}
	})
}

// The value was set an hour before the stopwatch's saved reading, in an earlier boot and without a date.
func TestTheKeeperSavesTheTimeOffThatTheStopwatchShows(t *testing.T) {
	testenv.Need(t, bootID() != "", "a system that names its boots")
	file, _ := folderOf612102d(t)
	dir, lap := t.TempDir(), stopwatch.Lap{Name: 7, At: time.Hour}
	q, err := mesh.ParseQuestions([]byte(`fields.x = {type = "number", max_age = "3d"}`))
	if err != nil {
		t.Fatal(err)
	}
	written := mesh.Moment{Stopwatch: stopwatch.Reading{Lap: lap, Witnessed: time.Hour}}
	record := mesh.NewRecord(map[string]mesh.Value{"x": mesh.Number(1)}).Stored(written, mesh.Process{Boot: "another"})
	watch := stopwatch.Saved{Reading: stopwatch.Reading{Lap: stopwatch.Lap{Name: 7, At: 2 * time.Hour}, Witnessed: 2 * time.Hour}, SinceBoot: sinceBoot()}
	started(t, file, dir, func(d *Daemon) {
		if err := errors.Join(d.store.Save(store.Record, record), d.store.Save(store.History, saving.History{Boot: bootID(), Stopwatch: watch})); err != nil {
			t.Fatal(err)
		}
	})
	started(t, file, dir, func(d *Daemon) {
		d.saveAges(q, false)
		type age struct{ Proved, Off time.Duration }
		onDisk, _ := store.Load[map[string]struct{ Saved age }](d.store, store.Record)
		if s := onDisk["x"].Saved; s.Proved+s.Off < time.Hour || s.Off > time.Hour+sinceBoot()-watch.SinceBoot {
			t.Errorf("the disk has %+v", s)
		}
	})
}
