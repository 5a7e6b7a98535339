package rig

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"tidepool.example/tidepool/internal/daemon"
	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
)

// applyLine prepares what of a node's line is not the network's doing: its clocks and its revision.
func (k *keeper) applyLine(n *fleet.Node) error {
	line := k.plan.Line(k.node)
	// A node that is given the file reads it for every probe, which costs more than answering that.
	if line.ClockError != 0 || slices.ContainsFunc(k.script, func(s scenario.Step) bool { return s.Do == scenario.StepClock || s.Do == scenario.UnsetClock }) {
		n.Env = append(n.Env, daemon.ClockFaultVariable+"="+k.clockPath())
	}
	switch {
	case line.ClockError != 0:
		return k.writeClock(k.script[:k.log.Played])
	case line.Odd == scenario.OddFastClock:
		n.Env = append(n.Env, fmt.Sprintf("%s=%v", daemon.ClockDriftVariable, scenario.FastClockRate-1))
	case line.Odd == scenario.OddOtherRevision:
		return k.plantOtherRevision(n)
	}
	return nil
}

// plantOtherRevision gives a node a mesh file of its own, and a disk that holds a revision which only that file trusts.
func (k *keeper) plantOtherRevision(n *fleet.Node) error {
	file, revision, err := scenario.OtherRevision(k.plan.MeshFile(k.digest()))
	if err != nil {
		return err
	}
	disk, err := store.Open(n.Dir)
	if err != nil {
		return err
	}
	defer disk.Close()
	state, _ := store.Load[saving.State](disk, store.State)
	state.Revisions, n.Mesh = []string{string(revision.Document)}, k.path("mesh-%d.toml", k.node)
	return errors.Join(disk.Save(store.State, state), renameio.WriteFile(n.Mesh, file, 0o600))
}

func (k *keeper) clockPath() string { return k.path("clock-%d", k.node) }

func (k *keeper) spoilClock(step scenario.Step) error {
	k.noteNow(step.Do)
	return k.writeClock(k.script[:k.log.Played+1])
}

// writeClock writes the sum of the clock faults in some steps, so that it can be repeated.
func (k *keeper) writeClock(steps []scenario.Step) error {
	offset, unset := k.plan.Line(k.node).ClockError, false
	for _, s := range steps {
		switch s.Do {
		case scenario.StepClock:
			offset += time.Duration(s.Value * float64(time.Second))
		case scenario.UnsetClock:
			unset = true
		case scenario.SetClock:
			offset, unset = 0, false
		default:
		}
	}
	if unset {
		offset = -time.Duration(k.origin.UnixNano())
	}
	return renameio.WriteFile(k.clockPath(), []byte(offset.String()), 0o600)
}
