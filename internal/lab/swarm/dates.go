package swarm

import (
	"math"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// FirstDateSeed begins the scenarios that cross the faults of clocks with all that goes by a date: values with a max_age, and revisions.
const FirstDateSeed = 1_500_000_000_000

func (g *generator) dateScenario(seed uint64) scenario.File {
	f := g.clockScenario(seed)
	f.MaxAge = pick(g, g.between(1, 4), g.between(4, 10), g.between(4, 10), 4320)
	faults := f.Events
	// near is a moment just around the start or the end of a fault, or while the time arrives.
	near := func() float64 {
		e := pick(g, faults...)
		return max(round(e.At+pick(g, 0, e.For, g.between(0, e.For+e.Spread))+pick(g, g.between(-0.05, 0.05), g.between(-0.6, 0.6))), 0)
	}
	for range g.rng.IntN(3) {
		at := near()
		f.Events = append(f.Events, g.revise(pick(g, at, math.Floor(2*at+1)/2-0.025-g.between(-0.002, 0.1))))
	}
	if g.rng.IntN(4) == 0 {
		f.Events = append(f.Events, scenario.Event{Do: scenario.DoJoin, Nodes: selector("random:%d", 1+g.nodes/10), At: near()})
	}
	if g.rng.IntN(3) == 0 {
		f.Events = append(f.Events, scenario.Event{Do: pick(g, scenario.DoRestart, scenario.DoRestartPolitely), Nodes: g.few(), At: near(), For: g.drawLength()})
	}
	measure := scenario.Event{Do: scenario.DoSetRecord, Value: value(map[string]any{"uplink_times": 1.5})}
	for range 1 + g.rng.IntN(4) {
		measure.Nodes, measure.At = g.some(), near()
		f.Events = append(f.Events, measure)
	}
	calmClocks(&f)
	// Values that nothing has dated may be refused until they are set again. Those that are served before are judged all the same.
	measure.Nodes, measure.At = selector("random:100%%"), round(f.CalmAfter+0.5)
	f.Events, f.CalmAfter, f.Epochs = append(f.Events, measure), measure.At, int(math.Ceil(measure.At))+2
	return f
}
