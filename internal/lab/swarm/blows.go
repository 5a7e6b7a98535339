package swarm

import "tidepool.example/tidepool/internal/lab/scenario"

// blow draws events that belong together, with their times.
type blow func(*generator) []scenario.Event

// blows lists what a scenario may be made of.
func blows() []blow {
	all := []blow{slowAndLossy, twoInAPass, twoInAPass}
	for _, f := range faults {
		all = append(all, f.alone)
	}
	return all
}

func (f fault) alone(g *generator) []scenario.Event {
	e := f(g)
	e.At = g.drawTime()
	g.aimEnd(&e)
	return []scenario.Event{e}
}

// slowAndLossy spoils up to ten lines in both ways, on either side of what makes a line poor.
func slowAndLossy(g *generator) []scenario.Event {
	count := 1 + g.rng.IntN(min(10, max(1, g.nodes/5)))
	first := g.rng.IntN(g.nodes - count + 1)
	lossy := scenario.Event{
		At: g.drawTime(), Do: scenario.DoSetLoss, Nodes: selector("%d-%d", first, first+count-1), For: g.between(0.1, 3),
		Value: value(pick(g, 0.2, 0.35, 0.5, 0.7)),
	}
	slow := lossy
	slow.Do, slow.Value, slow.UpTo = scenario.DoDelay, value(1), pick(g, 0.01, 0.02, 0.03, 0.06)
	return []scenario.Event{lossy, slow}
}

// twoInAPass strikes once as records are handed in or mixed, and again before that pass is likely to be over.
func twoInAPass(g *generator) []scenario.Event {
	first, second := pick(g, crash, restart, pause, aimedCut)(g), pick(g, crash, restart, pause, aimedCut, cut, lossBurst)(g)
	if g.rng.IntN(2) == 0 {
		first.Nodes = selector("%s", pick(g, scenario.AimMixer, scenario.AimBusiest))
	}
	first.At = round(g.drawEnd() + g.between(-0.03, pick(g, -0.02, 0.05)))
	second.At = round(first.At + g.between(0, pick(g, 0.02, 0.1)))
	return []scenario.Event{first, second}
}
