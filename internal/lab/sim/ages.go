package sim

import (
	"fmt"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/saving"
)

// aging is a keeper's record in a run with a max_age. Each start is a reboot, which is the harder case.
type aging struct {
	saving.Ages
	record mesh.Record
	// truth is the same as the checker knows it, and lapsed is what the checker was last told of it.
	truth  scenario.Record
	lapsed bool
}

func (k *keeper) resumeRecord(boot Boot, now time.Duration) {
	k.aging = &aging{Ages: saving.Ages{Process: mesh.Process{Boot: fmt.Sprint(boot.ID), Alone: true}}, truth: boot.Record}
	if k.storedRecord == nil {
		k.storedRecord = new(k.shipped.meshRecord(boot.Record, k.index).Stored(mesh.Moment{}, k.aging.Process))
	}
	k.aging.Confirmed(*k.storedRecord)
	k.aging.record = k.storedRecord.Resumed(k.aging.Process)
	k.node.SetRecord(now, k.aging.record)
}

func (k *keeper) SetRecord(now time.Duration, record scenario.Record) {
	if k.aging == nil {
		k.member.SetRecord(now, record)
		return
	}
	at, written := k.aging.Moment(k.node, now, k.linked), mesh.Record{}
	for name, v := range k.shipped.meshRecord(record, k.index).All() {
		written = written.With(name, v, at.Time)
	}
	k.aging.Confirmed(written.Written(at).Stored(at, k.aging.Process))
	k.aging.truth, k.aging.lapsed = record, false
	k.writeRecord()
	k.node.SetRecord(now, k.aging.record)
}

func (k *keeper) saveAges(now time.Duration, stopping bool) {
	file := k.shipped.file
	if a := k.aging; a != nil && a.Renew(a.record, file.Revision.Questions, a.Moment(k.node, now, k.linked), file.Epoch, stopping) {
		if k.writeRecord(); !stopping {
			k.node.SetRecord(now, a.record)
		}
	}
}

func (k *keeper) writeRecord() {
	k.storedRecord, k.aging.record = new(k.aging.Saved), mesh.Record(k.aging.Saved)
}

// noteLapse tells the checker whether the router's status would call its numbers missing.
func (k *keeper) noteLapse(now time.Duration) {
	a := k.aging
	if a == nil {
		return
	}
	at := k.node.Moment(now)
	if lapsed := len(k.shipped.file.Revision.Questions.Lapses(a.record.Dated(at), at.Time)) > 0; lapsed != a.lapsed {
		a.lapsed = lapsed
		k.shard.history.NoteLapse(int(k.index), k.shard.now, a.truth, lapsed)
	}
}
