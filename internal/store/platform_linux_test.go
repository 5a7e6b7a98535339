package store

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// mount returns a new mount point that lasts as long as the test.
func mount(t *testing.T, kind string, flags uintptr, options string) string {
	t.Helper()
	dir := t.TempDir()
	testenv.Need(t, syscall.Mount(kind, dir, kind, flags, options) == nil, "the right to mount "+kind)
	t.Cleanup(func() { must(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	return dir
}

func TestFolderIsMadeOnceTheDiskAllows(t *testing.T) {
	disk := mount(t, "tmpfs", syscall.MS_RDONLY, "")
	fresh, late := open(t, filepath.Join(disk, "fresh")), open(t, filepath.Join(disk, "late"))
	if err := fresh.Save(Record, record{}); err == nil || !strings.Contains(err.Error(), "read-only") {
		t.Errorf("on a read-only disk: %v", err)
	}
	must(t, syscall.Mount("", disk, "", syscall.MS_REMOUNT, ""))
	must(t, fresh.Save(Record, record{}))
	if _, err := Open(fresh.dir); err == nil {
		t.Error("the folder was not locked")
	}

	Load[record](late, Record)
	owner := open(t, late.dir)
	must(t, owner.Save(Record, record{"a": 1}))
	must(t, owner.Close())
	err := late.Save(Record, record{})
	if kept, _ := Load[record](late, Record); err == nil || kept["a"] != 1 {
		t.Errorf("a record that the node never read became %v (%v)", kept, err)
	}
}

// As on OpenWrt, when the firmware image holds the data folder.
func TestFolderInAnOverlaysLowerLayer(t *testing.T) {
	disk := mount(t, "tmpfs", 0, "")
	image := open(t, filepath.Join(disk, "lower", "data"))
	must(t, image.Save(Record, record{"a": 1}))
	must(t, image.Close())
	must(t, os.Mkdir(filepath.Join(disk, "upper"), 0o700))
	must(t, os.Mkdir(filepath.Join(disk, "work"), 0o700))
	root := mount(t, "overlay", 0, fmt.Sprintf("lowerdir=%[1]s/lower,upperdir=%[1]s/upper,workdir=%[1]s/work", disk))

	s := open(t, filepath.Join(root, "data"))
	must(t, s.Save(Record, record{"a": 2}))
	if _, err := Open(s.dir); err == nil {
		t.Error("the lock did not survive the folder's copy to the upper layer")
	}
	if got, _ := Load[record](open(t, filepath.Join(disk, "upper", "data")), Record); got["a"] != 2 {
		t.Errorf("the upper layer has %v", got)
	}
}

// As after running a node once as root in a service's folder.
func TestFileThatMayNotBeReadIsKeptForTheNextStart(t *testing.T) {
	dir := mount(t, "tmpfs", 0, "mode=0777")
	must(t, os.Chmod(filepath.Dir(dir), 0o755))
	s := open(t, dir)
	must(t, s.Save(Record, record{"a": 1}))

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	must(t, syscall.Setfsuid(65534)) // for this thread only
	_, denied := Load[record](s, Record)
	must(t, syscall.Setfsuid(0))

	refused := s.Save(Record, record{})
	if got, found := Load[record](s, Record); denied != Unread || refused == nil || found != Intact || got["a"] != 1 {
		t.Errorf("found %v without the right, and after a write (%v) %v and %v", denied, refused, found, got)
	}
	must(t, s.Save(Record, record{}))
}
