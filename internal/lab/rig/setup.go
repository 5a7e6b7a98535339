// Package rig plays a scenario on real node processes, on one machine or many.
//
// Every machine expands the same scenario to the same plan, plays the steps of its own
// nodes against the wall clock, queries them, and keeps a History. Machines never talk
// to each other. Grade puts the histories and a log of outside faults before the checker.
//
// Playing:
//
//	machine.go  Play starts a keeper for each node; saving.go keeps the history on disk
//	keeper.go   plays one node's steps on its process; watch.go polls it between them, and follow.go fetches each answer
//	oddities.go gives a node its wrong clocks and its other revision
//	history.go  what was done and seen, with shelf.go, sightings.go, usage.go, load.go and vitals.go
//
// Grading:
//
//	faults.go     reads the log of faults from outside
//	fate.go       matches that log with each machine's history
//	biography.go  tells the checker what happened to each node
//	grade.go      shows the checker what each node served, and sums up
//	costs.go      finds the ids that each fault cost
package rig

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/mesh"
)

// Setup is what all machines of one run agree on.
type Setup struct {
	Scenario scenario.File `json:"scenario"`
	Epoch    time.Duration `json:"epoch_ns"`
	Engine   mesh.Engine   `json:"engine,omitempty"`
	// Step and Turn are as in the mesh file, and left out of it if 0.
	Step     time.Duration `json:"step_ns,omitempty"`
	Turn     int           `json:"turn,omitempty"`
	Machines int           `json:"machines"`
	// Start is when the first node is launched. The others follow evenly over Ramp.
	Start time.Time     `json:"start"`
	Ramp  time.Duration `json:"ramp_ns"`
}

// Follow takes over a plan's scenario, epoch and settings.
func (s *Setup) Follow(plan *scenario.Plan) {
	s.Scenario, s.Epoch = plan.File, plan.Epoch
	s.Engine, s.Step, s.Turn = plan.Engine, plan.Step, plan.Turn
}

func (s Setup) schedule() mesh.Schedule {
	return mesh.Schedule{Epoch: s.Epoch, Step: cmp.Or(s.Step, s.Engine.DefaultStep(s.Epoch))}
}

// settleEpochs is the least time, in epoch lengths, from the last launch to the first graded epoch.
// The answers that nodes hold when grading starts are then for epochs that all of them ran through.
const settleEpochs = 2

// Origin is the start of the first graded epoch. Times in plans and histories count from it.
func (s Setup) Origin() time.Time {
	step := int64(s.schedule().Step)
	settled := s.Start.Add(s.Ramp + settleEpochs*s.Epoch).UnixNano()
	return time.Unix(0, (settled+step-1)/step*step)
}

// End is when the machines stop.
func (s Setup) End() time.Time {
	return s.Origin().Add(time.Duration(s.Scenario.Epochs+1) * s.Epoch)
}

// digest tells runs apart. It is also the mesh key, so that two runs cannot merge.
func (s Setup) digest() [sha256.Size]byte {
	s.Start = s.Start.UTC()
	text, _ := json.Marshal(s) // a valid Setup holds nothing that JSON cannot
	return sha256.Sum256(text)
}

// Nodes are dealt to machines like cards, so a node's first contacts are mostly on other
// machines, and each machine launches its nodes evenly over the ramp.
// A node's local number is its place among those of its machine.
func (s Setup) machineOf(node int) int { return node % s.Machines }
func (s Setup) localOf(node int) int   { return node / s.Machines }

func (s Setup) nodeAt(machine, local int) int { return local*s.Machines + machine }

// countOn is how many of the first count nodes a machine has.
func (s Setup) countOn(machine, count int) int {
	return (count - machine + s.Machines - 1) / s.Machines
}

// play is a Setup with its scenario expanded.
type play struct {
	Setup
	plan   *scenario.Plan
	origin time.Time
}

func newPlay(s Setup) (*play, error) {
	if s.Machines < 1 || s.Machines > s.Scenario.Nodes {
		return nil, fmt.Errorf("there are %d machines for %d nodes; each needs at least one", s.Machines, s.Scenario.Nodes)
	}
	if err := mesh.CheckEpoch(s.Epoch); err != nil {
		return nil, fmt.Errorf("the epoch: %w", err)
	}
	if err := s.Engine.CheckStep(s.Epoch, s.schedule().Step); err != nil {
		return nil, fmt.Errorf("the step %w", err)
	}
	if s.Ramp < 0 {
		return nil, errors.New("the ramp cannot be negative")
	}
	plan, err := scenario.Expand(s.Scenario, s.Epoch)
	if err != nil {
		return nil, err
	}
	plan.Apply(scenario.Settings{Engine: s.Engine, Step: s.Step, Turn: s.Turn})
	return &play{Setup: s, plan: plan, origin: s.Origin()}, nil
}

// now reads the wall clock, which is all that the machines share.
func (p *play) now() time.Duration { return time.Since(p.origin) }

func (p *play) lengths(t time.Duration) float64 { return float64(t) / float64(p.Epoch) }

// scripts lists, for each node of the chosen machines, its steps in order. The first is its launch.
func (p *play) scripts(chosen func(machine int) bool) map[int][]scenario.Step {
	scripts := map[int][]scenario.Step{}
	for node := range p.Scenario.Nodes {
		if chosen(p.machineOf(node)) {
			scripts[node] = []scenario.Step{{
				At:   p.Start.Sub(p.origin) + p.Ramp/time.Duration(p.Scenario.Nodes)*time.Duration(node),
				Do:   scenario.Start,
				Node: node, Disk: scenario.EmptyDisk, Record: p.plan.Records[node], Contacts: p.plan.Seeds(node),
			}}
		}
	}
	for _, step := range p.plan.Steps {
		if !concernsNetwork(step.Do) && chosen(p.machineOf(step.Node)) {
			scripts[step.Node] = append(scripts[step.Node], step)
		}
	}
	return scripts
}

func concernsNetwork(a scenario.Action) bool {
	return a == scenario.BeginCut || a == scenario.EndCut || a == scenario.BeginCondition || a == scenario.EndCondition
}

// playable refuses a scenario with events that these machines cannot bring about.
func (p *play) playable(ownsNetwork bool) error {
	if p.Scenario.Lines.Masquerades() {
		return errors.New("lines.uplinks: only the simulator can play masquerade")
	}
	if p.Scenario.Uneven() && !ownsNetwork {
		return errors.New("lines: a rig does not control its network; play uneven lines with run")
	}
	for i, e := range p.Scenario.Events {
		if cause := p.obstacle(e, ownsNetwork); cause != "" {
			return fmt.Errorf("events[%d] (%s): %s", i, e.Do, cause)
		}
	}
	return nil
}

func (p *play) obstacle(e scenario.Event, ownsNetwork bool) string {
	if e.Nodes.Aim() != "" {
		return "only the simulator can choose nodes by their role"
	}
	switch e.Do {
	case scenario.DoSpeedClock, scenario.DoRevise, scenario.DoAcceptLosses:
		return "only the simulator can play it"
	case scenario.DoRestartClonedDisk:
		if p.Machines > 1 {
			return "a disk cannot be cloned from one machine to another"
		}
	case scenario.DoPartition, scenario.DoPartitionOneWay, scenario.DoSetLoss, scenario.DoDelay,
		scenario.DoReplay, scenario.DoBlockPairs, scenario.DoDialOutOnly, scenario.DoChangeAddress:
		if !ownsNetwork {
			return "a rig does not control its network; apply this from outside, and list cuts in the fault log"
		}
	default:
	}
	return ""
}
