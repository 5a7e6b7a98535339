package main

import (
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/daemon"
	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
)

// rebooted makes a stopped router's record that of an earlier boot of the system.
func (m *testMesh) rebooted(n fleet.Node) {
	disk, err := store.OpenExisting(n.Dir)
	must(m.t, err)
	record, _ := store.Load[mesh.StoredRecord](disk, store.Record)
	must(m.t, disk.Confirm(store.Record, mesh.StoredRecord(record.Resumed(mesh.Process{}))))
	must(m.t, disk.Close())
}

// afterAPowerCut boots three routers again, with clocks that are off by what a file says, and returns the first answer that counts them.
func (m *testMesh) afterAPowerCut(clocks time.Time) (routers []*router, first *tidepool.Answer, clockFile string) {
	before := m.grow(3)
	before[0].servedEveryEpoch(before[0].awaitAnswer(3, 20), 3)
	var plans []fleet.Node
	for _, r := range before {
		plans = append(plans, r.crash())
	}
	clockFile = m.write("clock", time.Until(clocks).String())
	for _, n := range plans {
		m.rebooted(n)
		n.Env = []string{daemon.ClockFaultVariable + "=" + clockFile}
		routers = append(routers, m.start(n))
	}
	return routers, routers[0].awaitStats("counted all", func(a *tidepool.Answer) bool { return exactly(a, 3) }), clockFile
}

func TestAFieldWithAMaxAgeIsRefusedUntilTheClocksAreSet(t *testing.T) {
	t.Parallel()
	routers, first, clockFile := newMesh(t).afterAPowerCut(time.Unix(60, 0))
	r := routers[0]
	if uplink, region := first.Fields["uplink_mbps"], first.Fields["region"]; uplink.Count.Served || region.Count.Low != 3 {
		t.Errorf("%+v routers have an uplink, and %+v a region", uplink.Count, region.Count)
	}
	r.refuses("lost the date", "ask", "count where uplink_mbps > 1")
	contains(t, r.change("ask", "count by region"), "north 3")
	must(t, os.Remove(clockFile))
	r.awaitAnswer(3, 20)
}

func TestOpenAFieldWithAMaxAgeIsRefusedWhileTheClocksAreStale(t *testing.T) {
	t.Parallel()
	_, first, _ := newMesh(t).afterAPowerCut(time.Now().Add(-24 * time.Hour))
	testenv.KnownBug(t, 210, uncounted(first))
}

func TestOpenAFieldWithAMaxAgeOfADayIsRefusedUntilTheClocksAreSet(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	file, err := os.ReadFile(m.file)
	must(t, err)
	must(t, os.WriteFile(m.file, regexp.MustCompile(`(?m)^max_age *=.*$`).ReplaceAll(file, []byte(`max_age = "24h"`)), 0o600))
	_, first, _ := m.afterAPowerCut(time.Unix(60, 0))
	testenv.KnownBug(t, 210, uncounted(first))
}

// uncounted is an error if an answer counts fewer than the three fresh uplinks.
func uncounted(a *tidepool.Answer) error {
	if count := a.Fields["uplink_mbps"].Count; count.Served && count.High < 3 {
		return fmt.Errorf("of three fresh values it counts %v", count.Value)
	}
	return nil
}
