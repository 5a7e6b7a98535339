package durability

import (
	"cmp"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
)

func TestAFolderThatIsMountedLateIsReadAndNotOverwritten(t *testing.T) {
	t.Parallel()
	m, mountPoint := newMesh(t), emptyDisk(t)
	disk, confirmed := m.usedDisk(t)
	r := m.start(t, mountPoint, "--record", `{"loss": 0.125}`)
	testenv.Need(t, syscall.Mount(disk.Dir, mountPoint.Dir, "", syscall.MS_BIND, "") == nil, "the right to mount")
	unmount := sync.OnceFunc(func() { must(t, syscall.Unmount(mountPoint.Dir, syscall.MNT_DETACH)) })
	defer unmount()
	if errOf(r.PutRecord(t.Context(), []byte(`{}`))) == nil {
		t.Error("a write was confirmed over a record that the router has not read")
	}
	r.Token, _ = store.ReadToken(mountPoint.Dir)
	r.await("took the disk's token", func() bool { return errOf(r.PatchRecord(t.Context(), []byte(`{}`))) == nil })
	if got := r.holdings(); got != confirmed {
		t.Errorf("got %s, want %s", got, confirmed)
	}
	confirmed = r.shown()
	unmount()
	time.Sleep(epoch / 2)
	if got, err := r.shown(), errOf(r.PutRecord(t.Context(), []byte(`{}`))); got != confirmed || err == nil {
		t.Errorf("without its disk the router has %s, and a write gives %v", got, err)
	}
}

func TestAKeyStepDoesNotWaitForAMeshFileThatCameThroughAPipe(t *testing.T) {
	m := newMesh(t)
	text, err := os.ReadFile(m.path)
	must(t, cmp.Or(err, os.Remove(m.path), syscall.Mkfifo(m.path, 0o600)))
	go func() { _ = os.WriteFile(m.path, text, 0o600) }() // else the router does not start
	r := m.start(t, emptyDisk(t))
	must(t, r.key(tidepool.KeyInstall, keyB))
	r.hasKeys(keyA, keyB)
}

func TestARouterThatWaitsForAFileTakesUpADiskThatIsMountedMeanwhile(t *testing.T) {
	t.Parallel()
	m, mountPoint := newMesh(t), emptyDisk(t)
	disk, confirmed := m.usedDisk(t)
	must(t, os.Symlink("record", mountPoint.Dir+"/record"))
	r := m.start(t, mountPoint)
	r.takesNoPart()
	testenv.Need(t, syscall.Mount(disk.Dir, mountPoint.Dir, "", syscall.MS_BIND, "") == nil, "the right to mount")
	defer func() { must(t, syscall.Unmount(mountPoint.Dir, syscall.MNT_DETACH)) }()
	r.await("read the disk", func() bool { return errOf(r.Record(t.Context())) == nil })
	if got := r.holdings(); got != confirmed {
		t.Errorf("got %s, want %s", got, confirmed)
	}
}

func TestAFolderThatIsMadeAnewAndLeftEmptyGetsWhatTheFormerHeld(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	disk, confirmed := m.usedDisk(t)
	r := m.start(t, disk)
	must(t, cmp.Or(os.Rename(disk.Dir, t.TempDir()+"/former"), os.Mkdir(disk.Dir, 0o700)))
	r.await("took a write", func() bool { return errOf(r.PatchRecord(t.Context(), []byte(`{}`))) == nil })
	r.kill()
	if got := m.holdingsOf(t, disk.AfterPowerCut(t)); got != confirmed {
		t.Errorf("got %s, want %s", got, confirmed)
	}
}

func TestAFolderThatIsMadeAnewGetsTheHistoryToo(t *testing.T) {
	t.Parallel()
	r := newMesh(t).start(t, emptyDisk(t))
	hasHistory := func() bool { return errOf(os.Stat(r.disk.Dir+"/history")) == nil }
	r.await("wrote its history", hasHistory)
	must(t, cmp.Or(os.Rename(r.disk.Dir, t.TempDir()+"/former"), os.Mkdir(r.disk.Dir, 0o700)))
	r.await("wrote it again", hasHistory)
}

func TestAFolderThatIsCopiedIntoPlaceIsTakenUpOnceItIsLeftAlone(t *testing.T) {
	t.Parallel()
	m, disk := newMesh(t), emptyDisk(t)
	saved, confirmed := m.usedDisk(t)
	r := m.start(t, disk, "--record", `{"loss": 0.125}`)
	must(t, cmp.Or(os.Rename(disk.Dir, t.TempDir()+"/former"), os.CopyFS(disk.Dir, os.DirFS(saved.Dir))))
	r.Token, _ = store.ReadToken(disk.Dir)
	r.await("took the copy's token", func() bool { return errOf(r.PatchRecord(t.Context(), []byte(`{}`))) == nil })
	if got := r.holdings(); got != confirmed {
		t.Errorf("got %s, want %s", got, confirmed)
	}
}
