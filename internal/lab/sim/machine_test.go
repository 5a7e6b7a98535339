package sim

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

func TestAMachineWorksOffItsQueueAndDropsTheRest(t *testing.T) {
	m := machine{packetTime: 10, maxBacklog: 30, sample: 50}
	var done []time.Duration
	for _, now := range []time.Duration{0, 0, 0, 0, 5, 5, 100} {
		if at, ok := m.enqueue(now); ok {
			done = append(done, at)
		}
	}
	if want := []time.Duration{10, 20, 30, 40, 110}; !slices.Equal(done, want) || m.dropped != 2 || m.longestBacklog != 25 {
		t.Errorf("done at %v, want %v; the machine is %+v", done, want, m)
	}
	if want := []queue{{scenario.Span{To: 50}, 6, 2, 35}, {scenario.Span{From: 100, To: 150}, 1, 0, 0}}; !slices.Equal(m.queues, want) {
		t.Errorf("the checker is told of the queues %v, want %v", m.queues, want)
	}
}

func pingOnMachines(t *testing.T, machines scenario.Machines) (*pinger, []MachineLoad) {
	t.Helper()
	p, plan := &pinger{}, smallPlan(t, 2, ``)
	plan.File.Machines = machines
	report, err := Run(t.Context(), plan, p, Options{})
	if err != nil {
		t.Fatal(err)
	}
	return p, report.Machines
}

func TestAPacketWaitsAtBothMachines(t *testing.T) {
	free, _ := pingOnMachines(t, scenario.Machines{})
	shared, loads := pingOnMachines(t, scenario.Machines{NodesEach: 1, PacketsPerSecond: 1000, Spread: 0.5, QueueMs: 1000})
	// Both nodes send at one instant, which is over when their packets arrive.
	if got := shared.heard[len(shared.heard)-1] - free.heard[len(free.heard)-1]; got != 3*time.Millisecond {
		t.Errorf("the machines held a packet for %v, want 1 ms and 2 ms", got)
	}
	if want := []MachineLoad{{BusyShare: 0.002}, {BusyShare: 0.004}}; !slices.Equal(loads, want) {
		t.Errorf("the loads are %v, want %v", loads, want)
	}
}

func TestStallsHoldPacketsWithoutLosingThem(t *testing.T) {
	_, loads := pingOnMachines(t, scenario.Machines{NodesEach: 2, PacketsPerSecond: 1e6, QueueMs: 60_000, StallsPerMinute: 30, StallMs: 500})
	if m := loads[0]; m.Dropped > 0 || m.LongestBacklogSeconds < 0.25 {
		t.Errorf("a machine that is stalled a fifth of the time: %+v", m)
	}
}

func TestSendingAndReceivingShareOneLimit(t *testing.T) {
	// The nodes send 2 packets a second between them and would receive as many.
	for rate, overloaded := range map[float64]bool{3: true, 5: false} {
		_, loads := pingOnMachines(t, scenario.Machines{NodesEach: 2, PacketsPerSecond: rate, QueueMs: 2000})
		if m := loads[0]; (m.Dropped > 0) != overloaded || (m.BusyShare > 0.99) != overloaded {
			t.Errorf("at %v packets a second: %+v", rate, m)
		}
	}
}

func TestSharedMachinesGiveTheSameResultOnAnyNumberOfCores(t *testing.T) {
	t.Parallel()
	f := load(t, "shared-machines")
	f.Nodes, f.Epochs, f.CalmAfter, f.Events = 3*nodesPerShard, 1, 0, f.Events[:1]
	f.Events[0].At, f.Machines.QueueMs = 0.9, 50
	one, many := simulate(t, f, NoSabotage, 1), simulate(t, f, NoSabotage, 3)
	if !reflect.DeepEqual(one, many) {
		t.Errorf("on one core:\n%+v\non three:\n%+v", one, many)
	}
	if !slices.ContainsFunc(one.Machines, func(m MachineLoad) bool { return m.Dropped > 0 }) {
		t.Errorf("no queue overflowed: %+v", one.Machines)
	}
}
