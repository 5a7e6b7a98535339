package swarm

import (
	"fmt"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// FirstUpkeepSeed begins a third family of scenarios, of what operators do: they revise the questions,
// restart and replace routers, accept losses, set the turn, and join groups by a few paths.
const FirstUpkeepSeed = 2_000_000_000_000

// mostWithBallast is the largest mesh that is given wide records, which are slow to simulate.
const mostWithBallast = 30

func (g *generator) upkeepScenario(seed uint64) scenario.File {
	g.nodes, g.stormy = min(g.drawSize(), 200), 2+g.rng.IntN(4)
	f := scenario.File{
		Name: fmt.Sprintf("swarm:%d", seed), Seed: seed, Nodes: g.nodes, Turn: pick(g, 0, 0, 2, 4, 8, 16),
		Records: g.drawPopulation(), Network: g.drawNetwork(),
	}
	if g.rng.IntN(3) == 0 {
		f.Network, f.Lines = realNetwork, g.drawLines()
	}
	if g.nodes <= mostWithBallast {
		f.Ballast = pick(g, 0, 0, 0, 60, 300)
	}
	g.regions = f.Records.Regions
	upkeep := []blow{revision, revisionAtAHeal, joinersAfterARevision, politeRestarts, replacement, staggeredBoot, bridgedGroups}
	g.storm(&f, []blow{pick(g, upkeep...), pick(g, upkeep...), pick(g, pick(g, upkeep, blows())...)})
	// An operator's word that is given while no router is missing must change nothing.
	if !f.Uneven() && g.rng.IntN(3) == 0 {
		word := scenario.Event{Do: scenario.DoAcceptLosses, Nodes: selector("random:1"), At: max(round(f.Events[0].At-g.between(0.05, 0.5)), 0)}
		f.Events = append([]scenario.Event{word}, f.Events...)
	}
	return f
}

func (g *generator) revise(at float64) scenario.Event {
	return scenario.Event{Do: scenario.DoRevise, Nodes: selector("random:1"), At: round(at), Value: value(pick(g, 0, 0, g.between(0, 2)))}
}

// drawPreparation is a moment at which a pass is about to start, or its mixers to be chosen.
func (g *generator) drawPreparation() float64 {
	return g.drawEnd() - 0.025 - pick(g, g.between(-0.002, 0.01), g.between(0, 0.3))
}

func revision(g *generator) []scenario.Event { return []scenario.Event{g.revise(g.drawPreparation())} }

// revisionAtAHeal gives a revision to one side of a cut, which passes it on as a pass is being prepared.
func revisionAtAHeal(g *generator) []scenario.Event {
	e, heal := cut(g), 1+g.drawPreparation()
	e.For = round(min(e.For, heal))
	e.At = round(heal - e.For)
	return []scenario.Event{e, g.revise(e.At + g.between(0, e.For))}
}

func joinersAfterARevision(g *generator) []scenario.Event {
	joiners := fault(join).alone(g)
	return append(joiners, g.revise(g.between(0, joiners[0].At)))
}

func politeRestarts(g *generator) []scenario.Event {
	e := scenario.Event{Do: scenario.DoRestartPolitely, Nodes: g.some(), At: g.drawTime(), For: g.drawLength(), Spread: pick(g, 0, 0, 1.0)}
	if e.For < 0.3 && g.rng.IntN(2) == 0 {
		e.Repeat, e.Every = 2+g.rng.IntN(3), round(e.For+g.between(0.1, 1))
	}
	return []scenario.Event{e}
}

// replacement takes some routers away for good, and brings as many new ones before or after.
func replacement(g *generator) []scenario.Event {
	some := selector("random:%d", max(g.nodes*pick(g, 5, 20, 40)/100, 1))
	return []scenario.Event{
		{Do: pick(g, scenario.DoKill, scenario.DoLeave), Nodes: some, At: g.drawTime()},
		{Do: scenario.DoJoin, Nodes: some, At: g.drawTime()},
	}
}

// staggeredBoot cuts the power of the first routers at once, and lets some of them boot well before the rest.
func staggeredBoot(g *generator) []scenario.Event {
	at, split := g.drawTime(), g.rng.IntN(g.nodes-1)
	return []scenario.Event{
		{Do: scenario.DoRestart, Nodes: selector("0-%d", split), At: at, For: g.between(0.1, 3)},
		{Do: scenario.DoRestart, Nodes: selector("%d-%d", split+1, g.nodes-1), At: at, For: g.between(0.1, 3)},
	}
}

func bridgedGroups(g *generator) []scenario.Event {
	if g.nodes < roomy {
		return revision(g)
	}
	return []scenario.Event{{
		Do: scenario.DoBlockPairs, Nodes: selector("%d-%d", pick(g, 1, 3), g.nodes-1), Groups: 2, Value: value(1), At: g.drawTime(), For: g.between(1, 4),
	}}
}
