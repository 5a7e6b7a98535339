package sim

import (
	"cmp"
	"slices"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/mesh"
)

type actor struct {
	Role
	node int
}

// aim lists the nodes that have a role now. Between passes there may be none.
func (w *world) aim(aim scenario.Aim) []int {
	var fitting []actor
	for node := range w.hosts {
		if member, ok := w.hosts[node].process.(Member); ok && fits(aim, member.Role()) {
			fitting = append(fitting, actor{member.Role(), node})
		}
	}
	if len(fitting) == 0 {
		return nil
	}
	chosen := fitting[w.rng.Below(len(fitting))]
	var executors []int
	for _, addr := range chosen.Executors {
		if way, ok := w.hosts[chosen.node].route(addr); ok {
			executors = append(executors, int(way.target))
		}
	}
	switch aim {
	case scenario.AimMixers:
		nodes := make([]int, len(fitting))
		for i, a := range fitting {
			nodes[i] = a.node
		}
		return w.sparingHalf(nodes)
	case scenario.AimBusiest:
		return []int{slices.MaxFunc(fitting, func(a, b actor) int { return cmp.Compare(a.Clients, b.Clients) }).node}
	case scenario.AimPair:
		return append([]int{chosen.node}, executors[:min(len(executors), 1)]...)
	case scenario.AimBackups:
		return executors
	case scenario.AimFamily:
		return append(executors, chosen.node)
	default:
		return []int{chosen.node}
	}
}

// sparingHalf draws from some keepers no more than half of the running routers. In a small mesh all keep seats, and a fault that left nobody would test nothing.
func (w *world) sparingHalf(keepers []int) []int {
	running := 0
	for _, up := range w.up {
		if up {
			running++
		}
	}
	for w.plan.Engine == mesh.Seats && len(keepers) > (running+1)/2 {
		spared := w.rng.Below(len(keepers))
		keepers = slices.Delete(keepers, spared, spared+1)
	}
	return keepers
}

func fits(aim scenario.Aim, role Role) bool {
	switch aim {
	case scenario.AimWinner:
		return role.Winner
	case scenario.AimLeader:
		return role.Leader
	case scenario.AimMixer, scenario.AimMixers, scenario.AimBusiest:
		return role.Mixer
	default:
		return len(role.Executors) > 0
	}
}
