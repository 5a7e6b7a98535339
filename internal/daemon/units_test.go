package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
)

// unitMesh has one field, and signs revisions as an earlier release did, with any unit for x.
type unitMesh struct {
	t    *testing.T
	file mesh.File
	key  mesh.SigningKey
	dir  string
}

func newUnitMesh(t *testing.T, field, unit string) unitMesh {
	t.Helper()
	m := unitMesh{t: t, key: mesh.NewSigningKey(), dir: t.TempDir()}
	m.file, _ = folderOf612102d(t)
	m.file.Contacts, m.file.Signers = []string{"127.0.0.1:1"}, append(m.file.Signers, m.key.Signer())
	m.file.Revision = &mesh.Revision{Questions: m.questions(field, unit)}
	return m
}

func (m unitMesh) questions(field, unit string) *mesh.Questions {
	m.t.Helper()
	q, err := mesh.ParseQuestions([]byte(strings.TrimSuffix("[fields."+field+"]\ntype = 'number'\nunit = '"+unit+"'", "unit = ''")))
	if err != nil {
		m.t.Fatal(err)
	}
	return q
}

func (m unitMesh) document(number uint32, unit string) string {
	m.t.Helper()
	r, err := m.file.Sign(m.key, number, 1, m.questions("x", unit), "x", "y")
	if err != nil {
		m.t.Fatal(err)
	}
	return string(r.Document)
}

func (m unitMesh) countsIn(d *Daemon, unit string) bool {
	return m.questions("x", unit).Current(d.Record(), time.Time{}).Has("x")
}

// storedWithoutAUnit leaves x = 20 in a file, as the releases before c128aa3c did.
func (m unitMesh) storedWithoutAUnit(file store.File, held shelved) {
	started(m.t, m.file, m.dir, func(d *Daemon) {
		record := mesh.Record{}.With("x", mesh.Number(20), time.Now())
		if err := errors.Join(d.store.Save(file, mesh.StoredRecord(record)), d.store.Save(store.Revisions, held)); err != nil {
			m.t.Fatal(err)
		}
	})
}

// install starts a router with x = 20, and stops it.
func (m unitMesh) install() {
	d, err := Open(Config{Mesh: &m.file, Dir: m.dir, Listen: "127.0.0.1:0", FirstRecord: `{"x": 20}`, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		m.t.Fatal(err)
	}
	d.close()
}

// givenAFirstRecord installs a router, which then hears of a revision.
func (m unitMesh) givenAFirstRecord(document string) {
	m.install()
	started(m.t, m.file, m.dir, func(d *Daemon) {
		if err := d.SubmitRevision([]byte(document)); err != nil {
			m.t.Fatal(err)
		}
		d.saveAges(m.file.Revision.Questions, false)
	})
}

func TestTheNumbersOfEachReleaseCountInTheirUnits(t *testing.T) {
	for _, release := range []string{"afe30fa", "7d73c8b", "81f6c7e", "3d43e06", "612102d", "b1624841", "c128aa3c"} {
		t.Run(release, func(t *testing.T) {
			d := openCopy(t, release+"/data")
			_, newest := d.Revisions()
			d.saveAges(newest.Questions, false)
			stored, _ := store.Load[mesh.StoredRecord](d.store, store.Record)
			record := mesh.Record(stored)
			if lapses := newest.Questions.Lapses(record, time.Time{}); len(lapses) > 0 || record.Len() != 4 {
				t.Errorf("%+v lapses as %+v", record, lapses)
			}
			other, err := mesh.ParseQuestions([]byte(strings.Replace(newest.Questions.Text(), "Mbit/s", "kbit/s", 1)))
			if err != nil {
				t.Fatal(err)
			}
			if lapses := other.Lapses(record, time.Time{}); len(lapses) != 1 || lapses[0].Unit != "Mbit/s" {
				t.Errorf("under another unit it lapses as %+v", lapses)
			}
			writes := d.Status().FlashWrites
			if d.saveAges(newest.Questions, false); d.Status().FlashWrites != writes {
				t.Error("the record was written again")
			}
		})
	}
}

func TestANumberInDoubtIsKeptAndShownAndCountsOnceItIsSetAgain(t *testing.T) {
	for name, held := range map[string]func(m unitMesh) shelved{
		"a change of unit":     func(m unitMesh) shelved { return shelved{Documents: []string{m.document(1, "kbit/s")}} },
		"a unit taken away":    func(m unitMesh) shelved { return shelved{Documents: []string{m.document(1, "")}} },
		"a forgotten revision": func(m unitMesh) shelved { return shelved{Documents: []string{m.document(2, "Mbit/s")}} },
		"a loser": func(m unitMesh) shelved {
			return shelved{Documents: []string{m.document(1, "Mbit/s")}, Conflicts: []string{m.document(1, "kbit/s")}}
		},
		"a withdrawn signer": func(m unitMesh) shelved {
			return shelved{Documents: []string{newUnitMesh(m.t, "x", "Mbit/s").document(1, "kbit/s")}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newUnitMesh(t, "x", "Mbit/s")
			m.storedWithoutAUnit(store.Record, held(m))
			started(t, m.file, m.dir, func(d *Daemon) { d.saveAges(m.file.Revision.Questions, false) })
			started(t, m.file, m.dir, func(d *Daemon) {
				if !d.Record().Has("x") || m.countsIn(d, "Mbit/s") || m.countsIn(d, "kbit/s") || m.countsIn(d, "") {
					t.Errorf("the record is %+v", d.Record())
				}
				if problems := fmt.Sprint(d.Status().Problems); !strings.Contains(problems, "x counts as missing: its unit is not known") {
					t.Errorf("the status has %s", problems)
				}
				active, _ := d.Revisions()
				if _, err := d.PatchRecord([]byte(`{"x": 20}`)); err != nil || !active.Questions.Current(d.Record(), time.Time{}).Has("x") {
					t.Errorf("once it is set again, the record is %+v: %v", d.Record(), err)
				}
			})
		})
	}
}

func TestARestoredSpareOfAnEarlierReleaseGoesByTheSameRule(t *testing.T) {
	for unit, counts := range map[string]bool{"Mbit/s": true, "kbit/s": false} {
		m := newUnitMesh(t, "x", "Mbit/s")
		m.storedWithoutAUnit(store.OfferedRecord, shelved{Documents: []string{m.document(1, unit)}})
		started(t, m.file, m.dir, func(d *Daemon) {
			if _, err := d.RestoreSpare(); err != nil || m.countsIn(d, unit) != counts {
				t.Errorf("under %s the record is %+v: %v", unit, d.Record(), err)
			}
		})
	}
}

func TestAFirstRecordCountsHoweverLateItsRouterJoins(t *testing.T) {
	for _, inFile := range []string{"x", "y"} {
		m := newUnitMesh(t, inFile, "Mbit/s")
		m.givenAFirstRecord(m.document(7, "Mbit/s"))
		started(t, m.file, m.dir, func(d *Daemon) {
			if !m.countsIn(d, "Mbit/s") || m.countsIn(d, "kbit/s") {
				t.Errorf("with %s in the mesh file, the record is %+v", inFile, d.Record())
			}
		})
	}
}

func TestAFirstRecordIsInDoubtIfALoserGaveItsFieldAnotherUnit(t *testing.T) {
	m := newUnitMesh(t, "y", "")
	m.install()
	started(t, m.file, m.dir, func(d *Daemon) {
		held := shelved{Documents: []string{m.document(1, "Mbit/s")}, Conflicts: []string{m.document(1, "kbit/s")}}
		if err := d.store.Save(store.Revisions, held); err != nil {
			t.Fatal(err)
		}
	})
	started(t, m.file, m.dir, func(d *Daemon) {
		if d.saveAges(m.file.Revision.Questions, false); !d.Record().Has("x") || m.countsIn(d, "Mbit/s") || m.countsIn(d, "kbit/s") {
			t.Errorf("the record is %+v", d.Record())
		}
	})
}

// The installer goes by a revision that has Mbit/s, which the router never hears of.
func TestOpenAFirstRecordAheadOfItsFieldTakesNoRivalsUnit(t *testing.T) {
	m := newUnitMesh(t, "y", "")
	m.givenAFirstRecord(m.document(1, "kbit/s"))
	var failure error
	started(t, m.file, m.dir, func(d *Daemon) {
		if m.countsIn(d, "kbit/s") {
			failure = errors.New("20 Mbit/s counts as 20 kbit/s")
		}
	})
	testenv.KnownBug(t, 2780, failure)
}

// No unit has ever changed, but the router no longer holds the first revision, which would show that.
func TestOpenANumberFromBeforeTwoRevisionsOfAnEarlierReleaseCounts(t *testing.T) {
	m := newUnitMesh(t, "x", "Mbit/s")
	m.storedWithoutAUnit(store.Record, shelved{Documents: []string{m.document(2, "Mbit/s")}})
	var failure error
	started(t, m.file, m.dir, func(d *Daemon) {
		if !m.countsIn(d, "Mbit/s") {
			failure = errors.New("it is missing after the upgrade")
		}
	})
	testenv.KnownBug(t, 2781, failure)
}
