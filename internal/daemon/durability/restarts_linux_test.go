package durability

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/daemon"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv/faultydisk"
)

func (r *router) hasKeys(want ...mesh.Key) {
	r.t.Helper()
	status, err := r.Status(r.t.Context())
	if !slices.EqualFunc(status.Keys, want, func(got tidepool.Key, want mesh.Key) bool { return got.Fingerprint == want.String() }) {
		r.t.Errorf("the keys are %v (%v), want %v", status.Keys, err, want)
	}
}

func TestARevisionFromAPeerAndJoinAreKeptOnASpentBudget(t *testing.T) {
	t.Parallel()
	m, disk := newMesh(t), spentDisk(t)
	hub := m.start(t, emptyDisk(t))
	r := m.start(t, disk, "--join", hub.Addr)
	r.awaitAnswer(2, tidepool.ScopeWhole)
	must(t, errOf(hub.SubmitRevision(t.Context(), m.revision(t, 1, 10))))
	r.await("wrote the revision", func() bool { return errOf(os.Stat(filepath.Join(disk.AfterPowerCut(t).Dir, "revisions"))) == nil })
	r.kill()
	must(t, hub.cmd.Process.Signal(syscall.SIGSTOP))
	if r = m.start(t, disk.AfterPowerCut(t)); !strings.Contains(r.holdings(), "revision 1") {
		t.Errorf("after a power cut it has %s", r.holdings())
	}
	must(t, hub.cmd.Process.Signal(syscall.SIGCONT))
	r.awaitAnswer(2, tidepool.ScopeWhole) // on a new address, which only --join leads from
}

func TestWhatAFullDiskRefusedIsWrittenOnceItHasRoom(t *testing.T) {
	t.Parallel()
	m, disk := newMesh(t), emptyDisk(t)
	hub := m.start(t, emptyDisk(t))
	disk.Decide(func(c faultydisk.Call) faultydisk.Fate { return when(c.Name == "write", faultydisk.Full) })
	r := m.start(t, disk, "--join", hub.Addr)
	r.await("reported the full disk", func() bool { return r.reports("disk_write", store.State) })
	disk.Decide(nil)
	r.await("caught up", func() bool { return !r.reports("disk_write", "") })
	r.kill()
	m.start(t, disk.AfterPowerCut(t)).awaitAnswer(2, tidepool.ScopeWhole)
}

func TestARouterIsCountedWithItsOwnRecordOnceItCanReadIt(t *testing.T) {
	t.Parallel()
	m, disk := newMesh(t), emptyDisk(t)
	m.start(t, disk, "--record", `{"uplink_mbps": 8}`).kill()
	hub := m.start(t, emptyDisk(t))
	disk.Decide(func(c faultydisk.Call) faultydisk.Fate { // the spare would stand in after 10 s, which the hub's answer may take
		return when(c.File == string(store.Record) || c.File == string(store.SpareRecord), faultydisk.Fails)
	})
	r := m.start(t, disk, "--join", hub.Addr)
	hub.awaitAnswer(1, tidepool.ScopeWhole)
	r.takesNoPart()
	disk.Decide(nil)
	if mean := r.awaitAnswer(2, tidepool.ScopeWhole).Fields["uplink_mbps"].Mean; mean == nil || mean.Low > 8 || mean.High < 8 {
		t.Errorf("the mean is %v", mean)
	}
}

func TestAcceptedLossesOutlastAPowerCut(t *testing.T) {
	t.Parallel()
	m, disk := newMesh(t), emptyDisk(t)
	hub := m.start(t, emptyDisk(t))
	r, lost := m.start(t, disk, "--join", hub.Addr), m.start(t, emptyDisk(t), "--join", hub.Addr)
	r.awaitSaved(3)
	lost.kill()
	r.acceptsLossesAt(2)
	r.kill()
	m.start(t, disk.AfterPowerCut(t)).awaitAnswer(2, tidepool.ScopeWhole)
}

// acceptsLossesAt gives the word while the router serves that count as a partition. A stall may end that answer, and then the word must be refused.
func (r *router) acceptsLossesAt(count int) {
	r.t.Helper()
	r.await("took the word", func() bool {
		served := r.awaitAnswer(count, tidepool.ScopePartition)
		refusal := r.AcceptLosses(r.t.Context())
		if refusal == nil {
			return true
		}
		now, err := r.Stats(r.t.Context())
		if failure, _ := errors.AsType[*tidepool.Error](refusal); failure == nil || failure.Code != http.StatusConflict || err == nil && now.Epoch.ID == served.Epoch.ID {
			r.t.Fatal(refusal)
		}
		return false
	})
}

func (r *router) savedCopy() (backup string) {
	r.t.Helper()
	backup = filepath.Join(r.t.TempDir(), "backup")
	must(r.t, backUp(r.t, r.disk.Dir, backup))
	return backup
}

// backUp copies a running router's folder. Restoring it stops the router.
func (r *router) backUp() (restore func()) {
	backup := r.savedCopy()
	return func() {
		r.stop(syscall.SIGTERM)
		must(r.t, restoreFrom(r.t, r.disk.Dir, backup))
	}
}

func TestARestoreBringsBackJustWhatTheBackupHeldButNoRetiredKey(t *testing.T) {
	m, disk := newMesh(t), emptyDisk(t)
	r := m.start(t, disk, "--record", `{"loss": 0.5}`)
	before, restore := strings.Replace(r.holdings(), keyA.String(), keyB.String(), 1), r.backUp()
	r.replaceKey(keyA, keyB)
	must(t, cmp.Or(errOf(r.PutRecord(t.Context(), []byte(`{}`))), errOf(r.SubmitRevision(t.Context(), m.revision(t, 1, 10)))))
	if restore(); m.holdingsOf(t, disk) != before {
		t.Errorf("got %s, want %s", m.holdingsOf(t, disk), before)
	}
}

func TestARestoreUnderTheCurrentMeshFileRevivesNoKey(t *testing.T) {
	m := newMesh(t)
	disk, _ := m.usedDisk(t)
	r := m.start(t, disk)
	backup, replacement := r.savedCopy(), emptyDisk(t)
	r.replaceKey(keyB, keyC)
	m.putKeys(t, keyC)
	r.kill()
	must(t, restoreFrom(t, disk.Dir, backup))
	m.start(t, disk).hasKeys(keyC)

	if _, advice := command(t, "restore", backup, "--data", replacement.Dir); !strings.Contains(advice, "tidepool key settle file --data "+replacement.Dir) {
		t.Errorf("the advice is: %s", advice)
	}
	m.refusesToStart(t, replacement)
	m.settle(t, replacement, "file")
	m.start(t, replacement).hasKeys(keyC)
}

func TestAHungDiskIsReportedAndHoldsUpNeitherARefusalNorAStop(t *testing.T) {
	t.Parallel()
	disk := emptyDisk(t)
	r := newMesh(t).start(t, disk)
	disk.Decide(func(c faultydisk.Call) faultydisk.Fate { // the write of another file, if it came first, would be the one reported
		return when(c.Name == "sync" && strings.Contains(c.File, string(store.Record)), faultydisk.Hangs)
	})
	outcomes := make(chan error, 2)
	for range cap(outcomes) {
		go func() { outcomes <- errOf(r.PutRecord(t.Context(), []byte(`{}`))) }()
	}
	r.await("reported the write, and refused the other", func() bool { return r.reports("disk_write", store.Record) && len(outcomes) > 0 })
	if err := <-outcomes; err == nil || errors.Is(err, tidepool.ErrOutcomeUnknown) || !strings.Contains(err.Error(), "waiting") {
		t.Errorf("the second write gave %v", err)
	}
	if failure, _ := errors.AsType[*tidepool.Error](<-outcomes); failure == nil || failure.Status != tidepool.StatusUnknown {
		t.Errorf("the first write gave %v", failure)
	}
	r.stop(syscall.SIGTERM)
}

func TestARouterThatIsPausedBeyondAWritesTimeStillSaysThatItsOutcomeIsOpen(t *testing.T) {
	t.Parallel()
	r := newMesh(t).start(t, emptyDisk(t))
	var hangs atomic.Bool
	r.disk.Decide(func(c faultydisk.Call) faultydisk.Fate {
		if c.Name != "sync" || !strings.HasPrefix(c.File, ".record") {
			return faultydisk.Works
		}
		hangs.Store(true)
		return faultydisk.Hangs
	})
	client, outcome := r.Client, make(chan error, 1)
	client.HTTP = &http.Client{Transport: &http.Transport{}, Timeout: patience}
	go func() { outcome <- errOf(client.PutRecord(t.Context(), []byte(`{}`))) }()
	r.await("began the write", hangs.Load)
	must(t, r.cmd.Process.Signal(syscall.SIGSTOP))
	time.Sleep(16 * time.Second) // a reply is due within 15
	must(t, r.cmd.Process.Signal(syscall.SIGCONT))
	err := <-outcome
	if failure, _ := errors.AsType[*tidepool.Error](err); failure == nil || failure.Status != tidepool.StatusUnknown {
		t.Errorf("the write gave %v", err)
	}
}

func TestAStalledLogHoldsUpNothing(t *testing.T) {
	t.Parallel()
	reader, writer, err := os.Pipe()
	must(t, err)
	defer reader.Close()
	defer writer.Close()
	size, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	must(t, cmp.Or(err, errOf(writer.Write(make([]byte, size)))))
	disk := emptyDisk(t)
	r := newMesh(t).plan(t, disk)
	r.cmd.Stderr = writer
	must(t, r.start().key(tidepool.KeyInstall, keyB))
	r.await("saved its count", func() bool { return errOf(os.Stat(filepath.Join(disk.Dir, "state"))) == nil })
	r.stop(syscall.SIGTERM)
}

func TestAHangupIsAPoliteStop(t *testing.T) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // or under nohup the router would inherit that
	defer signal.Reset(syscall.SIGHUP)
	newMesh(t).start(t, emptyDisk(t)).stop(syscall.SIGHUP)
}

func TestAPointSinceTheDailyWriteOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	m, disk, clock := newMesh(t), emptyDisk(t), filepath.Join(t.TempDir(), "clock")
	const step = 6 * time.Hour
	intoStep := time.Since(time.Now().Truncate(step))
	enterStep := func(i int) {
		must(t, renameio.WriteFile(clock, fmt.Append(nil, time.Duration(i)*step+time.Hour-intoStep), 0o600))
	}
	start := func(disk *faultydisk.Disk) *router {
		r := m.plan(t, disk)
		r.cmd.Env = append(r.cmd.Environ(), daemon.ClockFaultVariable+"="+clock)
		return r.start()
	}
	points := func(r *router) int {
		month, err := r.History(t.Context(), tidepool.HistoryQuery{Period: tidepool.Month})
		must(t, err)
		return len(month.Points)
	}
	enterStep(0)
	r := start(disk)
	for i := range 3 { // the daily write comes with the second
		enterStep(i)
		r.await(fmt.Sprint("had point ", i), func() bool { return points(r) == i+1 })
	}
	time.Sleep(epoch / 2) // twice the keeper's period
	r.kill()
	if got := points(start(disk.AfterPowerCut(t))); got != 3 {
		t.Errorf("the month has %d of 3 points", got)
	}
}

// As after an upgrade from 3d43e06, whose state stays the log's snapshot.
func TestDamageToTheStateRevivesNoFormerJoin(t *testing.T) {
	m, disk, former, last := newMesh(t), emptyDisk(t), lonelyAddress(), lonelyAddress()
	m.start(t, disk, "--join", last).kill()
	folder, err := store.Open(disk.Dir)
	must(t, err)
	must(t, cmp.Or(folder.Save(store.State, saving.State{Join: []string{former}}), folder.Append(store.State, saving.State{Join: []string{last}}), folder.Close()))
	flip(t, filepath.Join(disk.Dir, string(store.State)), 5)
	m.start(t, disk).stop(syscall.SIGTERM)
	if join := textsIn(disk.Dir)[string(store.Join)]; !strings.Contains(join, `"value":["`+last) {
		t.Errorf("the router goes by %s", join)
	}
}
