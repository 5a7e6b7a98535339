package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// fourMachines shares the 100 nodes of base among four machines.
const fourMachines = `"nodes_each": 30, "packets_per_s": 1000, "spread": 0.75, "queue_ms": 500`

func onMachines(machines, nodes string) string {
	return `{` + base + `, "machines": {` + machines + `}, "events": [{"at": 1, "do": "kill", "nodes": "` + nodes + `"}]}`
}

func TestMachinesSlowDownEvenly(t *testing.T) {
	f := parse(t, string(parse(t, onMachines(fourMachines, "0")).Text()))
	var rates []time.Duration
	for machine := range f.MachineCount() {
		rates = append(rates, time.Second/f.PacketTime(machine))
	}
	if want := []time.Duration{1000, 750, 500, 250}; !slices.Equal(rates, want) {
		t.Errorf("got %d packets a second, want %d", rates, want)
	}
}

func TestLoadRaisesTheBaseAndTheCostsOfEveryReplayedMachine(t *testing.T) {
	f := File{Nodes: 500 * measuredNodesEach, Machines: Machines{NodesEach: measuredNodesEach, Replay: true}}
	usual := f.RealMachines()
	f.Machines.Load = 2
	for i, heavy := range f.RealMachines() {
		u := usual[i]
		if heavy.Base != 2*u.Base || heavy.Speed != u.Speed/2 || heavy.stolen != u.stolen || len(u.stolen) != 240 {
			t.Errorf("machine %d is %+v, and at twice the load %+v", i, u, heavy)
		}
	}
}

func TestAnEventHitsWholeMachines(t *testing.T) {
	for nodes, want := range map[string][4]int{"machine:3": {3: 25}, "machine:1-2": {1: 25, 2: 25}} {
		plan, err := Expand(parse(t, onMachines(fourMachines, nodes)), time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		var hit [4]int
		for _, step := range plan.Steps {
			hit[step.Node%4]++
		}
		if hit != want {
			t.Errorf("%s hit %v nodes of each machine, want %v", nodes, hit, want)
		}
	}
}

func TestMistakesAboutMachinesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		onMachines(``, "machine:0"):                       "the file has no machines",
		onMachines(fourMachines, "machine:2-4"):           "the machine is 4; it must be from 0 to 3",
		onMachines(fourMachines, "machine:x"):             `nodes is "machine:x"`,
		onMachines(fourMachines+`, "replay": true`, "0"):  "machines.replay needs machines.scheduler",
		onMachines(fourMachines+`, "load": 1.5`, "0"):     "machines.load needs machines.replay",
		onMachines(`"nodes_each": 5`, "0"):                "machines.packets_per_s is 0",
		onMachines(`"packets_per_s": 5`, "machine:0"):     "machines.nodes_each is 0",
		onMachines(fourMachines+`, "spread": 1`, "0"):     "machines.spread is 1",
		onMachines(fourMachines+`, "queue_ms": -10`, "0"): "machines.queue_ms is -10",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}
