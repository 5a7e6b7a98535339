package durability

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv/faultydisk"
)

func damage(t *testing.T, disk *faultydisk.Disk, files ...store.File) *faultydisk.Disk {
	t.Helper()
	for _, f := range files {
		must(t, os.Truncate(filepath.Join(disk.Dir, string(f)), 40))
	}
	return disk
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

func TestARecordThatWasRemovedStaysAway(t *testing.T) {
	m := newMesh(t)
	disk, _ := m.usedDisk(t)
	m.holdingsOf(t, damage(t, disk, store.Record))
	must(t, os.Remove(filepath.Join(disk.Dir, string(store.Record))))
	record, err := m.start(t, disk).Record(t.Context())
	if _, spareErr := os.Stat(filepath.Join(disk.Dir, string(store.SpareRecord))); err != nil || len(record) > 0 || spareErr == nil {
		t.Errorf("the record is %v (%v), and the spare gives %v", record, err, spareErr)
	}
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
	must(t, os.Truncate(filepath.Join(disk.Dir, string(store.Record)), 10))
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
