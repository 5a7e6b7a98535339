package swarm

import (
	"fmt"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// FirstHomeSeed begins the scenarios in which routers share public addresses, and one address is several routers.
const FirstHomeSeed = 8_000_000_000_000

func (g *generator) homeScenario(seed uint64) scenario.File {
	g.nodes, g.stormy = min(max(g.drawSize(), g.drawSize()), 300), 2+g.rng.IntN(3)
	f := scenario.File{
		Name: fmt.Sprintf("swarm:%d", seed), Seed: seed, Nodes: g.nodes, Turn: pick(g, 0, 0, 0, 4),
		Records: g.drawPopulation(), Network: g.drawNetwork(), Churn: g.drawChurn(),
	}
	if g.rng.IntN(4) == 0 {
		f.Network, f.Lines = realNetwork, g.drawLines()
	}
	f.Lines.Uplinks, f.Lines.MappingSeconds = g.drawHomes(), pick(g, 30.0, 120)
	g.regions = f.Records.Regions
	g.storm(&f, []blow{pick(g, blows()...), pick(g, blows()...)})
	return f
}

// drawHomes gives a scenario one or two kinds of gateway, since a mesh's routers tend to be set up alike.
func (g *generator) drawHomes() []scenario.UplinkClass {
	homes, share := make([]scenario.UplinkClass, 1+g.rng.IntN(2)), pick(g, 0.2, 0.5, 0.9)
	for i := range homes {
		homes[i] = scenario.UplinkClass{
			Share: share / float64(len(homes)), Routers: pick(g, 2, 3, 4, 6),
			LAN: scenario.LAN{Masquerade: true, NumberedAlike: pick(g, true, true, false), KeepsPort: pick(g, true, false), Hairpin: pick(g, true, false, false)},
		}
	}
	return homes
}
