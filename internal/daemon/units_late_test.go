package daemon

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/history"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
)

// lateMesh has x in Mbit/s, a revision 1 with kbit/s that is long overdue, and a key for more.
type lateMesh struct {
	t     *testing.T
	file  mesh.File
	key   mesh.SigningKey
	first *mesh.Revision
	// written is when a router of b1624841 last wrote its revisions. It took its number a second before.
	written time.Time
}

func newLateMesh(t *testing.T, fileUnit string) lateMesh {
	t.Helper()
	m := lateMesh{t: t, key: mesh.NewSigningKey(), written: time.Now().Add(-time.Minute)}
	m.file, m.first = changingUnit(t, fileUnit, "kbit/s")
	m.file.Signers = append(m.file.Signers, m.key.Signer())
	return m
}

func (m lateMesh) sign(number uint32, lineage string, q *mesh.Questions) *mesh.Revision {
	m.t.Helper()
	r, err := m.file.SignAfter(lineage, m.key, number, int64(protocol.EndedBy(time.Now().Add(time.Hour), m.file.Epoch)), q)
	if err != nil {
		m.t.Fatal(err)
	}
	return r
}

// upgraded is that router's record as the disk has it after the upgrade.
func (m lateMesh) upgraded(born protocol.EpochID, month history.Saved, waiting ...string) mesh.Record {
	t, dir := m.t, m.t.TempDir()
	t.Helper()
	started(t, m.file, dir, func(d *Daemon) {
		record, err := m.first.Questions.ParseRecord([]byte(`{"x": 20}`), m.written.Add(-time.Second))
		state := saving.State{Mesh: m.file.Identity()}
		state.Memory.Epoch, state.Memory.Count, state.Origin.Born = 1, 4, int64(born)
		held := shelved{Documents: append(waiting, string(m.first.Document)), Begun: []uint64{m.first.Digest}}
		if err := errors.Join(err, d.store.Save(store.Record, mesh.StoredRecord(record)), d.store.Save(store.State, state),
			d.store.Save(store.Revisions, held), d.store.Save(store.History, saving.History{Saved: month})); err != nil {
			t.Fatal(err)
		}
	})
	if err := os.Chtimes(filepath.Join(dir, string(store.Revisions)), time.Time{}, m.written); err != nil {
		t.Fatal(err)
	}
	var stored mesh.StoredRecord
	started(t, m.file, dir, func(d *Daemon) {
		if text, err := json.Marshal(mesh.StoredRecord(d.Record())); err != nil || json.Unmarshal(text, &stored) != nil {
			t.Fatal(err, string(text))
		}
	})
	return mesh.Record(stored)
}

func countsUnder(r *mesh.Revision, record mesh.Record) bool {
	return r.Questions.Current(record, time.Time{}).Has("x")
}

func TestAnUpgradeWithholdsANumberThatMayBeFromBeforeALateRevisionUntilItsSignerVouches(t *testing.T) {
	m := newLateMesh(t, "Mbit/s")
	plain := m.sign(2, m.first.Lineage(nil), m.first.Questions)
	vouching := m.sign(3, mesh.WithOnTime(plain.Lineage(nil), 3), m.first.Questions)
	later, undone := m.sign(4, vouching.Lineage(nil), m.first.Questions), m.sign(4, vouching.Lineage(nil), m.file.Revision.Questions)
	for form, record := range map[string]mesh.Record{
		"another revision waits": m.upgraded(1, history.Saved{}, string(plain.Document)),
		"the router joined then": m.upgraded(protocol.EndedBy(m.written, m.file.Epoch)+1, history.Saved{}),
	} {
		if lapses := plain.Questions.Lapses(record.Under(plain), time.Time{}); countsUnder(m.first, record) ||
			len(lapses) != 1 || lapses[0].Unit != "not known" || !strings.Contains(lapses[0].Why, "--on-time") {
			t.Errorf("%s: %+v lapses as %+v", form, record, lapses)
		}
		if !countsUnder(vouching, record.Under(vouching)) || !countsUnder(later, record.Under(later)) || countsUnder(undone, record.Under(undone)) {
			t.Errorf("%s: once vouched for, the record is %+v", form, record.Under(vouching))
		}
	}
	if m = newLateMesh(t, "kbit/s"); !countsUnder(m.first, m.upgraded(1, history.Saved{})) {
		t.Error("a number is withheld whose unit the revision has kept")
	}
}

func TestAnUpgradeGoesByAnAnswerThatTheRouterHadInTheNewUnit(t *testing.T) {
	m := newLateMesh(t, "Mbit/s")
	for _, c := range []struct {
		under  *mesh.Revision
		before time.Duration
		counts bool
	}{{m.first, time.Hour, true}, {m.file.Revision, time.Hour, false}, {m.first, m.file.Epoch, false}} {
		var answer tidepool.Answer
		answer.Fields = map[string]tidepool.FieldFigures{"x": {Mean: &tidepool.Number{Served: true}}}
		answer.Epoch.End, answer.Count = m.written.Add(-c.before), tidepool.Number{Value: 4, Low: 4, High: 4, Served: true}
		kept := history.New(m.file.Epoch)
		kept.Add(&answer, c.under.Questions)
		if month, _ := kept.Saved(); countsUnder(m.first, m.upgraded(1, month)) != c.counts {
			t.Errorf("with an answer under revision %d from %v before, it counts: %v", c.under.Number, c.before, !c.counts)
		}
	}
}

// b1624841 has passed the revision on, and tells nothing of when it came.
func TestAFirstRecordTakesAUnitOnlyIfThatIsKnownToHaveComeBeforeIt(t *testing.T) {
	m := newLateMesh(t, "Mbit/s")
	passedOn, err := m.file.Verify(m.first.Document)
	if err != nil {
		t.Fatal(err)
	}
	joined := func(r *mesh.Revision) mesh.Record {
		held := []*mesh.Revision{m.file.Revision, r}
		s := sight{now: mesh.Moment{Time: m.written, Uptime: time.Second}, epoch: m.file.Epoch, held: held, answered: held, active: r, ofMost: r}
		return new(units).settle(mesh.NewRecord(map[string]mesh.Value{"x": mesh.Number(20)}).Early(m.file.Revision), s)
	}
	answeredBefore, answeredAfter := passedOn.SubmittedBy(m.written.Add(-2*time.Second).UnixMilli()), passedOn.SubmittedBy(m.written.UnixMilli())
	if countsUnder(m.first, joined(passedOn)) || countsUnder(m.first, joined(answeredAfter)) || !countsUnder(m.first, joined(answeredBefore)) {
		t.Errorf("the records are %+v, %+v and %+v", joined(passedOn), joined(answeredAfter), joined(answeredBefore))
	}
	vouching := m.sign(2, mesh.WithOnTime(m.first.Lineage(nil), 2), m.first.Questions)
	if record := joined(passedOn).Under(vouching); !countsUnder(vouching, record) {
		t.Errorf("once vouched for, the record is %+v", record)
	}
}

// One side of a cut answers under a first unit of Mbit/s. The router never hears of that, and gets the other side's revision.
func TestOpenANumberTakesNoFirstUnitThatHadARival(t *testing.T) {
	m, cut := newLateMesh(t, "Mbit/s"), newLateMesh(t, "")
	bare := mesh.NewRecord(map[string]mesh.Value{"x": mesh.Number(20)}).SetIn(time.UnixMilli(0), cut.file.Revision, cut.file.Revision)
	var failure error
	if countsUnder(cut.sign(1, "", m.file.Revision.Questions), bare) && countsUnder(cut.first, bare.Under(cut.first)) {
		failure = errors.New("20 Mbit/s counts as 20 kbit/s")
	}
	testenv.KnownBug(t, 2780, failure)
}
