package recordcsv

import (
	"math"
	"slices"
	"strconv"
	"strings"
)

// findSubtotal returns the first of several rows that share a summary's word, if each sums up its own group of rows.
func (b body) findSubtotal(c column) (row int, found bool) {
	words, rowsWith := slices.Concat(sumWords, figureWords), map[string][]int{}
	for row, at := range c.cells {
		for word := range strings.SplitSeq(fieldName(at.text), "_") {
			if slices.Contains(words, word) {
				rowsWith[word] = append(rowsWith[word], row)
			}
		}
	}
	for _, word := range words {
		rows := rowsWith[word]
		if len(rows) < 2 {
			continue
		}
		groups := []span{{0, rows[0]}}
		for i, next := range slices.Concat(rows[1:], []int{len(c.cells)}) {
			groups = append(groups, span{rows[i] + 1, next})
		}
		plainTotal := slices.Contains(sumWords, fieldName(c.cells[rows[0]].text))
		for i, left := range []span{groups[len(rows)], groups[0]} { // if each is below its group, and if above
			// A name such as "Fiber Max" must also leave no routers without a summary.
			if b.hasRouters(left) && !isSummaryLabel(c.cells[rows[0]].text) {
				continue
			}
			if all, varied := b.summarizeInTurn(rows, groups[i:], word); all && (varied || plainTotal) {
				return rows[0], true
			}
		}
	}
	return 0, false
}

func (b body) hasRouters(rows span) bool { return slices.Contains(b.labeled[rows.from:rows.to], false) }

// summarizeInTurn reports whether rows match their groups, of which two or more are not empty.
// That proves little unless the numbers vary within some group.
func (b body) summarizeInTurn(rows []int, groups []span, word string) (all, varied bool) {
	matched := 0
	for i, row := range rows {
		if !b.hasRouters(groups[i]) || !b.summarizes(row, span{}, func(float64, tally) bool { return true }) {
			continue // as for a grand total, or a row of zeros
		}
		if !b.summarizes(row, groups[i], func(x float64, t tally) bool {
			varied = varied || t.least < t.most
			return t.filled > 0 && t.gives(word, x)
		}) {
			return false, false
		}
		matched++
	}
	return matched >= 2, varied
}

// gives reports whether x is the figure that a word names. A row of totals often has the mean of a column of rates.
func (t tally) gives(word string, x float64) bool {
	switch word {
	case "min", "minimum":
		return x == t.least
	case "max", "maximum":
		return x == t.most
	case "median":
		return t.least <= x && x <= t.most
	case "count":
		return x == float64(t.filled)
	}
	return roundsTo(t.sum, x) || roundsTo(t.mean(), x)
}

// roundsTo allows for the rounding of the cells that were added up, and of x itself.
func roundsTo(exact, x float64) bool {
	_, decimals, _ := strings.Cut(strconv.FormatFloat(x, 'f', -1, 64), ".")
	return math.Abs(x-exact) <= rounding*math.Abs(exact)+math.Pow10(-len(decimals))/2
}
