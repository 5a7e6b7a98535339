package recordcsv

import (
	"cmp"
	"strings"

	"tidepool.example/tidepool/internal/mesh"
)

// marks is a column's first number with a comma and its first with a point. A mark is proven
// to be decimal by a number, such as 0,5 or 1.25, in which it cannot separate thousands.
type marks struct {
	comma, point             cell
	commaProven, pointProven bool
	// bare is set by a number with no mark, and padded by one such as 1.200. No format for decimals gives both.
	bare, padded bool
}

func (c column) marks() (m marks) {
	for _, at := range c.cells {
		switch {
		case !isPlainNumber(at.text):
		case strings.Contains(at.text, ","):
			m.comma, m.commaProven = cmp.Or(m.comma, at), m.commaProven || !mayBeGrouped(at.text)
		case strings.Contains(at.text, "."):
			m.point, m.pointProven = cmp.Or(m.point, at), m.pointProven || !mayBeGrouped(at.text)
			m.padded = m.padded || strings.HasSuffix(at.text, "0")
		default:
			m.bare = true
		}
	}
	return m
}

// pointMayGroup weighs a point that its own column leaves in doubt, by the marks proven in the whole file.
func (m marks) pointMayGroup(file marks, separator rune) bool {
	switch {
	case m.point.text == "" || m.pointProven:
		return false
	case file.commaProven || m.bare && m.padded:
		return true
	case separator == ',': // spreadsheets that group with points use another
		return false
	}
	return m.bare || !file.pointProven
}

// checkDecimalMarks refuses a column of numbers in which a comma or a point might separate thousands.
func checkDecimalMarks(columns []column, separator rune) error {
	var file marks
	all := make([]marks, len(columns))
	for i, c := range columns {
		if c.kind == mesh.KindNumber {
			all[i] = c.marks()
			file.commaProven, file.pointProven = file.commaProven || all[i].commaProven, file.pointProven || all[i].pointProven
		}
	}
	for i, m := range all {
		ambiguous := func(at cell, name, mark string) error {
			return columns[i].errorAt(at, "the %s in %q could mark decimals or thousands; write %s0 or %s",
				name, at.text, at.text, strings.Replace(at.text, mark, "", 1))
		}
		switch {
		case m.comma.text != "" && m.point.text != "":
			return columns[i].errorAt(m.comma, "%.64q has a comma, but %.64q on line %d has a point; use one decimal mark and no thousands separator",
				m.comma.text, m.point.text, m.point.line)
		case m.comma.text != "" && !m.commaProven:
			return ambiguous(m.comma, "comma", ",")
		case m.pointMayGroup(file, separator):
			return ambiguous(m.point, "point", ".")
		}
	}
	return nil
}
