package swarm

import (
	"fmt"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// realNetwork and realLines are those of scenarios/real-day.json.
var realNetwork = scenario.Network{Duplicate: 0.001, DelayMs: 20, JitterMs: 40}

func realLines() scenario.Lines {
	return scenario.Lines{
		Loss: []scenario.LossClass{
			{Share: 0.708, Loss: 0.00015}, {Share: 0.166, Loss: 0.0035}, {Share: 0.076, Loss: 0.023},
			{Share: 0.038, Loss: 0.09}, {Share: 0.0105, Loss: 0.32}, {Share: 0.0015, Loss: 0.68},
		},
		BlackoutShare: 0.5, BlackoutMeanSeconds: 5,
		Queues: []scenario.QueueClass{{Share: 0.011, UpToMs: 600}, {Share: 0.0015, UpToMs: 1700}},
		Uplinks: []scenario.UplinkClass{
			{Share: 0.78, Routers: 1}, {Share: 0.186, Routers: 2}, {Share: 0.027, Routers: 6}, {Share: 0.007, Routers: 18},
		},
		DropsPerDay: 0.44, DropMedianSeconds: 90, RebootsPerDay: 0.1, AddressChangesPerDay: 0.25,
		ReplyOnlyShare: 0.3, PortPerPeerShare: 0.25, MappingSeconds: 30, WrongClockShare: 0.01, OddRouters: 1,
	}
}

// drawLines keeps odd routers to large meshes, and in some makes uplinks drop often enough to meet the other faults.
// In some, many lines have queues, or most routers are behind NAT.
func (g *generator) drawLines() scenario.Lines {
	lines := realLines()
	if lines.DropsPerDay *= pick(g, 1.0, 1, 10); g.nodes < large {
		lines.OddRouters = 0
	}
	switch g.rng.IntN(8) {
	case 0:
		lines.Queues[0] = scenario.QueueClass{Share: pick(g, 0.1, 0.35, 0.6), UpToMs: pick(g, 200.0, 600)}
	case 1:
		lines.ReplyOnlyShare = pick(g, 0.6, 0.8, 0.95)
	}
	return lines
}

// oddScenario is a real day with one odd router of each kind, or ten of one.
func (g *generator) oddScenario(seed uint64) scenario.File {
	g.nodes = large
	f := scenario.File{
		Name: fmt.Sprintf("swarm:%d", seed), Seed: seed, Nodes: g.nodes, Epochs: 6,
		Records: g.drawPopulation(), Network: realNetwork, Lines: realLines(),
	}
	if f.Lines.OddKind = scenario.Oddity(g.rng.IntN(int(scenario.OddNarrow) + 1)); f.Lines.OddKind != scenario.NotOdd {
		f.Lines.OddRouters = 10
	}
	return f
}
