package durability

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/store"
)

func (r *router) withhold() error {
	return errOf(r.ChangePrivacy(r.t.Context(), tidepool.PrivacyChange{Withhold: []string{"loss"}, Name: new("Mill Lane")}))
}

func (r *router) share(field string) error {
	return errOf(r.ChangePrivacy(r.t.Context(), tidepool.PrivacyChange{Share: []string{field}}))
}

// nextAnswerHas requires so many values in the first answer for an epoch that has yet to end.
func (r *router) nextAnswerHas(uplinks, losses float64) {
	r.t.Helper()
	status, err := r.Status(r.t.Context())
	must(r.t, err)
	var a *tidepool.Answer
	r.await("answered", func() bool {
		a, err = r.Stats(r.t.Context())
		return err == nil && a.Epoch.End.After(status.MeshTime)
	})
	if a.Fields["uplink_mbps"].Count.Value != uplinks || a.Fields["loss"].Count.Value != losses {
		r.t.Errorf("want %v uplinks and %v losses, got %+v", uplinks, losses, a.Fields)
	}
}

func TestAWithheldValueReachesNoAnswer(t *testing.T) {
	t.Parallel()
	m, disk := newMesh(t), emptyDisk(t)
	r := m.start(t, disk, "--record", `{"uplink_mbps": 7, "loss": 0.5}`)
	must(t, r.withhold())
	r.nextAnswerHas(1, 0)
	must(t, errOf(r.PutRecord(t.Context(), []byte(`{"uplink_mbps": 8, "loss": 0.25}`))))
	r.nextAnswerHas(1, 0)
	r.kill()

	damaged := disk.AfterPowerCut(t)
	must(t, os.Truncate(filepath.Join(damaged.Dir, string(store.Privacy)), 40))
	m.start(t, damaged).kill() // the second start finds the file set aside
	r, lost := m.start(t, disk.AfterPowerCut(t)), m.start(t, damaged)
	r.nextAnswerHas(1, 0)
	lost.nextAnswerHas(0, 0)
	if !lost.reports("disk_damaged", store.Privacy) {
		t.Error("the status is silent")
	}
	must(t, r.share("loss"))
	must(t, lost.share("uplink_mbps"))
	r.nextAnswerHas(1, 1)
	lost.nextAnswerHas(1, 0)
}

func TestAnImageKeepsWhatIsWithheldButNotTheName(t *testing.T) {
	m, disk := newMesh(t), emptyDisk(t)
	r := m.start(t, disk)
	must(t, r.withhold())
	r.kill()
	must(t, os.Remove(filepath.Join(disk.Dir, string(store.Token))))
	m.start(t, disk).kill()
	if p, err := m.start(t, disk).Privacy(t.Context()); p.Name != "" || fmt.Sprint(p.Withheld) != "[loss]" {
		t.Errorf("the copy has %+v (%v)", p, err)
	}
}
