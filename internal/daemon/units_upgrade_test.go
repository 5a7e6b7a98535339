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
)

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

// Releases before 612102d kept their revisions in the state, and did not note which had begun.
func TestANumberOfAnEarlyReleaseTakesNoUnitThatCameAfterItWasSet(t *testing.T) {
	file, revision := changingUnit(t, "Mbit/s", "kbit/s")
	began := protocol.EpochID(revision.FromEpoch).End(file.Epoch)
	for setAt, in := range map[time.Time]*mesh.Revision{began.Add(-time.Second): file.Revision, began.Add(time.Second): revision} {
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
			if counts(d, revision.Questions) != (in == revision) || !counts(d, in.Questions) {
				t.Errorf("set at %v, the record is %+v", setAt, d.Record())
			}
		})
	}
}

// Release b1624841 has answered under the revision, and counted the old number in the new unit.
func TestANumberOfTheLastReleaseTakesNoUnitThatCameAfterItWasSet(t *testing.T) {
	file, first := changingUnit(t, "Mbit/s", "kbit/s")
	key := mesh.NewSigningKey()
	file.Signers = append(file.Signers, key.Signer())
	third, err := file.Sign(key, 3, first.FromEpoch, first.Questions)
	if err != nil {
		t.Fatal(err)
	}
	for _, revision := range []*mesh.Revision{first, third} {
		for _, after := range []time.Duration{-time.Second, time.Second} {
			dir := t.TempDir()
			started(t, file, dir, func(d *Daemon) {
				record, err := file.Revision.Questions.ParseRecord([]byte(`{"x": 20}`), d.beginningOf(revision).Add(after))
				state := saving.State{Mesh: file.Identity()}
				state.Memory.Epoch, state.Memory.Count = 1, 4
				held := shelved{Documents: []string{string(revision.Document)}, Begun: []uint64{revision.Digest}}
				if err := errors.Join(err, d.store.Save(store.Record, mesh.StoredRecord(record)), d.store.Save(store.State, state), d.store.Save(store.Revisions, held)); err != nil {
					t.Fatal(err)
				}
			})
			started(t, file, dir, func(d *Daemon) {
				if counts(d, revision.Questions) != (after > 0) {
					t.Errorf("set %v after revision %d, the record is %+v", after, revision.Number, d.Record())
				}
			})
		}
	}
}
