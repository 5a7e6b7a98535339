package durability

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv/faultydisk"
)

// stateSyncs counts the writes of the state that reach a disk, as snapshots or as entries.
func stateSyncs(disk *faultydisk.Disk) *atomic.Int32 {
	var syncs atomic.Int32
	disk.Decide(func(c faultydisk.Call) faultydisk.Fate {
		if c.Name == "sync" && strings.Contains(c.File, string(store.State)) {
			syncs.Add(1)
		}
		return faultydisk.Works
	})
	return &syncs
}

// Each start has another --join, which is worth a write. That costs at least a page, or 225 s of the ration for counts.
func TestACrashLoopEarnsNoWrites(t *testing.T) {
	t.Parallel()
	const left, most = 10 * time.Minute, 3
	m, disk := newMesh(t), diskThatOwes(t, 24*time.Hour-left)
	hub, syncs := m.start(t, emptyDisk(t)), stateSyncs(disk)
	for range 4 * most {
		before := syncs.Load()
		r := m.start(t, disk, "--join", hub.Addr+","+lonelyAddress())
		r.await("wrote its state or put that off", func() bool {
			status, err := r.Status(t.Context())
			must(t, err)
			return syncs.Load() > before || slices.ContainsFunc(status.Problems, func(p tidepool.Problem) bool { return p.Kind == "disk_budget" })
		})
		r.kill()
	}
	if n := syncs.Load(); n == 0 || n > most {
		t.Errorf("%d writes, want 1 to %d", n, most)
	}
}

func TestACalmRouterLeavesItsStateAlone(t *testing.T) {
	t.Parallel()
	m, disk := newMesh(t), emptyDisk(t)
	hub, syncs := m.start(t, emptyDisk(t)), stateSyncs(disk)
	r := m.start(t, disk, "--join", hub.Addr)
	r.awaitAnswer(2, tidepool.ScopeWhole)
	r.await("went for two epochs without a write", func() bool {
		before := syncs.Load()
		time.Sleep(2 * epoch)
		return before > 0 && syncs.Load() == before
	})
}

func TestSettingAValueAgainWritesOnlyWhereThatGainsSomething(t *testing.T) {
	t.Parallel()
	m, disk := newMesh(t), emptyDisk(t)
	text, err := os.ReadFile(m.path)
	must(t, err)
	must(t, os.WriteFile(m.path, append(text, "\n[fields.steady]\ntype = 'number'\n[fields.fresh]\ntype = 'number'\nmax_age = '1d'\n"...), 0o600))
	r := m.start(t, disk)
	var syncs atomic.Int32
	disk.Decide(func(c faultydisk.Call) faultydisk.Fate {
		if c.Name == "sync" && strings.Contains(c.File, string(store.Record)) {
			syncs.Add(1)
		}
		return faultydisk.Works
	})
	set := func(object string, wantWrite bool) {
		t.Helper()
		before := syncs.Load()
		must(t, errOf(r.PatchRecord(t.Context(), []byte(object))))
		if wrote := syncs.Load() > before; wrote != wantWrite {
			t.Errorf("setting %s wrote: %v", object, wrote)
		}
	}
	set(`{"steady": 1, "fresh": 1}`, true)
	set(`{"steady": 1}`, false)
	set(`{"fresh": 1}`, true)
	set(`{"steady": 2}`, true)
	set(`{"fresh": null}`, true)
	set(`{"steady": 2, "fresh": null}`, false)

	must(t, os.WriteFile(filepath.Join(disk.Dir, string(store.SpareRecord)), []byte("damaged"), 0o600))
	set(`{"steady": 2}`, true)

	r.kill() // its last write may not have been synced
	r = m.start(t, disk)
	set(`{"steady": 2}`, true)
}
