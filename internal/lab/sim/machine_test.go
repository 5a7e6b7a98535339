package sim

import (
	"math"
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

func TestAProcessReadsItsWholeSocketInOneTurn(t *testing.T) {
	m := machine{packetTime: 1, wakeTime: 10, maxBacklog: 1000, sample: 50, kind: scenario.Machines{Scheduler: scenario.Scheduler{SocketPackets: 2}}}
	var a, b task
	var read []time.Duration
	for _, receiver := range []*task{&a, &b, &a, &a, &b} {
		if at, ok := m.receive(receiver, 100); ok {
			read = append(read, at)
		}
	}
	if want := []time.Duration{111, 122, 111, 122}; !slices.Equal(read, want) || m.dropped != 1 || m.freeAt != 124 {
		t.Errorf("read at %v, want %v; the machine is %+v", read, want, m)
	}
	if left := m.send(&a, 111); left != 112 {
		t.Errorf("a packet of the process that has the core left at %v", left)
	}
}

func TestATimerWaitsForTheCore(t *testing.T) {
	free, _ := pingOnMachines(t, scenario.Machines{})
	shared, _ := pingOnMachines(t, scenario.Machines{NodesEach: 1, PacketsPerSecond: 1000, QueueMs: 1000, Scheduler: scenario.Scheduler{WakeMs: 2, SocketPackets: 8}})
	if got := shared.heard[len(shared.heard)-1] - free.heard[len(free.heard)-1]; got < 6*time.Millisecond {
		t.Errorf("a packet came %v later, want a turn and a packet's time at each end", got)
	}
}

func TestTheLoadOfEachHalfEpochAddsUpAndTellsTheMajorityApart(t *testing.T) {
	f := smallPlan(t, 10, `{"at": 0.1, "do": "partition", "nodes": "0-2", "for": 0.1}`).File
	report := simulate(t, f, NoSabotage, 1)
	var byHalf, byKind float64
	for _, half := range report.Load {
		byHalf += half.All.PacketsEach() / float64(len(report.Load))
		if all, most := half.All, half.Majority; all.Nodes != 10 || most.Nodes != 7 || most.Mixers == 0 || most.Packets >= all.Packets {
			t.Errorf("a half epoch has %+v", half)
		}
	}
	for _, kind := range report.Traffic {
		byKind += kind.Packets
	}
	if math.Abs(byHalf-byKind) > 1e-6 {
		t.Errorf("a node sends %v packets in a half epoch, but %v by kind", byHalf, byKind)
	}
}
