package swarm

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// FirstLabelSeed begins the scenarios that try the label: what operators do to a small mesh, amid cuts and power cuts, over many epochs.
const FirstLabelSeed = 9_000_000_000_000

func (g *generator) labelScenario(seed uint64) scenario.File {
	g.nodes = 4 + g.rng.IntN(13)
	f := scenario.File{Name: fmt.Sprintf("swarm:%d", seed), Seed: seed, Nodes: g.nodes, Records: g.drawPopulation(), Network: g.drawNetwork()}
	at := 0.0
	for range 3 + g.rng.IntN(6) {
		at += pick(g, g.between(0, 0.5), g.between(0.5, 3))
		for _, e := range g.drawComingsAndGoings() {
			e.At = round(e.At + at)
			f.Events, f.CalmAfter = append(f.Events, e), max(f.CalmAfter, lastMoment(e))
		}
	}
	slices.SortStableFunc(f.Events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
	f.Epochs = int(math.Ceil(f.CalmAfter)) + 5 // a label that stays is wrong only 2E after the count is back
	return f
}

func (g *generator) drawComingsAndGoings() []scenario.Event {
	one, few, all := selector("random:1"), selector("random:%d", 1+g.rng.IntN(2)), selector("random:100%%")
	restart := pick(g, scenario.DoRestart, scenario.DoRestartPolitely)
	return pick(g, [][]scenario.Event{
		{{Do: scenario.DoPartition, Nodes: pick(g, few, selector("random:40%%")), For: g.between(3, 10)}},
		{{Do: scenario.DoKill, Nodes: one}},
		{{Do: scenario.DoRestartPolitely, Nodes: one, For: 0.01, Every: g.between(0.3, 2.5), Repeat: 2 + g.rng.IntN(2)}},
		{{Do: restart, Nodes: few, For: g.between(0.01, 6)}},
		{{Do: restart, Nodes: all, For: g.between(0.01, 0.3), Spread: pick(g, 0, g.between(1, 4))}},
		// A power cut of all, from which the routers come back one by one.
		{{Do: scenario.DoRestart, Nodes: all, For: 3}, {Do: scenario.DoRestart, At: 0.1, Nodes: selector("0-%d", g.nodes-1), For: 0.01, Spread: 2.8}},
		{{Do: scenario.DoJoin, Nodes: few}, {Do: scenario.DoLeave, At: g.between(0.1, 2.5), Nodes: few}},
		{{Do: scenario.DoAcceptLosses, Nodes: one}},
	}...)
}
