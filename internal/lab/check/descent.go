package check

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	steepestMoves = 4
	// maxMoves take about a second.
	movesPerChoice, maxMoves = 2000, 2_000_000
	triesPerPair             = 4
	// startingHeat is the cost, in routers, of a move that is at first made about one time in three.
	startingHeat = 0.3
)

// descent moves from one way of settling the blurs toward one that fits an answer, by simulated annealing.
// Its arithmetic is rough, so what it finds must be checked.
type descent struct {
	*expectation
	figures []figure
	picks   []int
	cells   []int
	// sums and squares are those of each field's distances from a center, which keeps near-equal values apart.
	center, sums, squares [numberFields]float64
	// cellCost is the part of the cost that counts make up.
	cellCost float64
}

func newDescent(x *expectation, picks []int, figures []figure) *descent {
	start := x.truthOf(picks).sure
	d := &descent{expectation: x, figures: figures, picks: picks, cells: start.cells}
	for field, m := range start.fields {
		if m.n > 0 {
			d.center[field], d.squares[field] = m.mean(), m.deviations().high
		}
	}
	for cell := range d.cells {
		d.cellCost += d.cellMiss(cell)
	}
	return d
}

func (n Number) distanceTo(v float64) float64 {
	if !n.Served {
		return 0
	}
	return max(n.Low-v, v-n.High, 0)
}

func (d *descent) cellMiss(cell int) float64 {
	return math.Ceil(d.figures[cell].distanceTo(float64(d.cells[cell])))
}

// cost is how far the picks lie outside the answer's intervals, in ordinary routers.
func (d *descent) cost() float64 {
	const rounding = 1e-13
	cost := d.cellCost
	for _, f := range d.figures[len(d.cells):] {
		n := float64(d.cells[f.denominator()])
		if n == 0 || !f.Served || f.measure == measureExtra {
			continue
		}
		if f.measure == measureFraction {
			cost += n * f.distanceTo(float64(d.cells[classCell(f.index)])/n)
			continue
		}
		offset := d.sums[f.index] / n
		value := d.center[f.index] + offset
		switch f.measure {
		case measureSum:
			value *= n
		case measureVariance:
			value = d.squares[f.index]/n - offset*offset
		default:
		}
		cost += n * max(0, f.distanceTo(value)/max(math.Abs(f.Value), narrowInterval)-rounding)
	}
	return cost
}

// move gives a choice another pick, and returns the one that it had.
func (d *descent) move(choice, pick int) (was int) {
	was, d.picks[choice] = d.picks[choice], pick
	d.count(choice, was, -1)
	d.count(choice, pick, 1)
	return was
}

func (d *descent) count(choice, pick, by int) {
	if pick == leftOut {
		return
	}
	r := d.choices[choice].records[pick].Record
	for _, cell := range cellsOf(r, make([]int, 0, 8)) {
		d.cellCost -= d.cellMiss(cell)
		d.cells[cell] += by
		d.cellCost += d.cellMiss(cell)
	}
	for field, v := range valuesOf(r) {
		if v -= d.center[field]; !math.IsNaN(v) {
			d.sums[field] += float64(by) * v
			d.squares[field] += float64(by) * v * v
		}
	}
}

// run ends at picks that fit, or when its moves are used up. A few wrong picks are the usual case, so it tries those first.
func (d *descent) run() {
	for i := 0; i < steepestMoves && d.cost() > 0; i++ {
		d.makeBestMove()
	}
	rng := rand.New(rand.NewPCG(1, 1))
	moves, cost := min(maxMoves, movesPerChoice*len(d.choices)), d.cost()
	for i := 0; i < moves && cost > 0; i++ {
		choice := rng.IntN(len(d.choices))
		was := d.move(choice, d.choices[choice].after(d.picks[choice]))
		heat := startingHeat * float64(moves-i) / float64(moves)
		if moved := d.cost(); moved < cost+heat*rng.ExpFloat64() {
			cost = moved
		} else {
			d.move(choice, was)
		}
	}
}

func (d *descent) makeBestMove() {
	best, least := -1, d.cost()
	for choice, c := range d.choices {
		was := d.move(choice, c.after(d.picks[choice]))
		if cost := d.cost(); cost < least {
			best, least = choice, cost
		}
		d.move(choice, was)
	}
	if best >= 0 {
		d.move(best, d.choices[best].after(d.picks[best]))
	}
}

// trade exchanges a node that is in for one that is out, wherever that costs nothing. Against exact counts, every single move does.
func (d *descent) trade() {
	var in, out []int
	for choice, c := range d.choices {
		switch {
		case d.picks[choice] == leftOut:
			out = append(out, choice)
		case c.optional:
			in = append(in, choice)
		}
	}
	rng := rand.New(rand.NewPCG(1, 1))
	moves, cost := min(maxMoves, len(in)*len(out)*triesPerPair), d.cost()
	for i := 0; i < moves && cost > 0; i++ {
		goes, comes := &in[rng.IntN(len(in))], &out[rng.IntN(len(out))]
		was := d.move(*goes, leftOut)
		d.move(*comes, rng.IntN(len(d.choices[*comes].records)))
		if traded := d.cost(); traded <= cost {
			cost, *goes, *comes = traded, *comes, *goes
		} else {
			d.move(*comes, leftOut)
			d.move(*goes, was)
		}
	}
}

// after cycles through the picks that a choice allows.
func (c choice) after(pick int) int {
	switch {
	case pick+1 < len(c.records):
		return pick + 1
	case c.optional:
		return leftOut
	default:
		return 0
	}
}

func (x *expectation) anyRecordOpen() bool {
	return slices.ContainsFunc(x.choices, func(c choice) bool { return len(c.records) > 1 })
}
