package recordcsv

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"tidepool.example/tidepool/internal/mesh"
)

// rounding is the share by which a summary of rounded cells may be off.
const rounding = 0.005

// summaryWords mark a row of totals from anywhere in a cell, as in "North total". Its numbers cannot tell it from a router on
// the plan "Fiber Max": they may be stale, or rounded.
var summaryWords = strings.Fields("total totals subtotal sum summe gesamt average avg mean median max maximum min minimum count all overall")

func hasSummaryWord(at cell) bool {
	return slices.ContainsFunc(strings.Split(fieldName(at.text), "_"), func(word string) bool { return slices.Contains(summaryWords, word) })
}

// body is the rows under the header, by the kind of their columns.
type body struct {
	numbers, texts []column
	// first and last are the outermost of the rows that have a number.
	rows, first, last int
}

// checkAllAreRouters refuses a spreadsheet's totals and footnotes, and all that may be such.
func checkAllAreRouters(columns []column) error {
	b := newBody(columns)
	const wayOut = "; remove the row, or give --every-row if each row is a router"
	const advice = "%.64q looks like a summary of the rows above or below" + wayOut
	for _, c := range b.texts {
		if row := slices.IndexFunc(c.cells, hasSummaryWord); row >= 0 && len(columns) > 1 {
			return c.errorAt(c.cells[row], advice, c.cells[row].text)
		}
	}
	for _, c := range b.texts {
		if row := b.firstSubtotal(c); row >= 0 {
			return c.errorAt(c.cells[row], advice, c.cells[row].text)
		}
	}
	if at := columns[0].cells[0]; beginWithDashes(columns) {
		return fmt.Errorf("line %d: this row of dashes may belong to the header"+wayOut, at.line)
	}
	foot := b.last // the first of the nameless rows at the bottom
	for foot > b.first && b.nameless(foot) && foot > 0 && b.nameless(foot-1) {
		foot--
	}
	for _, row := range []int{b.first, foot, max(b.last-1, b.first), b.last} {
		if b.isBareSummary(row) {
			return b.numbers[0].errorAt(b.numbers[0].cells[row], advice, b.numbers[0].cells[row].text)
		}
	}
	for _, c := range b.texts { // a note with a comma runs on into the columns of numbers
		remarks := func(at cell) bool { return strings.Contains(at.text, ": ") }
		if b.first >= 0 && b.last > 0 && slices.IndexFunc(c.cells, remarks) == b.last {
			return c.errorAt(c.cells[b.last], "%.64q looks like a note"+wayOut, c.cells[b.last].text)
		}
	}
	for row := b.last + 1; row < b.rows; row++ {
		for i, c := range columns {
			if at := c.cells[row]; isNote(at.text, len(columns) == 1) && !anyFilled(columns[:i], row) && !anyFilled(columns[i+1:], row) && !c.repeats(row, span{0, b.last + 1}) {
				return c.errorAt(at, "%.64q looks like a note"+wayOut, at.text)
			}
		}
	}
	return nil
}

// beginWithDashes takes a lone dash for a missing value. Several may underline the header.
func beginWithDashes(columns []column) bool {
	var first strings.Builder
	for _, c := range columns {
		first.WriteString(c.cells[0].text)
	}
	return !isBlank(first.String()) && only(first.String(), "-–—")
}

// isNote wants more of a single column, where no empty cells set the row apart.
func isNote(text string, alone bool) bool {
	// A name such as "New South Wales" has capitals throughout.
	words := strings.Fields(text)
	prose := len(words) > 3 || len(words) == 3 && words[1] == strings.ToLower(words[1])
	if alone && prose {
		// "TP-Link Archer C7 v2" has no plain word, and "MikroTik hAP ac lite" begins as no sentence does.
		plain := func(word string) bool {
			return !strings.ContainsFunc(word, func(r rune) bool { return !unicode.IsLower(r) })
		}
		_, initial := utf8.DecodeRuneInString(words[0])
		prose = plain(words[0][initial:]) && slices.ContainsFunc(words[1:], plain)
	}
	return strings.Contains(text, ": ") || strings.IndexAny(text, "*#©(") == 0 || prose
}

func anyFilled(columns []column, row int) bool {
	return slices.ContainsFunc(columns, func(c column) bool { return !isBlank(c.cells[row].text) })
}

func newBody(columns []column) body {
	rows := len(columns[0].cells)
	b := body{rows: rows, first: -1, last: rows - 2}
	for _, c := range columns {
		if c.kind == mesh.KindNumber {
			b.numbers = append(b.numbers, c)
		} else {
			b.texts = append(b.texts, c)
		}
	}
	for row := range rows {
		if !anyFilled(b.numbers, row) {
			continue
		}
		if b.first < 0 {
			b.first = row
		}
		b.last = row
	}
	return b
}

// isBareSummary goes by the numbers, for a row whose label is missing or in another language.
func (b body) isBareSummary(row int) bool {
	others := span{0, row}
	if row == b.first {
		others = span{row + 1, b.rows}
	}
	if b.first < 0 || len(b.texts) > 0 && !b.nameless(row) && b.texts[0].repeats(row, others) {
		return false
	}
	// A router may well be near the mean, but hardly the sum of several others. Beside that, a mean may have only two digits.
	sums := false
	if b.summarizes(row, others, func(x float64, t tally) bool {
		sums = sums || t.nonzero >= 3 && near(x, t.sum)
		return near(x, t.sum) || math.Abs(x-t.mean()) <= 10*rounding*math.Abs(x)
	}) && sums {
		return true
	}
	return b.nameless(row) && b.summarizes(row, others, func(x float64, t tally) bool { return t.nonzero >= 3 && near(x, t.mean()) })
}

// firstSubtotal finds a label in any language of which each row sums up those since the last, or returns -1. One such row may be chance, but hardly all of several.
// A label may have its group's name in it, as in "North yhteensä".
func (b body) firstSubtotal(c column) int {
	labelOf := func(row int) string {
		return cmp.Or(strings.Replace(c.cells[row].text, c.cells[row-1].text, "", 1), c.cells[row].text)
	}
	for end := max(b.last-1, 1); end <= b.last; end++ { // a grand total may follow
		var rows []int
		for row := 1; row <= end; row++ {
			if labelOf(row) == labelOf(end) {
				rows = append(rows, row)
			}
		}
		if b.areSubtotals(rows) {
			return rows[0]
		}
	}
	return -1
}

func (b body) areSubtotals(rows []int) bool {
	from, telling := 0, 0
	for _, row := range rows {
		tells := false // which a row does not that only repeats the others
		if !b.summarizes(row, span{from, row}, func(x float64, t tally) bool {
			tells = tells || t.nonzero > 1 && x != t.last
			return near(x, t.sum) || near(x, t.mean())
		}) {
			return false
		}
		if from = row + 1; tells {
			telling++
		}
	}
	return telling > 1
}

func (b body) nameless(row int) bool { return len(b.texts) > 0 && !anyFilled(b.texts, row) }

// span is the rows from one up to another.
type span struct{ from, to int }

// tally adds up some of a column's numbers.
type tally struct {
	sum, last       float64
	filled, nonzero int
}

func (t tally) mean() float64 { return t.sum / float64(t.filled) }

func near(x, y float64) bool { return math.Abs(x-y) <= rounding*math.Abs(y) }

// summarizes reports whether a row has numbers other than 0, and each matches the rows of a span.
func (b body) summarizes(row int, over span, matches func(float64, tally) bool) (some bool) {
	for _, c := range b.numbers {
		x, filled := c.numberIn(row)
		if !filled || x == 0 {
			continue
		}
		var t tally
		for other := over.from; other < over.to; other++ {
			y, filled := c.numberIn(other)
			if !filled {
				continue
			}
			if t.sum, t.last, t.filled = t.sum+y, y, t.filled+1; y != 0 {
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
