package daemon

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/revision"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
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
		if d.saveAges(file.Revision.Questions, false); !d.units.member || !counts(d, file.Revision.Questions) {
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
		third.Number = 3
		d.node = protocol.New(protocol.Config{ // as after a heal
			ID: 1, Epoch: file.Epoch, Revisions: []*mesh.Revision{file.Revision, &third}, Saved: protocol.Saved{Begun: []uint64{third.Digest}},
		}, host{d}, now)
		d.exit(now)
		if _, again := d.PatchRecord([]byte(`{"x": 77}`)); errors.Join(err, again) != nil || !counts(d, third.Questions) {
			t.Errorf("the record is %+v: %v, %v", d.Record(), err, again)
		}
	})
}

// The next answer is under the revision, but `record fields` still shows the unit before it. The write also has a field that only the revision knows.
func TestANumberSetJustBeforeAChangeOfUnitIsInTheUnitShown(t *testing.T) {
	file, revision := changingUnit(t, "Mbit/s", "kbit/s")
	file.Epoch = time.Hour
	withY, err := mesh.ParseQuestions([]byte(revision.Questions.Text() + "[fields.y]\ntype = 'number'"))
	if err != nil {
		t.Fatal(err)
	}
	started(t, file, t.TempDir(), func(d *Daemon) {
		now, next := d.enter(), *revision
		next.Questions = withY
		next.FromEpoch = int64(protocol.EndedBy(d.node.MeshTime(now), file.Epoch)) + 1
		d.node = protocol.New(protocol.Config{ID: 1, Epoch: file.Epoch, Revisions: []*mesh.Revision{file.Revision, &next}}, host{d}, now)
		d.exit(now)
		_, err := d.PutRecord([]byte(`{"x": 20, "y": 3}`))
		if shown, _ := d.Revisions(); err != nil || shown.Number == 0 && (!counts(d, shown.Questions) || counts(d, next.Questions)) {
			t.Errorf("the record is %+v: %v", d.Record(), err)
		}
	})
}

// holding replaces the router's node by one that holds a revision, which may have begun. Most of the mesh has just answered under the mesh file.
func holding(d *Daemon, r *mesh.Revision, begun ...uint64) {
	now, file := d.enter(), d.cfg.Mesh
	d.units.abreastOf, d.units.abreastUntil = file.Revision, now+file.Epoch
	d.node = protocol.New(protocol.Config{ID: 1, Epoch: file.Epoch, Revisions: []*mesh.Revision{file.Revision, r}, Saved: protocol.Saved{Begun: begun}}, host{d}, now)
	d.exit(now)
	d.saveAges(r.Questions, false)
}

// The router is cut off for an epoch, in which revision 1 names the first unit and revision 2 another.
func TestARouterThatIsBrieflyAwayTakesNoSecondUnitForTheFirst(t *testing.T) {
	file, second := inKilobits(t, "", 2, "")
	started(t, file, t.TempDir(), func(d *Daemon) {
		_, err := d.PutRecord([]byte(`{"x": 20}`))
		if holding(d, second, second.Digest); err != nil || counts(d, second.Questions) {
			t.Errorf("the record is %+v: %v", d.Record(), err)
		}
	})
}

// The revision tells of another unit before it, which was never in force. The router restarts, and has no answer while the revision begins.
func TestAFirstUnitThatOvertakesAnotherCountsAfterARefusedEpoch(t *testing.T) {
	file, third := inKilobits(t, "", 3, "Mbit/s")
	dir := t.TempDir()
	started(t, file, dir, func(d *Daemon) {
		if _, err := d.PutRecord([]byte(`{"x": 20}`)); err != nil {
			t.Fatal(err)
		}
		holding(d, third)
	})
	started(t, file, dir, func(d *Daemon) {
		if holding(d, third, third.Digest); !counts(d, third.Questions) {
			t.Errorf("the record is %+v", d.Record())
		}
	})
}

func TestARestoredSpareTakesNoUnitThatCameAfterIt(t *testing.T) {
	file, revision := changingUnit(t, "Mbit/s", "kbit/s")
	started(t, file, t.TempDir(), func(d *Daemon) {
		spare, err := file.Revision.Questions.ParseRecord([]byte(`{"x": 20}`), beginning(file, revision).Add(-time.Second))
		holding(d, revision, revision.Digest)
		saved := d.store.Save(store.OfferedRecord, mesh.StoredRecord(spare))
		if _, restored := d.RestoreSpare(); errors.Join(err, saved, restored) != nil || counts(d, revision.Questions) || !counts(d, file.Revision.Questions) {
			t.Errorf("the record is %+v: %v", d.Record(), errors.Join(err, saved, restored))
		}
	})
}

func beginning(file mesh.File, r *mesh.Revision) time.Time {
	return protocol.EpochID(r.FromEpoch).End(file.Epoch)
}

func TestAMembersFirstRecordIsInTheUnitInForce(t *testing.T) {
	file, revision := changingUnit(t, "Mbit/s", "kbit/s")
	dir := t.TempDir()
	started(t, file, dir, func(d *Daemon) {
		state := saving.State{Mesh: file.Identity()}
		state.Memory.Epoch, state.Memory.Count = 1, 4
		held := shelved{Documents: []string{string(revision.Document)}, Begun: []uint64{revision.Digest}}
		if err := errors.Join(d.store.Save(store.State, state), d.store.Save(store.Revisions, held)); err != nil {
			t.Fatal(err)
		}
	})
	d, err := Open(Config{Mesh: &file, Dir: dir, Listen: "127.0.0.1:0", FirstRecord: `{"x": 20}`, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	if d.saveAges(revision.Questions, false); !counts(d, revision.Questions) || counts(d, file.Revision.Questions) {
		t.Errorf("the record is %+v", d.Record())
	}
}

// The router is back from a pause, and has fetched revision 2 but not yet revision 1, which is in force and has another unit.
func TestARouterThatIsStillFetchingVouchesForNoRevision(t *testing.T) {
	file, second := inKilobits(t, "", 2, "Mbit/s")
	record := mesh.NewRecord(map[string]mesh.Value{"x": mesh.Number(20)})
	for _, inStep := range []bool{false, true} {
		u, held := units{abreastOf: file.Revision}, []*mesh.Revision{file.Revision, second}
		settled := u.settle(record, sight{epoch: file.Epoch, held: held, answered: held[:1], active: file.Revision, inStep: inStep})
		if second.Questions.Current(settled, time.Time{}).Has("x") != inStep {
			t.Errorf("in step %v: the record is %+v", inStep, settled)
		}
	}
}

// underReignOf is what a router sees that has just joined a mesh which has long answered under its last revision.
func underReignOf(file mesh.File, held []*mesh.Revision, at time.Time) sight {
	last := held[len(held)-1]
	return sight{
		now: mesh.Moment{Time: at, Uptime: time.Second}, epoch: file.Epoch, held: held, answered: held, active: last, inStep: true,
		reign: revision.Reign{Revision: last, Since: -time.Hour},
	}
}

// Most of the mesh answers under the revision, at a time before its first epoch.
func TestAFirstRecordIsNotDatedByEarlyClocks(t *testing.T) {
	file, revision := changingUnit(t, "Mbit/s", "kbit/s")
	var u units
	record, held := mesh.NewRecord(map[string]mesh.Value{"x": mesh.Number(20)}).Early(file.Revision), []*mesh.Revision{file.Revision, revision}
	for _, at := range []time.Time{beginning(file, revision).Add(-time.Second), time.Now()} {
		s := underReignOf(file, held, at)
		s.ofMost = revision
		record = u.settle(record, s)
	}
	if !revision.Questions.Current(record, time.Time{}).Has("x") || file.Revision.Questions.Current(record, time.Time{}).Has("x") {
		t.Errorf("the record is %+v", record)
	}
}

// The router's first peer has the mesh file's questions, being new itself or cut off.
func TestAFirstRecordDoesNotGoByAPeerThatIsBehind(t *testing.T) {
	file, revision := changingUnit(t, "Mbit/s", "kbit/s")
	var u units
	record, held := mesh.NewRecord(map[string]mesh.Value{"x": mesh.Number(20)}).Early(file.Revision), []*mesh.Revision{file.Revision, revision}
	for _, known := range [][]*mesh.Revision{held[:1], held} {
		record = u.settle(record, underReignOf(file, known, time.Now()))
	}
	if !revision.Questions.Current(record, time.Time{}).Has("x") || file.Revision.Questions.Current(record, time.Time{}).Has("x") {
		t.Errorf("the record is %+v", record)
	}
}
