package durability

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
	"tidepool.example/tidepool/internal/testenv/faultydisk"
)

func damage(t *testing.T, disk *faultydisk.Disk, files ...store.File) *faultydisk.Disk {
	t.Helper()
	for _, f := range files {
		must(t, os.Truncate(filepath.Join(disk.Dir, string(f)), 40))
	}
	return disk
}

// remove does not mind a file that is not there.
func remove(t *testing.T, disk *faultydisk.Disk, files ...store.File) *faultydisk.Disk {
	t.Helper()
	for _, f := range files {
		must(t, os.RemoveAll(filepath.Join(disk.Dir, string(f))))
	}
	return disk
}

func emptyRecord(t *testing.T, disk *faultydisk.Disk) *faultydisk.Disk {
	t.Helper()
	must(t, os.Truncate(filepath.Join(disk.Dir, string(store.Record)), 0))
	return disk
}

// openedByARelease removes what every release takes for the leftovers of a write of the record. It may then write that, and no spare.
func openedByARelease(t *testing.T, disk *faultydisk.Disk) *faultydisk.Disk {
	t.Helper()
	leftovers, err := filepath.Glob(filepath.Join(disk.Dir, ".record[0-9]*"))
	must(t, err)
	for _, path := range leftovers {
		must(t, os.Remove(path))
	}
	return disk
}

// flip changes one bit of a file, so many bytes before its end.
func flip(t *testing.T, path string, back int) {
	t.Helper()
	raw, err := os.ReadFile(path)
	must(t, err)
	raw[len(raw)-back] ^= 1
	must(t, os.WriteFile(path, raw, 0o600))
}

func (r *router) offers(want string) {
	r.t.Helper()
	if spare, err := r.SpareRecord(r.t.Context()); fmt.Sprint(spare) != want {
		r.t.Errorf("the offer is %v (%v), want %s", spare, err, want)
	}
}

func TestEitherCopyOfTheRecordMendsTheOther(t *testing.T) {
	m := newMesh(t)
	disk, confirmed := m.usedDisk(t)
	for _, file := range []store.File{store.Record, store.SpareRecord, store.Record, store.Record} {
		if got := m.holdingsOf(t, damage(t, disk, file)); got != confirmed {
			t.Fatalf("with %s damaged: %s, want %s", file, got, confirmed)
		}
	}
}

func TestARecordThatWasRemovedStaysAwayAndItsSpareIsOffered(t *testing.T) {
	m := newMesh(t)
	disk, _ := m.usedDisk(t)
	onceDamaged := damage(t, disk.AfterCrash(t), store.Record)
	m.holdingsOf(t, onceDamaged)
	for _, disk := range []*faultydisk.Disk{disk, onceDamaged} {
		m.holdingsOf(t, remove(t, disk, store.Record))
		r := m.start(t, disk)
		if record, err := r.Record(t.Context()); err != nil || len(record) > 0 {
			t.Errorf("the record is %v (%v)", record, err)
		}
		r.offers("map[loss:0.5 uplink_mbps:7]")
	}
}

func TestARefusedWriteCopiesNoDamageOverTheSpare(t *testing.T) {
	m := newMesh(t)
	disk, confirmed := m.usedDisk(t)
	r := m.start(t, disk)
	flip(t, filepath.Join(disk.Dir, string(store.Record)), 5)
	disk.Decide(func(c faultydisk.Call) faultydisk.Fate { return when(c.Name == "write", faultydisk.Full) })
	if errOf(r.PutRecord(t.Context(), []byte(`{}`))) == nil {
		t.Fatal("a full disk took the write")
	}
	disk.Decide(nil)
	if r.stop(syscall.SIGTERM); m.holdingsOf(t, disk) != confirmed {
		t.Errorf("the router has %s", m.holdingsOf(t, disk))
	}
}

func TestASecondDamageAddsToTheOffer(t *testing.T) {
	m := newMesh(t)
	disk, _ := m.usedDisk(t)
	emptyRecord(t, openedByARelease(t, disk))
	r := m.start(t, disk)
	must(t, errOf(r.PatchRecord(t.Context(), []byte(`{"uplink_mbps": 9}`))))
	r.kill()
	emptyRecord(t, openedByARelease(t, disk))
	for _, fate := range []faultydisk.Fate{faultydisk.Fails, faultydisk.Works, faultydisk.Fails} {
		disk.Decide(func(c faultydisk.Call) faultydisk.Fate { return when(c.Name == "write" || c.Name == "rename", fate) })
		r = m.start(t, disk)
		r.offers("map[loss:0.5 uplink_mbps:9]")
		r.kill()
	}
}

func TestADiskThatTakesNoWriteOffersTheSpare(t *testing.T) {
	m := newMesh(t)
	disk, _ := m.usedDisk(t)
	emptyRecord(t, openedByARelease(t, disk))
	disk.Decide(func(c faultydisk.Call) faultydisk.Fate {
		return when(c.Name != "open" && c.Name != "read", faultydisk.Fails)
	})
	m.start(t, disk).offers("map[loss:0.5 uplink_mbps:7]")
}

func TestTheSpareNeverBringsBackAReplacedValue(t *testing.T) {
	m, base := newMesh(t), spentDisk(t)
	r := m.start(t, base)
	must(t, errOf(r.PutRecord(t.Context(), []byte(`{"loss": 0.5}`))))
	r.kill()
	tr := trial{mesh: m, base: base, write: func(r *router) error { return errOf(r.PutRecord(t.Context(), []byte(`{"loss": 0}`))) }}
	missing := m.holdingsOf(t, emptyDisk(t))
	for at, call := range tr.rehearse(t) {
		t.Run(fmt.Sprint("call ", at, " ", call.Name), func(t *testing.T) {
			disk, calls := base.AfterPowerCut(t), 0
			r := m.start(t, disk)
			disk.Decide(func(faultydisk.Call) faultydisk.Fate {
				calls++
				return when(calls == at+1, faultydisk.Fails)
			})
			told := tr.after
			if tr.write(r) != nil {
				told = tr.before
			}
			disk.Decide(nil)
			if got := m.holdingsOf(t, damage(t, disk.AfterPowerCut(t), store.Record)); got != told && got != missing {
				t.Errorf("the router has %s, and had confirmed %s", got, told)
			}
		})
	}
}

func TestACloneTakesItsFirstRecordThoughTheOriginalsWasOnceDamaged(t *testing.T) {
	m := newMesh(t)
	disk, _ := m.usedDisk(t)
	m.holdingsOf(t, damage(t, disk, store.Record))
	for _, f := range []store.File{store.Token, store.Record} {
		must(t, os.Remove(filepath.Join(disk.Dir, string(f))))
	}
	if record, err := m.start(t, disk, "--record", `{"loss": 0.125}`).Record(t.Context()); fmt.Sprint(record) != "map[loss:0.125]" {
		t.Errorf("the record is %v (%v)", record, err)
	}
}

func TestANewTokenDoesNotBringBackTheFirstRecord(t *testing.T) {
	m := newMesh(t)
	disk, _ := m.usedDisk(t)
	lost := m.holdingsOf(t, damage(t, disk, store.Record, store.SpareRecord))
	ofARelease := disk.AfterCrash(t)
	must(t, os.Remove(filepath.Join(ofARelease.Dir, string(store.SpareRecord))))
	m.holdingsOf(t, ofARelease)
	for i, disk := range []*faultydisk.Disk{disk, ofARelease} {
		must(t, os.Remove(filepath.Join(disk.Dir, string(store.Token))))
		if got := m.start(t, disk, "--record", `{"loss": 0.125}`).holdings(); got != lost {
			t.Errorf("disk %d: got %s, want %s", i, got, lost)
		}
	}
}

func TestASpareThatMayBeOlderIsOfferedAndNotUsed(t *testing.T) {
	m := newMesh(t)
	disk, _ := m.usedDisk(t)
	must(t, os.Truncate(filepath.Join(openedByARelease(t, disk).Dir, string(store.Record)), 10))
	m.start(t, disk).kill()
	r := m.start(t, disk)
	expect := func(code int, want string, words ...string) {
		t.Helper()
		if got, text := r.command(words...); got != code || !strings.Contains(text, want) {
			t.Fatalf("%v gave %d: %s", words, got, text)
		}
	}
	if status, err := r.Status(t.Context()); !strings.Contains(fmt.Sprint(status.Problems), "tidepool record spare") {
		t.Errorf("the status has %v (%v)", status.Problems, err)
	}
	expect(0, "{}", "record", "show", "--json")
	expect(0, "9", "record", "set", "uplink_mbps=9")
	expect(0, `{"loss":0.5,"uplink_mbps":7}`, "record", "spare", "--json")
	expect(0, "0.5", "record", "spare", "--restore")
	r.kill()
	r = m.start(t, disk.AfterPowerCut(t))
	expect(0, `{"loss":0.5,"uplink_mbps":9}`, "record", "show", "--json")
	expect(1, "no spare", "record", "spare")
}

func TestARecordOfWhichNothingIsLeftComesBackUnaided(t *testing.T) {
	m := newMesh(t)
	base, confirmed := m.usedDisk(t)
	for _, left := range []string{"", "tidepool f", strings.Repeat("\x00", 200), strings.Repeat("\xff", 4096), "some other\nfile\n"} {
		disk := base.AfterPowerCut(t)
		for range 2 {
			must(t, os.WriteFile(filepath.Join(disk.Dir, string(store.Record)), []byte(left), 0o600))
			backup, restored := filepath.Join(t.TempDir(), "backup"), emptyDisk(t)
			must(t, cmp.Or(backUp(t, disk.Dir, backup), restoreFrom(t, restored.Dir, backup)))
			if got, saved := m.holdingsOf(t, disk), m.holdingsOf(t, restored); got != confirmed || saved != confirmed {
				t.Fatalf("from %.12q the router has %s, and its backup %s; want %s", left, got, saved, confirmed)
			}
		}
	}
}

func TestASpareThatADiskLeftBehindAtTheUpgradeIsTrustedOnlyOnceItIsMended(t *testing.T) {
	m := newMesh(t)
	disk, _ := m.usedDisk(t)
	older := textsIn(disk.Dir)[string(store.SpareRecord)]
	r := m.start(t, disk)
	must(t, errOf(r.PutRecord(t.Context(), []byte(`{"loss": 0}`))))
	confirmed := r.holdings()
	r.kill()
	must(t, os.WriteFile(filepath.Join(openedByARelease(t, disk).Dir, string(store.SpareRecord)), []byte(older), 0o600))
	disk.Decide(func(c faultydisk.Call) faultydisk.Fate { return when(c.Name == "write", faultydisk.Full) })
	r = m.start(t, disk)
	m.start(t, emptyRecord(t, disk.AfterCrash(t))).offers("map[loss:0.5 uplink_mbps:7]")
	disk.Decide(nil)
	r.await("mended the spare", func() bool { return m.holdingsOf(t, emptyRecord(t, disk.AfterPowerCut(t))) == confirmed })
}

// The folder is the same if that release had replaced the record, so that the spare's values must not come back.
func TestOpenARecordThatIsEmptiedBeforeAnUpgradeComesBackUnaided(t *testing.T) {
	m := newMesh(t)
	disk, _ := m.usedDisk(t)
	record, err := m.start(t, emptyRecord(t, openedByARelease(t, disk))).Record(t.Context())
	if must(t, err); len(record) == 0 {
		err = errors.New("it waits for `tidepool record spare --restore`")
	}
	testenv.KnownBug(t, 62, err)
}
