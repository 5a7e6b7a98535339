package swarm

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// oddShare is the part of the scenarios that hold odd routers and no other fault.
const oddShare = 0.012

// MinNodes is the size of the smallest meshes.
const MinNodes = 3

// large is the size from which a few routers may cost the others nothing.
const large = 1000

// Scenario is the random scenario of one seed: some epochs of faults, then two of calm.
func Scenario(seed uint64) scenario.File {
	g := generator{rng: rand.New(rand.NewPCG(seed, 0x737761726d))}
	if seed >= FirstLabelSeed {
		return g.labelScenario(seed)
	}
	if seed >= FirstHomeSeed {
		return g.homeScenario(seed)
	}
	if seed >= FirstUpkeepSeed {
		return g.upkeepScenario(seed)
	}
	if seed >= FirstDateSeed {
		return g.dateScenario(seed)
	}
	if seed >= FirstClockSeed {
		return g.clockScenario(seed)
	}
	if g.rng.Float64() < oddShare {
		return g.oddScenario(seed)
	}
	g.nodes, g.stormy = g.drawSize(), 2+g.rng.IntN(5)
	f := scenario.File{
		Name: fmt.Sprintf("swarm:%d", seed), Seed: seed, Nodes: g.nodes,
		Records: g.drawPopulation(), Network: g.drawNetwork(), Churn: g.drawChurn(),
	}
	if g.nodes >= large || g.rng.IntN(3) == 0 {
		f.Network, f.Lines = realNetwork, g.drawLines()
	}
	g.regions = f.Records.Regions
	// Each scenario draws from only a few kinds of fault, so that one kind cannot always drown another.
	kinds := make([]blow, 1+g.rng.IntN(4))
	for i := range kinds {
		kinds[i] = pick(&g, blows()...)
	}
	g.storm(&f, kinds)
	return f
}

// storm draws a file's events from some kinds of blow, and its length.
func (g *generator) storm(f *scenario.File, kinds []blow) {
	f.CalmAfter = float64(g.stormy)
	for range 1 + g.rng.IntN(2*g.stormy) {
		for _, e := range pick(g, kinds...)(g) {
			f.Events, f.CalmAfter = append(f.Events, e), max(f.CalmAfter, lastMoment(e))
		}
	}
	slices.SortStableFunc(f.Events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
	f.Epochs = int(math.Ceil(f.CalmAfter)) + 2
}

type generator struct {
	rng            *rand.Rand
	nodes, regions int
	stormy         int // epoch lengths in which faults begin
	lastTime       float64
	badClocks      int
	outliers       int
}

func pick[T any](g *generator, options ...T) T { return options[g.rng.IntN(len(options))] }

func round(v float64) float64 { return math.Round(v*1e5) / 1e5 }

func (g *generator) between(low, high float64) float64 {
	return round(low + (high-low)*g.rng.Float64())
}

// drawSize makes most meshes small, since in them every node matters, and gives most of the work to large ones.
func (g *generator) drawSize() int {
	switch u := g.rng.Float64(); {
	case u < 0.50:
		return MinNodes + g.rng.IntN(10)
	case u < 0.83:
		return 13 + g.rng.IntN(38)
	case u < 0.945:
		return 51 + g.rng.IntN(150)
	case u < 0.967:
		return 201 + g.rng.IntN(450)
	case u < 0.999:
		return large + g.rng.IntN(500)
	default:
		return 3000 + g.rng.IntN(3000)
	}
}

func (g *generator) drawPopulation() scenario.Population {
	p := scenario.Population{
		Regions: pick(g, 2, 4, 16), RegionZipf: pick(g, 0, 1.2, 3), MissingShare: pick(g, 0, 0.02, 0.02, 0.5),
		Loss: scenario.LossDist{ZeroShare: pick(g, 0.5, 0.5, 0.95, 1), MeanOfRest: 0.01},
		Uplink: pick(g,
			scenario.UplinkDist{Dist: "lognormal", Median: 18, Sigma: 1.2},
			scenario.UplinkDist{Dist: "lognormal", Median: 18, Sigma: 0.3},
			scenario.UplinkDist{Dist: "pareto", Min: 1, Alpha: 1.1, Max: 1e6},
			scenario.UplinkDist{Dist: "tiers", Values: []float64{940}, Shares: []float64{1}, Spread: pick(g, 0, 0.002)}),
	}
	// Of several outliers each has a size of its own, so that one cannot stand in for another.
	g.outliers = min(pick(g, 0, 0, 0, 1, 1, 12), g.nodes/2)
	for i, node := range g.rng.Perm(g.nodes)[:g.outliers] {
		p.Outliers = append(p.Outliers, scenario.Outlier{Node: node, TimesMedian: math.Round(10_000 * math.Pow(1.13, float64(i)))})
	}
	return p
}

func (g *generator) drawNetwork() scenario.Network {
	delay := pick(g, 0.5, 2, 20, 20, 100)
	return scenario.Network{
		Loss: pick(g, 0, 0.019, 0.019), Duplicate: pick(g, 0, 0.001, 0.1),
		DelayMs: delay, JitterMs: min(delay*pick(g, 0.1, 2), 50),
	}
}

func (g *generator) drawChurn() scenario.Churn {
	rate := pick(g, 0, 0, 0, 0.003, 0.03)
	return scenario.Churn{Leave: rate, Join: rate, Restart: rate / 2}
}

func (g *generator) drawEnd() float64 { return float64(1+g.rng.IntN(2*g.stormy-1)) / 2 }

// drawTime aims most faults at a pass, which begins at an epoch's end, at the edge of a blur, or at the previous fault.
func (g *generator) drawTime() float64 {
	end := g.drawEnd()
	switch u := g.rng.Float64(); {
	case u < 0.15 && g.lastTime > 0:
		g.lastTime += g.rng.ExpFloat64() * pick(g, 0.001, 0.02, 0.2)
	case u < 0.30:
		g.lastTime = end + g.rng.ExpFloat64()*pick(g, 0.0002, 0.002, 0.01)
	case u < 0.70:
		g.lastTime = end + g.between(-0.04, pick(g, 0.12, 0.2, 0.4))
	case u < 0.80:
		g.lastTime = end + pick(g, -0.0334, 0.0334, 0.1001)
	default:
		g.lastTime = g.between(0, float64(g.stormy))
	}
	return round(g.lastTime)
}

// aimEnd lets some long cuts and pauses end just after the blur of an epoch's start.
func (g *generator) aimEnd(e *scenario.Event) {
	if (isCut(*e) || e.Do == scenario.DoPause) && e.For > 0.25 && e.Repeat == 0 && g.rng.IntN(3) == 0 {
		e.For = round(math.Ceil(2*(e.At+e.For))/2 + pick(g, 0.0334, g.between(0.034, 0.25)) - e.At)
	}
}

func isCut(e scenario.Event) bool {
	return e.Do == scenario.DoPartition || e.Do == scenario.DoPartitionOneWay
}

// drawLength favours the lengths at which a rule changes.
func (g *generator) drawLength() float64 {
	return pick(g, g.between(0.001, 0.03), g.between(0.03, 0.24), g.between(0.24, 0.3), g.between(0.3, 1), g.between(1, 3))
}

func selector(format string, args ...any) scenario.Selector {
	s, err := scenario.ParseSelector(fmt.Sprintf(format, args...))
	if err != nil {
		panic(err)
	}
	return s
}

func (g *generator) few() scenario.Selector {
	if g.outliers > 1 {
		return pick(g, selector("random:1"), selector("random:1"), selector("random:2"))
	}
	return pick(g, selector("random:1"), selector("random:1"), selector("random:2"), selector("outliers"))
}

func (g *generator) some() scenario.Selector {
	if g.outliers > 1 && g.rng.IntN(5) == 0 {
		return selector("outliers")
	}
	return pick(g, g.few(), g.few(), selector("random:%d%%", pick(g, 5, 10, 30, 50)), selector("region:%d", 1+g.rng.IntN(g.regions-1)))
}

func (g *generator) aimed() scenario.Selector {
	return pick(g, g.some(), selector("%s", pick(g, scenario.Aims()...)))
}

func value(v any) json.RawMessage {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return text
}
