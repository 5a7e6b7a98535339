package durability

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv/faultydisk"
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

func TestLostSettingsStayLostWhateverIsTidiedAway(t *testing.T) {
	m := newMesh(t)
	base, _ := m.usedDisk(t)
	for _, ofARelease := range []bool{false, true} {
		for name, lose := range map[string]func(*testing.T, *faultydisk.Disk){
			"damaged": func(t *testing.T, disk *faultydisk.Disk) {
				m.start(t, damage(t, disk, store.Privacy)).kill()
				remove(t, disk, "privacy.damaged")
			},
			"damaged on a full disk": func(t *testing.T, disk *faultydisk.Disk) {
				disk.Decide(func(c faultydisk.Call) faultydisk.Fate {
					return when(c.Name == "open" && strings.HasPrefix(c.File, ".") && c.File != ".", faultydisk.Full)
				})
				m.start(t, damage(t, disk, store.Privacy)).kill()
				disk.Decide(nil)
				remove(t, disk, "privacy.damaged")
			},
			"unreadable, and removed as the status says": func(t *testing.T, disk *faultydisk.Disk) {
				disk.Decide(func(c faultydisk.Call) faultydisk.Fate {
					return when(c == faultydisk.Call{Name: "read", File: "privacy"}, faultydisk.Fails)
				})
				m.start(t, disk).kill()
				remove(t, disk, store.Privacy)
			},
		} {
			t.Run(fmt.Sprint(name, ", of a release: ", ofARelease), func(t *testing.T) {
				disk := base.AfterCrash(t)
				if ofARelease {
					remove(t, disk, "privacy.chosen")
				}
				lose(t, disk)
				if p, err := m.start(t, disk).Privacy(t.Context()); !p.Lost || len(p.Shared) > 0 {
					t.Errorf("the settings are %+v (%v)", p, err)
				}
			})
		}
	}
}
