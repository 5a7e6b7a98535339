package store

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// slot is a place to mount disks at. What lies beneath has an older copy of the node's files.
type slot struct {
	t    *testing.T
	path string
}

func newSlot(t *testing.T, folder string) slot {
	s := slot{t, filepath.Join(mount(t, "tmpfs", 0, ""), "usb stick")}
	fill(t, filepath.Join(s.path, folder), 1)
	return s
}

func fill(t *testing.T, dir string, value float64) {
	s := open(t, dir)
	must(t, s.Confirm(Record, record{"a": value}))
	must(t, s.Close())
}

func diskWith(t *testing.T, value float64) string {
	disk := mount(t, "tmpfs", 0, "")
	fill(t, filepath.Join(disk, "data"), value)
	return disk
}

func (s slot) plug(disk string) { must(s.t, syscall.Mount(disk, s.path, "", syscall.MS_BIND, "")) }
func (s slot) pull()            { must(s.t, syscall.Unmount(s.path, syscall.MNT_DETACH)) }

func TestNothingIsReadWrittenOrOwedWhileTheDiskIsAway(t *testing.T) {
	for _, beneath := range []string{"data", "another folder"} {
		slot, disk := newSlot(t, beneath), diskWith(t, 2)
		slot.plug(disk)
		s := open(t, filepath.Join(slot.path, "data"))
		slot.pull()
		if s.Confirm(Record, record{"a": 3}) == nil || s.Supplanted() {
			t.Errorf("over %s, the store went on without its disk", beneath)
		}
		if _, found := Load[record](s, Keys); found != Unread {
			t.Errorf("over %s, a file is %v", beneath, found)
		}
		slot.plug(disk)
		s.Retry()
		if got, found := Load[record](s, Record); got["a"] != 2 {
			t.Errorf("over %s, the record came back as %v (%v)", beneath, got, found)
		}
	}
}

func TestADiskThatReturnsAsAnotherDeviceIsTakenUp(t *testing.T) {
	slot := newSlot(t, "data")
	slot.plug(diskWith(t, 1))
	slot.plug(diskWith(t, 2))
	s := open(t, filepath.Join(slot.path, "data"))
	if slot.pull(); s.Supplanted() {
		t.Error("the disk beneath was taken up")
	}
	if slot.plug(diskWith(t, 2)); !s.Supplanted() {
		t.Error("the disk that returned was not taken up")
	}
}

func TestAFolderThatIsBeingCopiedIntoPlaceIsNotTakenUp(t *testing.T) {
	s := open(t, filepath.Join(t.TempDir(), "data"))
	must(t, os.Rename(s.dir, s.dir+".old"))
	if fill(t, s.dir, 1); s.Supplanted() || s.Confirm(Record, record{}) == nil {
		t.Error("the store took to the new folder")
	}
}

func TestNothingIsConfirmedBeneathADeadDisk(t *testing.T) {
	slot := newSlot(t, "data")
	slot.plug(diskWith(t, 2))
	s := open(t, filepath.Join(slot.path, "data"))
	must(t, s.home.Load().Close()) // the locked folder can no longer be examined, as when its disk's driver has died
	slot.pull()
	if s.Confirm(Record, record{"a": 3}) == nil || s.Supplanted() {
		t.Error("the store went on without its disk")
	}
	if got, found := Load[record](open(t, s.dir), Record); got["a"] != 1 {
		t.Errorf("the folder beneath holds %v (%v)", got, found)
	}
}
