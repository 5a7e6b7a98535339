package daemon

import (
	"errors"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/testenv"
)

// Revision 1 reached the router a second after the number was set in Mbit/s, long after its first epoch.
func TestOpenALateRevisionGivesNoNumberItsUnitThoughNothingShowsThatItWasLate(t *testing.T) {
	file, late := inKilobits(t, "Mbit/s", 1, "")
	waiting, came := *late, time.Now()
	waiting.Number, waiting.FromEpoch = 2, int64(protocol.EndedBy(came.Add(time.Hour), file.Epoch))
	stored, err := file.Revision.Questions.ParseRecord([]byte(`{"x": 20}`), came.Add(-time.Second))
	if err != nil {
		t.Fatal(err)
	}
	upgraded := func(born protocol.EpochID, held ...*mesh.Revision) mesh.Record {
		s := sight{epoch: file.Epoch, held: held, active: late}
		return stored.PlacedBy(s.course(held, s.came(came, born)))
	}
	held, first := []*mesh.Revision{file.Revision, late}, mesh.NewRecord(map[string]mesh.Value{"x": mesh.Number(20)}).Early(file.Revision)
	joining := sight{now: mesh.Moment{Time: came, Uptime: time.Second}, epoch: file.Epoch, held: held, answered: held, active: late, ofMost: late}
	for form, record := range map[string]mesh.Record{
		"another revision waits at the upgrade":       upgraded(1, file.Revision, late, &waiting),
		"it came in the router's first epoch":         upgraded(protocol.EndedBy(came, file.Epoch)+1, held...),
		"b1624841 has passed it on to the new router": new(units).settle(first, joining),
	} {
		var failure error
		if late.Questions.Current(record, time.Time{}).Has("x") {
			failure = errors.New("20 Mbit/s counts as 20 kbit/s, where " + form)
		}
		testenv.KnownBug(t, 2780, failure)
	}
}
