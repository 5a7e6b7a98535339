package durability

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/history"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv/faultydisk"
)

// usedDisk has every file, and a retired key that the mesh file still names.
func (m testMesh) usedDisk(t *testing.T) (disk *faultydisk.Disk, holdings string) {
	t.Helper()
	disk = spentDisk(t)
	r := m.start(t, disk, "--record", `{"uplink_mbps": 7, "loss": 0.5}`) // with no contact it is in a mesh, which a word needs
	must(t, r.ForceAcceptLosses(t.Context()))
	r.kill()
	own := lonelyAddress()
	r = m.planAt(t, own, disk, "--join", own)
	r.start().replaceKey(keyA, keyB)
	must(t, cmp.Or(errOf(r.SubmitRevision(t.Context(), m.revision(t, 1, 10))), r.withhold()))
	holdings = r.holdings()
	r.kill()
	folder, err := store.Open(disk.Dir)
	must(t, err)
	defer folder.Close()
	must(t, folder.Save(store.History, history.Saved{}))
	return disk.AfterCrash(t), holdings
}

func TestAFileThatCannotBeReadIsNotTakenForAnEmptyOne(t *testing.T) {
	m := newMesh(t)
	base, confirmed := m.usedDisk(t)
	run, wait := fewAtATime(t)
	defer wait()
	for _, file := range []store.File{store.Token, store.Record, store.State, store.Keys, store.Revisions, store.Join, store.Word, store.History, store.Privacy} {
		for _, call := range []string{"open", "read"} {
			run(call+" "+string(file), func(t *testing.T) {
				disk := base.AfterCrash(t)
				path := filepath.Join(disk.Dir, string(file))
				content, err := os.ReadFile(path)
				must(t, err)
				disk.Decide(func(c faultydisk.Call) faultydisk.Fate {
					return when(c == faultydisk.Call{Name: call, File: string(file)}, faultydisk.Fails)
				})
				r := m.start(t, disk, "--record", `{"uplink_mbps": 1}`)
				time.Sleep(100 * time.Millisecond) // for its first packets and writes
				if file != store.History {
					r.refusesEveryWrite(m)
				}
				if file != store.History && file != store.Token {
					r.takesNoPart()
				}
				if now, _ := os.ReadFile(path); !bytes.Equal(now, content) || !r.reports("disk_damaged", file) {
					t.Fatalf("the status is silent, or the file has become %q", now)
				}
				disk.Decide(nil)
				r.await("read the file", func() bool {
					return !r.reports("disk_damaged", file) && errOf(r.PatchRecord(t.Context(), []byte(`{}`))) == nil
				})
				if got := r.holdings(); got != confirmed {
					t.Errorf("got %s, want %s", got, confirmed)
				}
			})
		}
	}
}

func (r *router) refusesEveryWrite(m testMesh) {
	r.t.Helper()
	ctx := r.t.Context()
	for write, err := range map[string]error{
		"put":           errOf(r.PutRecord(ctx, []byte(`{}`))),
		"patch":         errOf(r.PatchRecord(ctx, []byte(`{"loss": 0}`))),
		"key":           r.key(tidepool.KeyInstall, keyC),
		"revision":      errOf(r.SubmitRevision(ctx, m.revision(r.t, 2, 20))),
		"privacy":       r.share("loss"),
		"accept-losses": r.ForceAcceptLosses(ctx),
	} {
		if err == nil {
			r.t.Errorf("%s was confirmed", write)
		}
	}
}

func (r *router) takesNoPart() {
	r.t.Helper()
	if status, err := r.Status(r.t.Context()); err != nil || status.Joined || status.Traffic.SentPackets > 0 || len(status.Keys) > 0 {
		r.t.Errorf("the router goes on without the file: %+v, %v", status, err)
	}
	if record, err := r.Record(r.t.Context()); err == nil {
		r.t.Errorf("it gives %v as its record", record)
	}
}

func TestAFailureAtAnyCallOfAStartLosesNothing(t *testing.T) {
	m := newMesh(t)
	base, confirmed := m.usedDisk(t)
	atEachCall(t, "a failure", func(t *testing.T, at int) bool {
		disk, calls := base.AfterCrash(t), 0
		var failed faultydisk.Call
		disk.Decide(func(c faultydisk.Call) faultydisk.Fate {
			if calls++; calls != at+1 {
				return faultydisk.Works
			}
			failed = c
			return faultydisk.Fails
		})
		r := m.start(t, disk)
		disk.Decide(nil)
		struck := calls > at
		r.await("took a write", func() bool { return errOf(r.PatchRecord(t.Context(), []byte(`{}`))) == nil })
		got := r.holdings()
		r.stop(syscall.SIGTERM)
		if lasting := m.holdingsOf(t, disk.AfterPowerCut(t)); got != confirmed || lasting != confirmed {
			t.Errorf("after a failed %v: %s, and then %s; want %s", failed, got, lasting, confirmed)
		}
		return struck
	})
}

func TestDamageIsReportedThoughTheNodeMendsIt(t *testing.T) {
	m := newMesh(t)
	base, confirmed := m.usedDisk(t)
	for _, file := range []store.File{store.Token, store.Record, store.State, store.Keys} {
		t.Run(string(file), func(t *testing.T) {
			disk := base.AfterCrash(t)
			path := filepath.Join(disk.Dir, string(file))
			must(t, os.Truncate(path, 40))
			r := m.start(t, disk)
			r.await("wrote a new file", func() bool { return errOf(os.Stat(path)) == nil })
			time.Sleep(100 * time.Millisecond) // for the end of that write
			if got := r.holdings(); !r.reports("disk_damaged", file) || got != confirmed {
				t.Errorf("the status is silent, or the router has %s", got)
			}
		})
	}
}

func TestTheSpareKeysServeIfTheOthersAreGone(t *testing.T) {
	m := newMesh(t)
	disk, _ := m.usedDisk(t)
	must(t, os.Remove(filepath.Join(disk.Dir, string(store.Keys))))
	m.start(t, disk).hasKeys(keyB)
}

func unreadable(disk *faultydisk.Disk, files ...store.File) *faultydisk.Disk {
	disk.Decide(func(c faultydisk.Call) faultydisk.Fate {
		return when(c.Name == "read" && slices.Contains(files, store.File(c.File)), faultydisk.Fails)
	})
	return disk
}

func TestARouterGoesOnWithoutAnyOneFileThatStaysUnreadable(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	base, _ := m.usedDisk(t)
	files := []store.File{store.Record, store.Keys, store.State, store.Revisions, store.Join, store.Word, store.Privacy}
	hub, routers := m.start(t, emptyDisk(t)), map[store.File]*router{}
	hub.replaceKey(keyA, keyB)
	must(t, errOf(hub.SubmitRevision(t.Context(), m.revision(t, 1, 10))))
	for _, file := range files {
		routers[file] = m.start(t, unreadable(base.AfterCrash(t), file), "--join", hub.Addr)
	}
	values := hub.awaitAnswer(1+len(files), "whole").Fields["uplink_mbps"].Count
	if values.Value != float64(len(files)-1) {
		t.Errorf("%v routers gave a value; all have one, and one must withhold it", values)
	}
	routers[store.Privacy].withholdsAll()
	want := routers[store.Word].shown()
	for file, r := range routers {
		if file != store.Record && file != store.Keys && textsIn(r.disk.Dir)[string(file)] != textsIn(base.Dir)[string(file)] || !r.reports("disk_damaged", file) {
			t.Errorf("%s was replaced, or the status is silent", file)
		}
		r.disk.Decide(nil)
	}
	for file, r := range routers {
		r.await("read "+string(file), func() bool {
			written := errOf(r.PatchRecord(t.Context(), []byte(`{}`))) == nil
			status, err := r.Status(t.Context()) // which fails while it starts again
			return written && err == nil && status.Joined && !strings.Contains(fmt.Sprint(status.Problems), "disk_damaged")
		})
		if got := r.shown(); got != want {
			t.Errorf("after an unreadable %s the router has %s, want %s", file, got, want)
		}
	}
}

func TestARouterWaitsForAnUnreadableFileThatNothingCanMakeUpFor(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	base, _ := m.usedDisk(t)
	routers := []*router{
		m.start(t, unreadable(base.AfterCrash(t), store.Record, store.SpareRecord)),
		m.start(t, unreadable(base.AfterCrash(t), store.Keys, store.SpareKeys)),
		m.start(t, unreadable(openedByARelease(t, base.AfterCrash(t)), store.Record)),
		m.start(t, unreadable(base.AfterCrash(t), store.State), "--join", "none"),
		m.start(t, unreadable(imageOf(t, base), store.Word)),
	}
	time.Sleep(store.Patience + epoch)
	for _, r := range routers {
		r.takesNoPart()
	}
}
