package check

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"tidepool.example/tidepool/internal/lab/scenario"
)

type interval struct{ low, high float64 }

// noValue is the mean, variance or fraction of no nodes.
var noValue = interval{math.Inf(1), math.Inf(-1)}

var anyValue = interval{0, math.Inf(1)}

func (i interval) empty() bool { return i.low > i.high }

func (i interval) within(other interval) interval {
	return interval{max(i.low, other.low), min(i.high, other.high)}
}

func (i interval) String() string {
	switch {
	case i.empty():
		return "that it has no value"
	case i.high-i.low <= 1e-13*math.Abs(i.high):
		return fmt.Sprintf("%.17g", i.high)
	default:
		return fmt.Sprintf("from %.17g to %.17g", i.low, i.high)
	}
}

// truth bounds each figure over every way in which the blurs can fall. With no blurs it is the one true answer.
type truth struct {
	// sure sums the nodes that leave no choice, and all adds every record that may count.
	sure, all census
	// cells bounds each count.
	cells []interval
	// open holds the values of each field that may or may not count, in order, and openByBin those of each bin's cell.
	open      [numberFields][]float64
	openByBin map[int][]float64
	sample    *sample // made when an extra is first graded
	// ranges keeps those that go through all open values. Each router that answers for itself is first held to the whole mesh.
	ranges memo[figure, interval]
}

func exactly(c census) *truth {
	t := &truth{sure: c, all: c, cells: make([]interval, len(c.cells))}
	for cell, n := range c.cells {
		t.cells[cell] = interval{float64(n), float64(n)}
	}
	return t
}

func (x *expectation) envelope() *truth {
	t := exactly(x.sure)
	t.all, t.openByBin = x.sure.clone(), map[int][]float64{}
	var hits []int
	for _, c := range x.choices {
		hits = hits[:0]
		for _, r := range c.records {
			t.addOpen(r.Record)
			hits = cellsOf(r.Record, hits)
		}
		// A node with several records still counts once at most, and at least once if it must.
		slices.Sort(hits)
		for i, cell := range hits {
			if i > 0 && hits[i-1] == cell {
				continue
			}
			t.cells[cell].high++
			if last := i + len(c.records) - 1; !c.optional && last < len(hits) && hits[last] == cell {
				t.cells[cell].low++
			}
		}
	}
	for _, values := range slices.AppendSeq(t.open[:], maps.Values(t.openByBin)) {
		slices.Sort(values)
	}
	return t
}

func (t *truth) addOpen(r scenario.Record) {
	t.all.add(r)
	for field, v := range valuesOf(r) {
		if math.IsNaN(v) {
			continue
		}
		t.open[field] = append(t.open[field], v)
		if r.Region != scenario.NoRegion {
			cell := binCell(r.Region, field, binOf(field, v))
			t.openByBin[cell] = append(t.openByBin[cell], v)
		}
	}
}

// of is the range of one figure.
func (t *truth) of(f figure) interval {
	if f.measure == measureCell {
		return t.cells[f.index]
	}
	if f.measure == measureFraction {
		return t.rangeOf(f)
	}
	return t.ranges.of(figure{measure: f.measure, index: f.index}, func() interval { return t.rangeOf(f) })
}

func (t *truth) rangeOf(f figure) interval {
	if f.measure == measureExtra {
		return t.extra(f.index)
	}
	over := t.cells[f.denominator()]
	if over.low = max(over.low, 1); over.low > over.high {
		return noValue
	}
	switch f.measure {
	case measureFraction:
		part := t.cells[classCell(f.index)]
		return interval{part.low / over.high, min(1, part.high/over.low)}
	case measureSum:
		mean := t.of(figure{measure: measureMean, index: f.index})
		return interval{mean.low * over.low, mean.high * over.high}
	case measureMean:
		return t.mean(f.index, over).within(t.powerMean(f.index, 1, over))
	default:
		// Adding a value never lowers the sum of squared deviations, though rounding may.
		least := t.sure.fields[f.index].deviations().low
		spread := interval{least / over.high, max(least, t.all.fields[f.index].deviations().high) / over.low}
		mean, squares := t.powerMean(f.index, 1, over), t.powerMean(f.index, 2, over)
		return spread.within(interval{squares.low - mean.high*mean.high, squares.high - mean.low*mean.low})
	}
}

// mean tries, for each possible number of values, the smallest and the largest open ones.
func (t *truth) mean(field int, over interval) interval {
	result, open := noValue, t.open[field]
	lowest, highest := t.sure.fields[field], t.sure.fields[field]
	for i := 0; lowest.n <= over.high; i++ {
		if lowest.n >= over.low {
			result = interval{min(result.low, lowest.mean()), max(result.high, highest.mean())}
		}
		if i == len(open) {
			break
		}
		lowest.add(open[i])
		highest.add(open[len(open)-1-i])
	}
	return result
}

// powerMean bounds the mean of a field's values, or of their squares, by how many each bin may hold. No value is negative.
func (t *truth) powerMean(field int, power float64, over interval) interval {
	const rounding = 1e-9
	open := len(t.open[field])
	if open == 0 {
		return anyValue
	}
	sum := t.sure.fields[field].sum.hi
	if power == 2 {
		sum = t.sure.fields[field].squares.hi
	}
	sums := interval{sum, sum}
	for _, cell := range binCells(field, t.regions()) {
		values, sure := t.openByBin[cell], float64(t.sure.cells[cell])
		for i, v := range values {
			if float64(i) < t.cells[cell].low-sure {
				sums.low += math.Pow(v, power)
			}
			if float64(len(values)-1-i) < t.cells[cell].high-sure {
				sums.high += math.Pow(v, power)
			}
		}
		open -= len(values)
	}
	if open > 0 {
		return anyValue // some values are in no bin, for want of a region
	}
	return interval{sums.low / over.high * (1 - rounding), sums.high / over.low * (1 + rounding)}
}

func (t *truth) regions() int { return (len(t.cells) - firstModelCell) / cellsPerRegion }

// miss is a figure that contradicts the truth.
type miss struct {
	kind Kind
	figure
	truth interval
}

// firstMiss compares every served figure with the truth.
func (t *truth) firstMiss(figures []figure) (miss, bool) {
	const ulps = 1e-15 // the checker's last division and the server's may round apart
	for _, f := range figures {
		if !f.Served {
			continue
		}
		want := t.of(f)
		if want.empty() || f.High < want.low-ulps*math.Abs(want.low) || f.Low > want.high+ulps*math.Abs(want.high) {
			return miss{KindCoverage, f, want}, true
		}
		if want == (interval{}) && f.Value != 0 && f.measure != measureVariance && f.measure != measureExtra && !f.inModel() {
			return miss{KindZero, f, want}, true
		}
	}
	return miss{}, false
}

func (t *truth) fits(figures []figure) bool {
	_, missed := t.firstMiss(figures)
	return !missed
}

func (w *Errors) raise(to Errors) {
	*w = Errors{max(w.Count, to.Count), max(w.Mean, to.Mean), max(w.Fraction, to.Fraction), max(w.Variance, to.Variance)}
}

// note raises the worst errors to those of one answer.
func (w *Errors) note(figures []figure, t *truth) {
	worst := [...]*float64{measureCell: &w.Count, measureMean: &w.Mean, measureVariance: &w.Variance, measureFraction: &w.Fraction}
	for _, f := range figures {
		if !f.Served || f.measure >= measureSum || f.measure == measureCell && f.index != nodesCell {
			continue
		}
		want := t.of(f)
		nearest := min(max(f.Value, want.low), want.high)
		if relative := math.Abs(f.Value/nearest - 1); !want.empty() && math.Abs(nearest) > narrowInterval && relative < math.Inf(1) {
			*worst[f.measure] = max(*worst[f.measure], relative)
		}
	}
}
