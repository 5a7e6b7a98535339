package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
)

// No unit has ever changed, but the router no longer holds the first revision, which would show that.
func TestOpenANumberFromBeforeTwoRevisionsOfTheLastReleaseCounts(t *testing.T) {
	file, revision := inKilobits(t, "kbit/s", 2, "")
	var failure error
	if !countsAfterUpgrade(t, file, revision, -time.Second, 0) {
		failure = errors.New("it is missing after the upgrade")
	}
	testenv.KnownBug(t, 2781, failure)
}

func TestTheNumbersOfAnEarlierReleaseGetTheirUnitsOnDisk(t *testing.T) {
	d := openCopy(t, "612102d/data")
	active, _ := d.Revisions()
	d.saveAges(active.Questions, false)
	revised, err := mesh.ParseQuestions([]byte(strings.Replace(active.Questions.Text(), "Mbit/s", "kbit/s", 1)))
	if err != nil {
		t.Fatal(err)
	}
	stored, _ := store.Load[mesh.StoredRecord](d.store, store.Record)
	if lapses := revised.Lapses(mesh.Record(stored), time.Time{}); len(lapses) != 1 || lapses[0].Unit != "Mbit/s" || mesh.Record(stored).Len() != d.Record().Len() {
		t.Errorf("under another unit, %+v lapses as %+v", stored, lapses)
	}
	writes := d.Status().FlashWrites
	if d.saveAges(active.Questions, false); d.Status().FlashWrites != writes {
		t.Error("the record was written again")
	}
}

// countsAfterAnEarlyRelease says under which revisions a number counts. Releases before 612102d kept those in the state, and did not note which had begun.
func countsAfterAnEarlyRelease(t *testing.T, file mesh.File, revision *mesh.Revision, setAt time.Time) (under map[*mesh.Revision]bool) {
	t.Helper()
	dir := t.TempDir()
	started(t, file, dir, func(d *Daemon) {
		record, err := file.Revision.Questions.ParseRecord([]byte(`{"x": 20}`), setAt)
		state := saving.State{Mesh: file.Identity(), Revisions: []string{string(revision.Document)}}
		state.Memory.Epoch, state.Memory.Count = 1, 4
		if err := errors.Join(err, d.store.Save(store.Record, mesh.StoredRecord(record)), d.store.Save(store.State, state)); err != nil {
			t.Fatal(err)
		}
	})
	started(t, file, dir, func(d *Daemon) {
		under = map[*mesh.Revision]bool{file.Revision: counts(d, file.Revision.Questions), revision: counts(d, revision.Questions)}
	})
	return under
}

func TestANumberOfAnEarlyReleaseTakesNoUnitThatCameAfterItWasSet(t *testing.T) {
	file, revision := changingUnit(t, "Mbit/s", "kbit/s")
	began := beginning(file, revision)
	for _, setAt := range []time.Time{began.Add(-time.Second), began.Add(time.Second)} { // the revision may have come late
		if under := countsAfterAnEarlyRelease(t, file, revision, setAt); under[revision] || setAt.Before(began) && !under[file.Revision] {
			t.Errorf("set at %v, it counts under the file: %v, under the revision: %v", setAt, under[file.Revision], under[revision])
		}
	}
}

// countsAfterUpgrade reports whether a number counts that release b1624841 took some time after a revision was due, having stored that some time after by its own clock.
func countsAfterUpgrade(t *testing.T, file mesh.File, revision *mesh.Revision, after, answered time.Duration) (counted bool) {
	t.Helper()
	dir := t.TempDir()
	started(t, file, dir, func(d *Daemon) {
		record, err := revision.Questions.ParseRecord([]byte(`{"x": 20}`), beginning(file, revision).Add(after))
		state := saving.State{Mesh: file.Identity()}
		state.Memory.Epoch, state.Memory.Count = 1, 4
		held := shelved{Documents: []string{string(revision.Document)}, Begun: []uint64{revision.Digest}}
		if err := errors.Join(err, d.store.Save(store.Record, mesh.StoredRecord(record)), d.store.Save(store.State, state), d.store.Save(store.Revisions, held)); err != nil {
			t.Fatal(err)
		}
	})
	if err := os.Chtimes(filepath.Join(dir, string(store.Revisions)), time.Time{}, beginning(file, revision).Add(answered)); err != nil {
		t.Fatal(err)
	}
	started(t, file, dir, func(d *Daemon) { counted = counts(d, revision.Questions) })
	return counted
}

// inKilobits returns a mesh whose file gives x some unit, and a revision that has kbit/s. If before is given, it tells of a revision before it with that unit.
func inKilobits(t *testing.T, fileUnit string, number uint32, before string) (mesh.File, *mesh.Revision) {
	t.Helper()
	file, kilo := changingUnit(t, fileUnit, "kbit/s")
	key, lineage := mesh.NewSigningKey(), ""
	if _, parent := changingUnit(t, "", before); before != "" {
		parent.Number = number - 1
		lineage = parent.Lineage(nil)
	}
	file.Signers = append(file.Signers, key.Signer())
	revision, err := file.SignAfter(lineage, key, number, kilo.FromEpoch, kilo.Questions)
	if err != nil {
		t.Fatal(err)
	}
	return file, revision
}

func TestANumberOfTheLastReleaseTakesNoUnitThatCameAfterItWasSet(t *testing.T) {
	for _, c := range []struct {
		fileUnit string
		number   uint32
		before   string
		counts   bool
	}{
		{"Mbit/s", 1, "", false}, {"Mbit/s", 3, "", false}, {"", 1, "", true}, {"", 2, "", false},
		{"kbit/s", 2, "Mbit/s", false}, {"kbit/s", 2, "", false}, {"kbit/s", 2, "kbit/s", true}, {"kbit/s", 1, "", true},
	} {
		file, revision := inKilobits(t, c.fileUnit, c.number, c.before)
		for _, after := range []time.Duration{-time.Second, time.Second} {
			if countsAfterUpgrade(t, file, revision, after, 0) != c.counts {
				t.Errorf("%+v: set %v after the revision was due, it counts: %v", c, after, !c.counts)
			}
		}
	}
}

// The revision was submitted an hour after its first epoch, and the number was set in between.
func TestANumberOfTheLastReleaseTakesNoUnitThatWasSubmittedAfterIt(t *testing.T) {
	if file, revision := inKilobits(t, "Mbit/s", 1, ""); countsAfterUpgrade(t, file, revision, time.Second, time.Hour) {
		t.Error("20 Mbit/s counts as 20 kbit/s")
	}
}

func TestTheStatusNamesNoUnitThatAnUpgradeOnlySupposes(t *testing.T) {
	file, revision := inKilobits(t, "Mbit/s", 1, "")
	due := func(r *mesh.Revision) time.Time { return beginning(file, r) }
	record := mesh.NewRecord(map[string]mesh.Value{"x": mesh.Number(20)}).PlacedBy(mesh.Course{Revisions: []*mesh.Revision{file.Revision, revision}, Due: due})
	if lapses := revision.Questions.Lapses(record, time.Time{}); len(lapses) != 1 || lapses[0].Unit != "not known" {
		t.Errorf("it lapses as %+v", lapses)
	}
}

// The revision came a minute late, and the router's own clock was a minute behind the mesh's, which dated the number.
func TestANumberOfTheLastReleaseTakesNoLaterUnitThoughItsClockWasBehind(t *testing.T) {
	if file, revision := inKilobits(t, "Mbit/s", 1, ""); countsAfterUpgrade(t, file, revision, time.Second, 0) {
		t.Error("20 Mbit/s counts as 20 kbit/s")
	}
}
