package main

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// fillDisk goes on until the disk stays full, since a write that was under way frees the room of the file that it replaces.
func (r *router) fillDisk(path string) {
	t := r.m.t
	t.Helper()
	filler, err := os.Create(path)
	must(t, err)
	defer filler.Close()
	wasIdle := false
	r.await("had a full disk", func() (any, bool) {
		added, err := filler.Write(make([]byte, 64<<10))
		drafts, _ := filepath.Glob(filepath.Join(r.Node.Dir, ".*[0-9]")) // the pattern is valid
		full := wasIdle && len(drafts) == 0 && added == 0 && errors.Is(err, syscall.ENOSPC)
		wasIdle = len(drafts) == 0
		return []any{added, err, drafts}, full
	})
}

func TestFullDiskKeepsTheOldRecordAndTheNodeRunning(t *testing.T) {
	t.Parallel()
	disk := t.TempDir()
	testenv.Need(t, syscall.Mount("tmpfs", disk, "tmpfs", 0, "size=64k") == nil, "the right to mount a tmpfs")
	t.Cleanup(func() { must(t, syscall.Unmount(disk, syscall.MNT_DETACH)) })
	m := newMesh(t)
	plan := m.plan(10)
	plan.Dir = filepath.Join(disk, "old")
	r := m.start(plan)

	filler := filepath.Join(disk, "filler")
	r.fillDisk(filler)
	r.refuses("no space", "record", "set", "uplink_mbps=99")
	r.awaitProblem("disk_write")
	r = m.start(r.crash())

	plan = m.plan(30, r)
	plan.Dir = filepath.Join(disk, "new") // a first start, with no room even for the token
	fresh := m.start(plan)
	fresh.awaitProblem("disk_write")
	fresh.awaitAnswer(2, 20)

	must(t, os.Remove(filler))
	r.change("record", "set", "uplink_mbps=50")
	fresh.await("wrote its token", func() (any, bool) {
		_, err := os.Stat(filepath.Join(plan.Dir, "token"))
		return err, err == nil
	})
	fresh.awaitAnswer(2, 40)
}
