package daemon

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/history"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/revision"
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

// countsAfterAnAnswer reports whether the number counts at the upgrade, if the router's month has an answer that is dated before it.
func (m lateMesh) countsAfterAnAnswer(under *mesh.Revision, before time.Duration) bool {
	var answer tidepool.Answer
	answer.Fields = map[string]tidepool.FieldFigures{"x": {Mean: &tidepool.Number{Served: true}}}
	answer.Epoch.End, answer.Count = m.written.Add(-before), tidepool.Number{Value: 4, Low: 4, High: 4, Served: true}
	kept := history.New(m.file.Epoch)
	kept.Add(&answer, under.Questions)
	month, _ := kept.Saved()
	return countsUnder(m.first, m.upgraded(1, month))
}

// The revision and its answer came after the number, in a boot with stale clocks.
func TestAnUpgradeGoesByNoAnswerThatIsOnlyDatedBeforeTheNumber(t *testing.T) {
	m := newLateMesh(t, "Mbit/s")
	if m.countsAfterAnAnswer(m.first, time.Hour) || m.countsAfterAnAnswer(m.file.Revision, time.Hour) || m.countsAfterAnAnswer(m.first, m.file.Epoch) {
		t.Error("20 Mbit/s counts as 20 kbit/s")
	}
}

// The disk is the same, but here the clocks were right.
func TestOpenANumberFromAfterTheLastReleaseChangedItsUnitCounts(t *testing.T) {
	var failure error
	if m := newLateMesh(t, "Mbit/s"); !m.countsAfterAnAnswer(m.first, time.Hour) {
		failure = errors.New("it is missing after the upgrade")
	}
	testenv.KnownBug(t, 2781, failure)
}

// The revision was due long before, but may have come late, or waited for a heal or for the clocks.
func TestAFirstRecordTakesAUnitOnlyIfTheMeshHadAnsweredInItBefore(t *testing.T) {
	m := newLateMesh(t, "Mbit/s")
	for name, c := range map[string]struct {
		reign  revision.Reign
		counts bool
	}{
		"nothing tells since when": {revision.Reign{}, false},
		"since after the start":    {revision.Reign{Revision: m.first, Since: time.Millisecond}, false},
		"since before it":          {revision.Reign{Revision: m.first, Since: -time.Millisecond}, true},
	} {
		s := underReignOf(m.file, []*mesh.Revision{m.file.Revision, m.first}, m.written)
		s.reign, s.ofMost = c.reign, m.first
		if record := new(units).settle(mesh.NewRecord(map[string]mesh.Value{"x": mesh.Number(20)}).Early(m.file.Revision), s); countsUnder(m.first, record) != c.counts {
			t.Errorf("%s: the record is %+v", name, record)
		}
	}
}

// The mesh has long been in kbit/s, but the router's only peer runs b1624841 or has just restarted.
func TestOpenAFirstRecordCountsThoughItsPeerCannotTellSinceWhenItsUnitApplies(t *testing.T) {
	m := newLateMesh(t, "Mbit/s")
	s := underReignOf(m.file, []*mesh.Revision{m.file.Revision, m.first}, m.written)
	s.reign.Since, s.ofMost = s.now.Uptime/2, m.first
	var failure error
	if !countsUnder(m.first, new(units).settle(mesh.NewRecord(map[string]mesh.Value{"x": mesh.Number(20)}).Early(m.file.Revision), s)) {
		failure = errors.New("the number is missing")
	}
	testenv.KnownBug(t, 3068, failure)
}

// The earlier release has worked out each date after a leap, which may have applied the revision.
func TestAnUpgradeGoesByNoDateThatALeapHasMoved(t *testing.T) {
	m := newLateMesh(t, "Mbit/s")
	vouching, held := m.sign(2, mesh.WithOnTime(m.first.Lineage(nil), 2), m.first.Questions), []*mesh.Revision{m.file.Revision, m.first}
	course := sight{epoch: m.file.Epoch, held: held}.course()
	for saved, counts := range map[string]bool{
		fmt.Sprintf(`{"run": %d}`, m.written.Unix()-60): true,
		fmt.Sprintf(`{"run": %d}`, m.written.Unix()+60): false,
		`{"former_dates": [1700000000000]}`:             false,
	} {
		var stored mesh.StoredRecord
		if err := json.Unmarshal(fmt.Appendf(nil, `{"x": {"value": 20, "set_at": %q, "saved": %s}}`, m.written.Format(time.RFC3339), saved), &stored); err != nil {
			t.Fatal(err)
		}
		if record := mesh.Record(stored).PlacedBy(course).Under(vouching); countsUnder(vouching, record) != counts {
			t.Errorf("with %s the record is %+v", saved, record)
		}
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

// The number was set in kbit/s, under clocks so stale that its date lies before that revision. The next has the mesh file's unit.
func TestANumberThatStaleClocksDatedBeforeItsUnitTakesNoOther(t *testing.T) {
	for fileUnit, counts := range map[string]bool{"Mbit/s": false, "kbit/s": true} {
		m := newLateMesh(t, fileUnit)
		first, err := m.file.Sign(m.key, 1, int64(protocol.EndedBy(m.written, m.file.Epoch)), m.first.Questions)
		if err != nil {
			t.Fatal(err)
		}
		m.first, m.written = first, m.written.Add(-time.Hour)
		record := m.upgraded(1, history.Saved{})
		for _, lineage := range []string{"", first.Lineage(nil), mesh.WithOnTime(first.Lineage(nil), 2)} {
			if next := m.sign(2, lineage, m.file.Revision.Questions); countsUnder(next, record.Under(next)) != counts {
				t.Errorf("20 kbit/s counts in %s after the lineage %q: %v", fileUnit, lineage, !counts)
			}
		}
	}
}

// Two signers' revisions are held, so the date falls between them. The number was set under the second.
func TestAVouchGivesNoEarlierUnitToANumberThatStaleClocksDated(t *testing.T) {
	m := newLateMesh(t, "Mbit/s")
	second := m.sign(2, m.first.Lineage(nil), m.file.Revision.Questions)
	vouching := m.sign(3, mesh.WithOnTime(second.Lineage(nil), 3), m.first.Questions)
	record, err := second.Questions.ParseRecord([]byte(`{"x": 20}`), m.written)
	if err != nil {
		t.Fatal(err)
	}
	held := []*mesh.Revision{m.file.Revision, m.first, second}
	for answered, counts := range map[int]bool{2: true, 3: false} {
		course := sight{epoch: m.file.Epoch, held: held, answered: held[:answered]}.course()
		if placed := record.PlacedBy(course).Under(vouching); countsUnder(vouching, placed) != counts {
			t.Errorf("once revision %d has begun the record is %+v", answered-1, placed)
		}
	}
}

// The number was set in Mbit/s. The revision came later and in time, but under stale clocks.
func TestOpenAVouchRelabelsNoNumberFromBeforeAStaleBoot(t *testing.T) {
	m := newLateMesh(t, "Mbit/s")
	vouching := m.sign(2, mesh.WithOnTime(m.first.Lineage(nil), 2), m.first.Questions)
	var failure error
	if countsUnder(vouching, m.upgraded(1, history.Saved{}).Under(vouching)) {
		failure = errors.New("20 Mbit/s counts as 20 kbit/s")
	}
	testenv.KnownBug(t, 3173, failure)
}
