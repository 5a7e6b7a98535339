package sim

import (
	"encoding/json"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

// dropABuilding cuts six routers of 150 off together, and counts the ids that the rest lose.
func dropABuilding(t *testing.T, at, length float64) (lost int32) {
	t.Helper()
	f := calmMeshWith(t, 150, `{}`)
	events := fmt.Sprintf(`[{"at": %g, "do": "partition", "nodes": "60-65", "for": %g}]`, at, length)
	if f.Epochs, f.Events = 3, nil; json.Unmarshal([]byte(events), &f.Events) != nil {
		t.Fatal("the events cannot be read")
	}
	plan, err := scenario.Expand(f, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	shipped, err := Shipped(plan, NoSabotage)
	if err != nil {
		t.Fatal(err)
	}
	report, err := Run(t.Context(), plan, shipped, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if report.Wrong != 0 || len(report.Overlooked) != 0 {
		t.Errorf("%v, and overlooked: %v", report.Findings, report.Overlooked)
	}
	for _, e := range report.Epochs {
		if 2*e.Answered < e.Eligible {
			lost++
		}
	}
	return lost
}

// Bug 1582. A drop that begins or ends during a hand-in may cost that id. The limit allows it to one drop in three.
// The half that begin in an epoch's last E/4 may now cost one each, which is bug 2522.
func TestABuildingThatDropsBrieflySeldomCostsAnID(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const phases = 5
	lengths := [...]float64{0.11, 0.17, 0.23, 0.3}
	var lost, lostEarly atomic.Int32
	t.Cleanup(func() {
		drops := int32(phases * len(lengths))
		testenv.KnownBug(t, 2522, errorIf(3*lost.Load() > drops, "%d drops cost %d ids", drops, lost.Load()))
		if 3*lostEarly.Load() > drops/2 {
			t.Errorf("the %d early drops cost %d ids", drops/2, lostEarly.Load())
		}
		if 3*(lost.Load()-drops/2) > drops {
			t.Errorf("%d drops cost %d ids, more than the late ones explain", drops, lost.Load())
		}
	})
	for i := range phases * len(lengths) {
		at, length := 1.5+float64(i)/float64(2*phases*len(lengths)), lengths[i%len(lengths)]
		t.Run(fmt.Sprintf("at %.3f for %g", at, length), func(t *testing.T) {
			t.Parallel()
			ids := dropABuilding(t, at, length)
			t.Log(ids, "lost")
			if lost.Add(ids); 2*i < phases*len(lengths) {
				lostEarly.Add(ids)
			}
		})
	}
}
