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
	"tidepool.example/tidepool/internal/protocol/stopwatch"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
)

// rebooted makes a stopped router's record and stopwatch those of an earlier boot of the system.
func (m *testMesh) rebooted(n fleet.Node) {
	disk, err := store.OpenExisting(n.Dir)
	must(m.t, err)
	record, _ := store.Load[mesh.StoredRecord](disk, store.Record)
	must(m.t, disk.Confirm(store.Record, mesh.StoredRecord(record.Resumed(mesh.Process{}))))
	if history, found := store.Load[saving.History](disk, store.History); found == store.Intact {
		history.Stopwatch = stopwatch.Saved{}
		must(m.t, disk.Save(store.History, history))
	}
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

// withMaxAge gives the mesh file's measured fields another.
func (m *testMesh) withMaxAge(age time.Duration) *testMesh {
	file, err := os.ReadFile(m.file)
	must(m.t, err)
	must(m.t, os.WriteFile(m.file, regexp.MustCompile(`(?m)^max_age *=.*$`).ReplaceAll(file, fmt.Appendf(nil, `max_age = "%v"`, age)), 0o600))
	return m
}

// The joiner has no value, and goes by the others' news alone.
func TestAFieldIsRefusedUnderUnsetOrStaleClocksForItsMaxAgeAndNoLonger(t *testing.T) {
	t.Parallel()
	for name, clocks := range map[string]time.Time{"unset": time.Unix(60, 0), "stale": time.Now().Add(-24 * time.Hour)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t).withMaxAge(12 * epoch)
			routers, _, clockFile := m.afterAPowerCut(clocks)
			must(t, uplinksCounted(routers[0], 3))
			plan := m.plan(0, routers[0])
			plan.Record, plan.Env = "", []string{daemon.ClockFaultVariable + "=" + clockFile}
			joiner := m.start(plan)
			must(t, uplinksCounted(joiner, 4))
			joiner.awaitStats("counted no value, once all had expired", func(a *tidepool.Answer) bool {
				return a.Fields["uplink_mbps"].Count == tidepool.Number{Served: true}
			})
		})
	}
}

// The disks hold no answer from after the time at which the clocks come back.
func TestAFieldIsRefusedUnderClocksThatAreOnlyBehindItsValues(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	r := m.grow(1)[0]
	r.awaitAnswer(1, 10)
	plan := r.crash()
	m.redated(plan, time.Now().Add(time.Hour))
	r = m.start(plan)
	must(t, uplinksCounted(r, 1))
	joiner := m.plan(0, r)
	joiner.Record = ""
	must(t, uplinksCounted(m.start(joiner), 2))
}

// uplinksCounted is an error if a router's first answer of so many routers gives a count of uplinks.
func uplinksCounted(r *router, routers int) error {
	if count := r.awaitStats("counted all", func(a *tidepool.Answer) bool { return exactly(a, routers) }).Fields["uplink_mbps"].Count; count.Served {
		return fmt.Errorf("it counts %v values, though others may be fresh", count.Value)
	}
	return nil
}

func TestAValueThatIsSetInABootWithoutPeersCountsAfterTheNext(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(4)
	plan := routers[3].crash()
	m.rebooted(plan)
	offline := plan
	offline.Env = []string{daemon.ClockFaultVariable + "=" + m.write("clock", time.Until(time.Unix(60, 0)).String())}
	var others []fleet.Node
	for _, r := range routers[:3] {
		others = append(others, r.crash())
	}
	alone := m.start(offline)
	alone.change("record", "set", "uplink_mbps=140")
	alone.crash()
	m.rebooted(plan)
	for _, n := range others {
		m.start(n)
	}
	uplink := m.start(plan).awaitStats("counted all", func(a *tidepool.Answer) bool { return exactly(a, 4) }).Fields["uplink_mbps"]
	if uplink.Count.Value != 4 || uplink.Mean.Low > 50 || uplink.Mean.High < 50 {
		t.Errorf("the uplinks are %+v", uplink)
	}
}

// redated makes a stopped router's uplink one that an earlier boot has set at some time.
func (m *testMesh) redated(n fleet.Node, at time.Time) {
	disk, err := store.OpenExisting(n.Dir)
	must(m.t, err)
	must(m.t, disk.Confirm(store.Record, mesh.StoredRecord(mesh.Record{}.With("uplink_mbps", mesh.Number(10), at))))
	must(m.t, disk.Close())
}

func TestOneRouterWhoseValueWaitsWithholdsNoFieldThatAnotherHas(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(2)
	routers[1].awaitAnswer(2, 15)
	plan := routers[1].crash()
	m.redated(plan, time.Now().Add(time.Hour))
	m.start(plan)
	lacking := m.plan(0, routers[0])
	lacking.Record = ""
	m.start(lacking).awaitStats("counted the one uplink", func(a *tidepool.Answer) bool {
		uplinks := a.Fields["uplink_mbps"].Count
		return exactly(a, 3) && uplinks.Served && uplinks.High == 1
	})
}
