package recordcsv

import (
	"math"
	"slices"
	"strings"

	"tidepool.example/tidepool/internal/mesh"
)

// rounding is the share by which a summary of rounded cells may be off.
const rounding = 0.005

var (
	// sumWords mark a row of totals from anywhere in a cell, as in "North total".
	sumWords = strings.Fields("total totals subtotal sum summe gesamt")
	// figureWords do so as the whole cell. Within a longer one, such as "All Saints", they need the row's numbers to agree.
	figureWords = strings.Fields("average avg mean median max maximum min minimum count all overall all_regions all_routers")
)

func isSummaryLabel(text string) bool {
	return slices.Contains(figureWords, fieldName(text)) || hasWord(text, sumWords)
}

func hasWord(text string, words []string) bool {
	return slices.ContainsFunc(strings.Split(fieldName(text), "_"), func(word string) bool { return slices.Contains(words, word) })
}

// body is the rows under the header, by the kind of their columns.
type body struct {
	numbers, texts []column
	// labeled marks the rows that have a summary's label.
	labeled []bool
	// first and last are the outermost of the other rows that have a number.
	first, last int
}

// checkAllAreRouters refuses a spreadsheet's totals and footnotes, which would pass for routers.
func checkAllAreRouters(columns []column) error {
	b := newBody(columns)
	const advice = "%.64q looks like a summary of the rows above or below; remove the row, or move it if it is a router"
	for _, c := range b.texts {
		row, found := b.findLabeledSummary(c)
		if !found {
			row, found = b.findSubtotal(c)
		}
		if found && len(columns) > 1 {
			return c.errorAt(c.cells[row], advice, c.cells[row].text)
		}
	}
	foot := b.last // the first of the nameless rows at the bottom
	for foot > b.first && b.nameless(foot) && foot > 0 && b.nameless(foot-1) {
		foot--
	}
	for _, row := range []int{b.first, foot, b.last} {
		if b.isBareSummary(row) {
			return b.numbers[0].errorAt(b.numbers[0].cells[row], advice, b.numbers[0].cells[row].text)
		}
	}
	for row := b.last + 1; row < len(b.labeled) && len(columns) > 1; row++ {
		if at := columns[0].cells[row]; isNote(at.text) && !anyFilled(columns[1:], row) && !columns[0].repeats(row, span{0, b.last + 1}) {
			return columns[0].errorAt(at, "%.64q looks like a note; remove the row, or move it up if it is a router", at.text)
		}
	}
	return nil
}

func isNote(text string) bool {
	// A name such as "New South Wales" has capitals throughout.
	words := strings.Fields(text)
	prose := len(words) > 3 || len(words) == 3 && words[1] == strings.ToLower(words[1])
	return strings.Contains(text, ": ") || strings.IndexAny(text, "*#©(") == 0 || prose
}

func anyFilled(columns []column, row int) bool {
	return slices.ContainsFunc(columns, func(c column) bool { return !isBlank(c.cells[row].text) })
}

func newBody(columns []column) body {
	rows := len(columns[0].cells)
	b := body{labeled: make([]bool, rows), first: -1, last: rows - 2}
	for _, c := range columns {
		if c.kind == mesh.KindNumber {
			b.numbers = append(b.numbers, c)
		} else {
			b.texts = append(b.texts, c)
		}
	}
	for row := range rows {
		b.labeled[row] = slices.ContainsFunc(b.texts, func(c column) bool { return isSummaryLabel(c.cells[row].text) })
		if b.labeled[row] || !anyFilled(b.numbers, row) {
			continue
		}
		if b.first < 0 {
			b.first = row
		}
		b.last = row
	}
	return b
}

// findLabeledSummary tells "Total" from a category's value by its row's numbers, or by its standing once, outside the other rows.
func (b body) findLabeledSummary(c column) (row int, found bool) {
	uses, firsts := map[string]int{}, []int{}
	for row, at := range c.cells {
		if !hasWord(at.text, sumWords) && !hasWord(at.text, figureWords) {
			continue
		}
		if uses[fold(at.text)]++; uses[fold(at.text)] == 1 && len(firsts) < maxValues {
			firsts = append(firsts, row)
		}
	}
	for _, row := range firsts {
		once := uses[fold(c.cells[row].text)] == 1
		if once && isSummaryLabel(c.cells[row].text) && (row < b.first || row > b.last) {
			return row, true
		}
		above, below := b.runsBeside(row)
		for _, over := range []span{above, below, {0, len(b.labeled)}} {
			if b.summarizes(row, over, func(x float64, t tally) bool {
				return t.nonzero >= 2 && (near(x, t.sum, rounding) || once && over == above && near(x, t.mean(), rounding))
			}) {
				return row, true
			}
		}
	}
	return 0, false
}

// isBareSummary wants closer proof, for a row whose label is missing or in another language.
func (b body) isBareSummary(row int) bool {
	const lastBits = 1e-9
	others := span{0, row}
	if row == b.first {
		others = span{row + 1, len(b.labeled)}
	}
	if b.first < 0 || len(b.texts) > 0 && !b.nameless(row) && b.texts[0].repeats(row, others) {
		return false
	}
	return b.summarizes(row, others, func(x float64, t tally) bool {
		roughly := near(x, t.sum, rounding) || near(x, t.mean(), rounding)
		return t.nonzero >= 3 && (near(x, t.sum, lastBits) || b.nameless(row) && roughly)
	})
}

func (b body) nameless(row int) bool { return len(b.texts) > 0 && !anyFilled(b.texts, row) }

// span is the rows from one up to another.
type span struct{ from, to int }

// runsBeside returns the unlabeled rows just above and just below one.
func (b body) runsBeside(row int) (above, below span) {
	above, below = span{row, row}, span{row + 1, row + 1}
	for above.from > 0 && !b.labeled[above.from-1] {
		above.from--
	}
	for below.to < len(b.labeled) && !b.labeled[below.to] {
		below.to++
	}
	return above, below
}

// tally adds up some of a column's numbers.
type tally struct {
	sum, least, most float64
	filled, nonzero  int
}

func (t tally) mean() float64 { return t.sum / float64(t.filled) }

func near(x, y, share float64) bool { return math.Abs(x-y) <= share*math.Abs(y) }

// summarizes reports whether a row has numbers other than 0, and each matches the other unlabeled rows of a span.
func (b body) summarizes(row int, over span, matches func(float64, tally) bool) (some bool) {
	for _, c := range b.numbers {
		x, filled := c.numberIn(row)
		if !filled || x == 0 {
			continue
		}
		t := tally{least: math.Inf(1), most: math.Inf(-1)}
		for other := over.from; other < over.to; other++ {
			y, filled := c.numberIn(other)
			if !filled || other == row || b.labeled[other] {
				continue
			}
			t.least, t.most = min(t.least, y), max(t.most, y)
			if t.sum, t.filled = t.sum+y, t.filled+1; y != 0 {
				t.nonzero++
			}
		}
		if !matches(x, t) {
			return false
		}
		some = true
	}
	return some
}

// repeats reports whether a row's text stands in some other rows too.
func (c column) repeats(row int, others span) bool {
	return slices.ContainsFunc(c.cells[others.from:others.to], func(at cell) bool { return strings.EqualFold(at.text, c.cells[row].text) })
}

func (c column) numberIn(row int) (float64, bool) {
	x, err := parseNumber(c.cells[row].text)
	return x, err == nil && !math.IsNaN(x)
}
