package swarm

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// FirstClockSeed begins a second family of scenarios, in which many clocks are unset or share one error.
const FirstClockSeed = 1_000_000_000_000

func (g *generator) clockScenario(seed uint64) scenario.File {
	g.nodes, g.stormy = min(g.drawSize(), 200), 3
	f := scenario.File{
		Name: fmt.Sprintf("swarm:%d", seed), Seed: seed, Nodes: g.nodes, Records: g.drawPopulation(), Network: g.drawNetwork(),
	}
	if hidden := pick(g, 0, 0.3, 0.6, 0.9); hidden > 0 {
		f.Lines = scenario.Lines{ReplyOnlyShare: hidden, PortPerPeerShare: 0.5, MappingSeconds: 30}
	}
	g.regions = f.Records.Regions
	f.Events = pick(g, powerCut, powerCut, sharedError, fastHub)(g)
	if g.rng.IntN(4) == 0 {
		e := cut(g)
		e.At = g.between(0, 4)
		f.Events = append(f.Events, e)
	}
	calmClocks(&f)
	return f
}

// calmClocks puts a file's events in order, and gives it the length that they need.
func calmClocks(f *scenario.File) {
	slices.SortStableFunc(f.Events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
	for _, e := range f.Events {
		f.CalmAfter = max(f.CalmAfter, round(lastMoment(e)+1)) // votes last for an epoch
	}
	f.Epochs = int(math.Ceil(f.CalmAfter)) + 2
}

func (g *generator) clockError() float64 { return pick(g, -1.0, 1) * pick(g, 3.0, 20, 3600, 3600, 3e7) }

// powerCut restarts all routers, all or most with clocks that are unset or have stood still, and brings them the time one by one.
func powerCut(g *generator) []scenario.Event {
	all, at, dark := selector("0-%d", g.nodes-1), g.drawTime(), g.between(0.3, 1)
	lost := pick(g, scenario.Event{Do: scenario.DoUnsetClock}, scenario.Event{Do: scenario.DoStepClock, Value: value(-86400)})
	lost.At, lost.Nodes = round(at+dark/2), pick(g, all, all, selector("0-%d", g.nodes*3/4))
	events := []scenario.Event{
		{Do: scenario.DoRestart, Nodes: all, At: at, For: dark, Spread: pick(g, 0.001, 0.1)},
		lost,
		{Do: scenario.DoSetClock, Nodes: all, At: round(at + dark + g.between(0, 3)), Spread: pick(g, 0.01, 0.3, 2)},
	}
	// OpenWrt starts from the date of its newest file, which differs from router to router.
	if lost.Do == scenario.DoStepClock && g.rng.IntN(2) == 0 {
		for node := range g.nodes {
			events = append(events, scenario.Event{Do: scenario.DoStepClock, Nodes: selector("%d", node), At: lost.At, Value: value(-g.rng.IntN(7200))})
		}
	}
	return events
}

// sharedError puts up to 30% of the clocks out alike, as a wrong time zone does. The first routers are the likeliest to be open.
func sharedError(g *generator) []scenario.Event {
	wrong := max(g.nodes*pick(g, 10, 20, 30, 30)/100, 1)
	events := []scenario.Event{{
		Do: scenario.DoStepClock, Nodes: pick(g, selector("random:%d", wrong), selector("0-%d", wrong-1)), At: g.drawTime(), Value: value(g.clockError()),
	}}
	if g.rng.IntN(2) == 0 {
		events = append(events, scenario.Event{Do: scenario.DoRestart, Nodes: selector("0-%d", g.nodes-1), At: round(events[0].At + g.between(0, 1)), For: 0.3, Spread: 0.1})
	}
	return events
}

// fastHub reboots the first router with a wrong clock, and soon puts that right. Some others have never had the time.
func fastHub(g *generator) []scenario.Event {
	hub, at := selector("0"), g.drawTime()
	return []scenario.Event{
		{Do: scenario.DoUnsetClock, Nodes: selector("%d-%d", g.nodes-max(g.nodes/4, 1), g.nodes-1)},
		{Do: scenario.DoRestart, Nodes: hub, At: at, For: 0.02},
		{Do: scenario.DoStepClock, Nodes: hub, At: round(at + 0.01), Value: value(g.clockError())},
		{Do: scenario.DoSetClock, Nodes: hub, At: round(at + g.between(0.1, 1))},
	}
}
