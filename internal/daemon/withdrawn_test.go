package daemon

import (
	"errors"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
)

// folderOfLastRelease has x = 20 as b1624841 stored it, a second after the first of its revisions began.
func folderOfLastRelease(t *testing.T, file mesh.File, losers []*mesh.Revision, revision *mesh.Revision) string {
	t.Helper()
	dir := t.TempDir()
	started(t, file, dir, func(d *Daemon) {
		record, err := revision.Questions.ParseRecord([]byte(`{"x": 20}`), beginning(file, revision).Add(time.Second))
		state := saving.State{Mesh: file.Identity()}
		state.Memory.Epoch, state.Memory.Count = 1, 4
		held := shelved{Documents: []string{string(revision.Document)}, Begun: []uint64{revision.Digest}, Conflicts: conflicts(losers).documents()}
		if err := errors.Join(err, d.store.Save(store.Record, mesh.StoredRecord(record)), d.store.Save(store.State, state), d.store.Save(store.Revisions, held)); err != nil {
			t.Fatal(err)
		}
	})
	return dir
}

// countsAtAStart also lets the keeper write down what it has learnt.
func countsAtAStart(t *testing.T, file mesh.File, dir string, under *mesh.Revision) (counted bool) {
	t.Helper()
	started(t, file, dir, func(d *Daemon) {
		counted = counts(d, under.Questions)
		d.saveAges(under.Questions, false)
	})
	return counted
}

func TestWithdrawingASignerGivesNoNumberAnotherUnit(t *testing.T) {
	for _, c := range []struct {
		fileUnit string
		number   uint32
		before   string
		counts   bool
	}{
		{"Mbit/s", 1, "", false}, {"", 1, "", false}, {"kbit/s", 2, "Mbit/s", false}, {"kbit/s", 2, "", false},
		{"kbit/s", 1, "", true}, {"kbit/s", 2, "kbit/s", true},
	} {
		for _, upgradedFirst := range []bool{false, true} {
			file, revision := inKilobits(t, c.fileUnit, c.number, c.before)
			dir := folderOfLastRelease(t, file, nil, revision)
			if upgradedFirst {
				countsAtAStart(t, file, dir, revision)
			}
			key := mesh.NewSigningKey()
			file.Signers = append(file.Signers[:0:0], key.Signer())
			namesake, err := file.Sign(key, 1, 1, file.Revision.Questions)
			if err != nil {
				t.Fatal(err)
			}
			for _, under := range []*mesh.Revision{file.Revision, file.Revision, namesake} {
				if countsAtAStart(t, file, dir, under) != c.counts {
					t.Errorf("%+v, upgraded first %t: under revision %d it counts: %t", c, upgradedFirst, under.Number, !c.counts)
				}
			}
		}
	}
}

func TestANumberOfTheLastReleaseTakesNoUnitThatALoserContradicts(t *testing.T) {
	for _, c := range []struct {
		file, winner, loser string
		counts              bool
	}{
		{"Mbit/s", "Mbit/s", "kbit/s", false}, {"", "Mbit/s", "kbit/s", false}, {"", "", "kbit/s", false}, {"Mbit/s", "Mbit/s", "", false},
		{"Mbit/s", "Mbit/s", "Mbit/s", true}, {"", "kbit/s", "kbit/s", true}, {"", "kbit/s", "", true}, {"", "", "", true},
	} {
		file, winner := changingUnit(t, c.file, c.winner)
		other, loser := changingUnit(t, c.file, c.loser)
		file.Signers = append(file.Signers, other.Signers...)
		dir := folderOfLastRelease(t, file, []*mesh.Revision{loser}, winner)
		for start := range 2 {
			if countsAtAStart(t, file, dir, winner) != c.counts {
				t.Errorf("%+v: at start %d it counts: %t", c, start, !c.counts)
			}
		}
	}
}

func TestANumberThatWasSetWithoutTheFilesUnitDoesNotTakeItAtAWithdrawal(t *testing.T) {
	for unit, counted := range map[string]bool{"Mbit/s": false, "": true} {
		file, revision := changingUnit(t, unit, "")
		dir := folderOfLastRelease(t, file, nil, revision)
		started(t, file, dir, func(d *Daemon) {
			if _, err := d.PutRecord([]byte(`{"x": 20}`)); err != nil || !counts(d, revision.Questions) {
				t.Fatalf("it does not count to begin with: %v", err)
			}
		})
		if file.Signers = nil; countsAtAStart(t, file, dir, file.Revision) != counted {
			t.Errorf("with %q in the file it counts: %t", unit, !counted)
		}
	}
}

func TestALoserWithholdsANumberBeforeTheKeeperHasRun(t *testing.T) {
	file, winner := changingUnit(t, "Mbit/s", "Mbit/s")
	_, loser := changingUnit(t, "Mbit/s", "kbit/s")
	started(t, file, t.TempDir(), func(d *Daemon) {
		found := mesh.Found{Revision: loser, Final: true, File: file.Revision, Newest: loser}
		d.useRecord(mesh.NewRecord(map[string]mesh.Value{"x": mesh.Number(20)}).Early(file.Revision).Joining(found, time.Second))
		defer d.exit(d.enter())
		if !countsUnder(winner, d.sharedRecord()) {
			t.Error("with no loser it does not count")
		}
		if d.conflicts = (conflicts{loser}); countsUnder(winner, d.sharedRecord()) {
			t.Error("20 kbit/s counts as Mbit/s")
		}
	})
}
