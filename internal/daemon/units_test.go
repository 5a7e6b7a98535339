package daemon

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
)

// changingUnit returns a mesh with one field, x, and a revision that is due by any clock and gives that another unit.
func changingUnit(t *testing.T, from, to string) (mesh.File, *mesh.Revision) {
	t.Helper()
	file, _ := folderOf612102d(t)
	key := mesh.NewSigningKey()
	in := func(unit string) *mesh.Questions {
		q, err := mesh.ParseQuestions([]byte(strings.TrimSuffix("[fields.x]\ntype = 'number'\nunit = '"+unit+"'", "unit = ''")))
		if err != nil {
			t.Fatal(err)
		}
		return q
	}
	file.Contacts, file.Signers, file.Revision = nil, append(file.Signers, key.Signer()), &mesh.Revision{Questions: in(from)}
	revision, err := file.Sign(key, 1, 1, in(to))
	if err != nil {
		t.Fatal(err)
	}
	return file, revision
}

func counts(d *Daemon, q *mesh.Questions) bool { return q.Current(d.Record(), d.MeshTime()).Has("x") }

// No answer has named the revision, so only this router's clock says that it is in force.
func TestAStartWithAFastClockGivesNoNumberTheComingUnit(t *testing.T) {
	file, revision := changingUnit(t, "", "Mbit/s")
	dir := t.TempDir()
	started(t, file, dir, func(d *Daemon) {
		_, err := d.PutRecord([]byte(`{"x": 20}`))
		state := saving.State{Mesh: file.Identity()}
		state.Memory.Epoch, state.Memory.Count = 1, 4
		if err := errors.Join(err, d.SubmitRevision(revision.Document), d.store.Save(store.State, state)); err != nil {
			t.Fatal(err)
		}
	})
	started(t, file, dir, func(d *Daemon) {
		if d.saveAges(file.Revision.Questions, false); d.units.asOf == nil || !counts(d, file.Revision.Questions) {
			t.Errorf("the record is %+v", d.Record())
		}
	})
}

func TestANumberSetBeforeTheFirstAnswerKeepsItsUnit(t *testing.T) {
	for name, contacts := range map[string][]string{"a founder": nil, "a router without a line": {"192.0.2.1:7440"}} {
		file, revision := changingUnit(t, "Mbit/s", "kbit/s")
		file.Contacts = contacts
		started(t, file, t.TempDir(), func(d *Daemon) {
			if _, err := d.PutRecord([]byte(`{"x": 20}`)); err != nil || !counts(d, file.Revision.Questions) || counts(d, revision.Questions) {
				t.Errorf("%s: the record is %+v: %v", name, d.Record(), err)
			}
		})
	}
}

func TestANumberSetJustAfterMissedRevisionsCounts(t *testing.T) {
	file, revision := changingUnit(t, "", "Mbit/s")
	started(t, file, t.TempDir(), func(d *Daemon) {
		_, err := d.PutRecord([]byte(`{"x": 20}`))
		now, third := d.enter(), *revision
		third.Number, d.units.asOf = 3, file.Revision
		d.node = protocol.New(protocol.Config{ // as after a heal
			ID: 1, Epoch: file.Epoch, Revisions: []*mesh.Revision{file.Revision, &third}, Saved: protocol.Saved{Begun: []uint64{third.Digest}},
		}, host{d}, now)
		d.exit(now)
		if _, again := d.PatchRecord([]byte(`{"x": 77}`)); errors.Join(err, again) != nil || !counts(d, third.Questions) {
			t.Errorf("the record is %+v: %v, %v", d.Record(), err, again)
		}
	})
}

// The next answer is under the revision, but `record fields` still shows the unit before it.
func TestANumberSetJustBeforeAChangeOfUnitIsInTheUnitShown(t *testing.T) {
	file, revision := changingUnit(t, "Mbit/s", "kbit/s")
	file.Epoch = time.Hour
	started(t, file, t.TempDir(), func(d *Daemon) {
		now, next := d.enter(), *revision
		next.FromEpoch, d.units.asOf = int64(protocol.EndedBy(d.node.MeshTime(now), file.Epoch))+1, file.Revision
		d.node = protocol.New(protocol.Config{ID: 1, Epoch: file.Epoch, Revisions: []*mesh.Revision{file.Revision, &next}}, host{d}, now)
		d.exit(now)
		_, err := d.PutRecord([]byte(`{"x": 20}`))
		if shown, _ := d.Revisions(); err != nil || shown.Number == 0 && (!counts(d, shown.Questions) || counts(d, next.Questions)) {
			t.Errorf("the record is %+v: %v", d.Record(), err)
		}
	})
}

// The router is cut off for an epoch, in which revision 1 names the first unit and revision 2 another.
func TestOpenARouterThatIsBrieflyAwayTakesNoSecondUnitForTheFirst(t *testing.T) {
	file, revision := changingUnit(t, "", "kbit/s")
	file.Epoch = time.Hour
	started(t, file, t.TempDir(), func(d *Daemon) {
		if _, err := d.PutRecord([]byte(`{"x": 20}`)); err != nil {
			t.Fatal(err)
		}
		now, second := d.enter(), *revision
		second.Number, d.units.asOf, d.units.abreast = 2, file.Revision, protocol.EndedBy(d.node.MeshTime(now), file.Epoch)-3
		d.node = protocol.New(protocol.Config{
			ID: 1, Epoch: file.Epoch, Revisions: []*mesh.Revision{file.Revision, &second}, Saved: protocol.Saved{Begun: []uint64{second.Digest}},
		}, host{d}, now)
		d.exit(now)
		var failure error
		if d.saveAges(second.Questions, false); counts(d, second.Questions) {
			failure = errors.New("20 counts in the second unit")
		}
		testenv.KnownBug(t, 2160, failure)
	})
}

// Revision 3 has inherited the note that revision 2 replaces a unit, though neither that nor revision 1 was ever in force.
func TestOpenAFirstUnitThatOvertakesTwoOthersCountsAfterARefusedEpoch(t *testing.T) {
	file, second := inKilobits(t, "", 2, true)
	file.Epoch = time.Hour
	started(t, file, t.TempDir(), func(d *Daemon) {
		if _, err := d.PutRecord([]byte(`{"x": 20}`)); err != nil {
			t.Fatal(err)
		}
		now, third := d.enter(), *second
		third.Number, d.units.asOf, d.units.abreast = 3, file.Revision, protocol.EndedBy(d.node.MeshTime(now), file.Epoch)-2
		d.node = protocol.New(protocol.Config{
			ID: 1, Epoch: file.Epoch, Revisions: []*mesh.Revision{file.Revision, &third}, Saved: protocol.Saved{Begun: []uint64{third.Digest}},
		}, host{d}, now)
		d.exit(now)
		var failure error
		if d.saveAges(third.Questions, false); !counts(d, third.Questions) {
			failure = errors.New("20 is missing under the first unit")
		}
		testenv.KnownBug(t, 2664, failure)
	})
}
