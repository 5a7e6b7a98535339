package swarm

import "tidepool.example/tidepool/internal/lab/scenario"

// fault draws one event, apart from its time.
type fault func(*generator) scenario.Event

// faults lists the kinds of fault. Crashes and cuts stand twice, to be drawn twice as often.
var faults = []fault{
	crash, crash, leave, restart, crashLoop, rebootWave, swapDisk, pause, starve, join, setRecord,
	cut, cut, aimedCut, flap, loss, lossBurst, delay, replay, blockPairs, dialOutOnly, changeAddress, spoilClock,
}

// roomy is a size at which a few crippled routers leave the rest of a mesh connected and in the majority.
const roomy = 16

func crash(g *generator) scenario.Event { return scenario.Event{Do: scenario.DoKill, Nodes: g.aimed()} }

func leave(g *generator) scenario.Event {
	return scenario.Event{Do: scenario.DoLeave, Nodes: g.aimed()}
}

func restart(g *generator) scenario.Event {
	return scenario.Event{Do: scenario.DoRestart, Nodes: g.aimed(), For: g.drawLength()}
}

func crashLoop(g *generator) scenario.Event {
	every := g.between(0.02, 0.6)
	return scenario.Event{Do: scenario.DoRestart, Nodes: g.few(), For: round(every / 3), Every: every, Repeat: 2 + g.rng.IntN(5)}
}

func rebootWave(g *generator) scenario.Event {
	return scenario.Event{Do: scenario.DoRestart, Nodes: selector("random:100%%"), For: g.between(0.01, 0.3), Spread: pick(g, 0, 0.5, 2)}
}

func swapDisk(g *generator) scenario.Event {
	e := scenario.Event{
		Do:    pick(g, scenario.DoRestartEmptyDisk, scenario.DoRestartOldDisk, scenario.DoRestartClonedDisk),
		Nodes: g.some(), For: g.drawLength(),
	}
	if e.Do == scenario.DoRestartClonedDisk {
		e.Value = value(g.rng.IntN(g.nodes))
	}
	return e
}

func pause(g *generator) scenario.Event {
	e := scenario.Event{Do: scenario.DoPause, Nodes: g.aimed(), For: g.drawLength()}
	if e.For < 0.2 && g.rng.IntN(3) == 0 {
		e.Repeat, e.Every = 2+g.rng.IntN(8), round(e.For*g.between(1.2, 3))
	}
	return e
}

func starve(g *generator) scenario.Event {
	return scenario.Event{Do: scenario.DoStarve, Nodes: g.few(), For: g.between(0.1, 2), Value: value(pick(g, 0.5, 0.95))}
}

func join(g *generator) scenario.Event {
	e := scenario.Event{Do: scenario.DoJoin, Nodes: pick(g, selector("random:1"), selector("random:%d%%", pick(g, 10, 50, 200)))}
	if g.nodes >= large {
		e.Nodes = selector("random:%d%%", pick(g, 1, 10, 30))
	}
	if g.rng.IntN(3) == 0 {
		e.Value = value(map[string]any{"uplink_times_median": 10_000})
	}
	return e
}

func setRecord(g *generator) scenario.Event {
	change := pick(g,
		map[string]any{"uplink_times": 3},
		map[string]any{"uplink_times_median": 10_000},
		map[string]any{"uplink": nil, "loss": nil},
		map[string]any{"region": g.rng.IntN(g.regions), "loss": 0.5})
	return scenario.Event{Do: scenario.DoSetRecord, Nodes: g.some(), Value: value(change)}
}

func cut(g *generator) scenario.Event {
	e := scenario.Event{
		Do: scenario.DoPartition, For: pick(g, g.drawLength(), g.between(1, 3)),
		Sides: pick(g, []float64{0.5, 0.5}, []float64{0.7, 0.3}, []float64{0.1, 0.9}, []float64{0.97, 0.03}, []float64{0.5, 0.3, 0.2}),
	}
	if len(e.Sides) == 2 && g.rng.IntN(4) == 0 {
		e.Do = scenario.DoPartitionOneWay
	}
	return e
}

func aimedCut(g *generator) scenario.Event {
	return scenario.Event{Do: pick(g, scenario.DoPartition, scenario.DoPartition, scenario.DoPartitionOneWay), Nodes: g.aimed(), For: g.drawLength()}
}

func flap(g *generator) scenario.Event {
	e := cut(g)
	e.For = g.between(0.01, 0.3)
	e.Every, e.Repeat = round(e.For+g.between(0.01, 0.3)), 2+g.rng.IntN(6)
	return e
}

func loss(g *generator) scenario.Event {
	return scenario.Event{
		Do: scenario.DoSetLoss, Nodes: pick(g, scenario.Selector{}, g.few()), For: g.between(0.1, 3),
		Value: value(pick(g, 0.05, 0.1, 0.2, 0.3, 0.45, 0.6)),
	}
}

// lossBurst takes most packets of the whole mesh for a short time.
func lossBurst(g *generator) scenario.Event {
	return scenario.Event{Do: scenario.DoSetLoss, For: pick(g, g.between(0.01, 0.1), g.between(0.1, 0.5)), Value: value(pick(g, 0.6, 0.75, 0.9, 0.98))}
}

func delay(g *generator) scenario.Event {
	return scenario.Event{
		Do: scenario.DoDelay, Nodes: pick(g, scenario.Selector{}, g.few()), For: g.between(0.1, 2),
		Value: value(pick(g, 0.02, 0.1, 0.3)), UpTo: pick(g, 0.02, 0.1, 0.6),
	}
}

func replay(g *generator) scenario.Event {
	return scenario.Event{Do: scenario.DoReplay, For: g.between(0.1, 2), Value: value(pick(g, 0.05, 0.5)), UpTo: pick(g, 0.05, 0.5, 1.5)}
}

func blockPairs(g *generator) scenario.Event {
	if g.nodes < 2*roomy {
		return loss(g)
	}
	return scenario.Event{Do: scenario.DoBlockPairs, For: g.between(0.5, 3), Value: value(pick(g, 0.05, 0.2))}
}

func dialOutOnly(g *generator) scenario.Event {
	if g.nodes < roomy {
		return pause(g)
	}
	return scenario.Event{Do: scenario.DoDialOutOnly, Nodes: g.few(), For: g.between(1, 4)}
}

func changeAddress(*generator) scenario.Event {
	return scenario.Event{Do: scenario.DoChangeAddress, Nodes: selector("random:1")}
}

func spoilClock(g *generator) scenario.Event {
	if g.badClocks++; 5*g.badClocks > g.nodes {
		return restart(g)
	}
	const year = 365 * 24 * 3600
	one := selector("random:1")
	return pick(g,
		scenario.Event{Do: scenario.DoStepClock, Nodes: one, Value: value(pick(g, -1, 1) * pick(g, 1, 20, 3600, 5*year))},
		scenario.Event{Do: scenario.DoSpeedClock, Nodes: one, Value: value(pick(g, 0.999, 1.001, 1.01))},
		scenario.Event{Do: scenario.DoUnsetClock, Nodes: one})
}
