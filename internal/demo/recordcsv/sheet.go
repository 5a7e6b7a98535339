package recordcsv

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"tidepool.example/tidepool/internal/mesh"
)

// column is one field's cells, top to bottom.
type column struct {
	name  string
	kind  mesh.Kind
	cells []cell
}

type cell struct {
	line int
	text string
}

func (c column) errorAt(at cell, format string, args ...any) error {
	return fmt.Errorf("line %d: %s: %w", at.line, c.name, fmt.Errorf(format, args...))
}

// row is a line of the file that is not empty.
type row struct {
	line  int
	cells []string
	// ruler is the line of a ruler between this row and the next, or 0.
	ruler int
}

func (r row) filled() int {
	n := 0
	for _, text := range r.cells {
		if text != "" {
			n++
		}
	}
	return n
}

// isRuler tells a line drawn across the table from a router whose every value is a dash for "unknown".
func (r row) isRuler() bool {
	undrawn := func(text string) bool {
		line := strings.Trim(text, ":") // Markdown aligns a column so
		return text != "" && (line == "" || !only(line, "-–—="))
	}
	return !slices.ContainsFunc(r.cells, undrawn) && slices.ContainsFunc(r.cells, func(text string) bool { return !isBlank(text) && text != "--" })
}

// readColumns finds the header and returns the columns under it, all of one length.
func readColumns(text string, separator rune) ([]column, error) {
	rows, err := readRows(text, separator, MaxRecords)
	if err != nil {
		return nil, err
	}
	all := rows
	if rows = fromHeader(all); len(rows) < 2 {
		return nil, errors.New("the file needs a row of column names and at least one record")
	}
	if titles, header := all[:len(all)-len(rows)], rows[0]; len(header.cells) == 1 && len(titles) > 0 && titles[len(titles)-1].line == header.line-1 {
		return nil, fmt.Errorf("line %d: %.64q may be a record or the column's name; write a record like 1234.5, and if line %d is a title, remove it or put an empty line under it",
			header.line, header.cells[0], header.line-1)
	}
	if mayBeTitle(text, rows[0], rows[1]) {
		return nil, fmt.Errorf("line %d: %.64q may be a title or the column's name; remove it if it is a title, or else the empty line under it",
			rows[0].line, rows[0].cells[0])
	}
	columns, err := readHeader(rows[0])
	if err != nil {
		return nil, err
	}
	shortest := slices.MinFunc(rows[1:], func(a, b row) int { return len(a.cells) - len(b.cells) })
	for _, r := range rows[1:] {
		if err := checkShape(r, rows[0]); err != nil {
			return nil, err
		}
		if len(r.cells) > max(len(shortest.cells), len(columns)) {
			return nil, fmt.Errorf("line %d: this row has more cells than line %d; remove the separator at its end, or put quotes around a value that holds one", r.line, shortest.line)
		}
		if r.ruler > 0 {
			return nil, fmt.Errorf("line %d: this row may be a line across the table or a router whose values are unknown; remove it, or write a single - for each value", r.ruler)
		}
		for i := range columns {
			columns[i].cells = append(columns[i].cells, cell{r.line, r.cells[i]})
		}
	}
	return slices.DeleteFunc(columns, func(c column) bool { return c.name == "" }), nil
}

// mayBeTitle reports whether an empty line parts the supposed name of a single column from text that could be the real one.
func mayBeTitle(text string, header, next row) bool {
	if len(header.cells) != 1 || next.filled() != 1 || looksNumeric(next.cells[0]) || isBlank(next.cells[0]) {
		return false
	}
	lines := strings.SplitN(text, "\n", next.line)
	return slices.ContainsFunc(lines[header.line:next.line-1], func(line string) bool { return strings.Trim(line, " \t\r,;|") == "" })
}

// isJSON also recognizes a file with an object on each line. A title such as "[2027] Lines" is no record.
func isJSON(text string) bool {
	var first json.RawMessage
	if json.NewDecoder(strings.NewReader(text)).Decode(&first) != nil {
		return false
	}
	return first[0] == '{' || first[0] == '[' && json.Valid([]byte(text))
}

// findSeparator obeys a spreadsheet's "sep=" line, which it blanks. Otherwise it picks the separator that
// gives the widest header that the first records fit. The comma may be a decimal mark, so it yields to one that fits as many rows.
func findSeparator(text string) (rune, string) {
	const sampleRows = 50
	first, _, _ := strings.Cut(text, "\n")
	if declared, ok := strings.CutPrefix(strings.ToLower(strings.Trim(first, `"`)), "sep="); ok && len(declared) == 1 {
		return rune(declared[0]), text[len(first):]
	}
	best, bestFits, bestScore := ',', 0, 0
	for _, separator := range "\t;|," {
		rows, _ := readRows(text, separator, sampleRows) // the full read reports any error
		rows = fromHeader(rows)
		fits, score := 0, 0
		for _, r := range rows {
			if rows[0].filled() > 1 && checkShape(r, rows[0]) == nil {
				fits, score = fits+1, score+rows[0].filled()
			}
		}
		if score > bestScore && (separator != ',' || fits > bestFits) {
			best, bestFits, bestScore = separator, fits, score
		}
	}
	return best, text
}

// readRows returns the rows up to the first error, without those that are empty or rulers.
// It tidies spaces and the byte-order marks of joined files, and composes accents, which some systems store apart from their letters.
func readRows(text string, separator rune, limit int) ([]row, error) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	var rows []row
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		}
		if fault, ok := errors.AsType[*csv.ParseError](err); ok {
			return rows, fmt.Errorf("line %d: %w", fault.StartLine, fault.Err)
		}
		if err != nil {
			return rows, err
		}
		for i := range cells {
			cells[i] = norm.NFC.String(strings.Join(strings.Fields(strings.TrimPrefix(cells[i], "\ufeff")), " "))
		}
		line, _ := reader.FieldPos(0)
		switch r := (row{line: line, cells: cells}); {
		case r.filled() == 0:
		case !r.isRuler():
			rows = append(rows, r)
		case len(rows) > 0:
			rows[len(rows)-1].ruler = line
		}
		if len(rows) > limit+1 {
			return rows, fmt.Errorf("line %d: the file has more than the limit of %d records", line, limit)
		}
	}
}

// fromHeader drops the titles above the header, the header's empty cells on the right, and the rows' own numbers.
func fromHeader(rows []row) []row {
	rows = rows[overruled(rows, findHeader(rows)):]
	for len(rows) > 0 && rows[0].cells[len(rows[0].cells)-1] == "" {
		rows[0].cells = rows[0].cells[:len(rows[0].cells)-1]
	}
	if len(rows) > 0 && rows[0].cells[0] == "" && numbered(rows[1:]) {
		for _, r := range rows[1:] {
			r.cells[0] = ""
		}
	}
	return rows
}

// numbered reports whether each row begins with a whole number of its own, as pandas and R write them under an empty name.
func numbered(rows []row) bool {
	seen := map[string]bool{"": true}
	for _, r := range rows {
		if seen[r.cells[0]] || !only(r.cells[0], digits) {
			return false
		}
		seen[r.cells[0]] = true
	}
	return true
}

// findHeader returns the first of the widest rows without a number that
// precede the records. In a single column it is the text just above the first number.
func findHeader(rows []row) int {
	const mostTitles = 10
	top := rows[:min(len(rows), mostTitles+2)]
	header, width := 0, 0
	for i, r := range top {
		numeric := slices.ContainsFunc(r.cells, looksNumeric)
		switch {
		case !numeric && r.filled() > width:
			header, width = i, r.filled()
		case numeric && width > 1 && r.filled() >= width:
			return header
		}
	}
	if number := slices.IndexFunc(top, func(r row) bool { return looksNumeric(r.cells[0]) }); width == 1 && number > 0 {
		if !slices.ContainsFunc(top[number:], func(r row) bool { return r.filled() > 1 || !looksNumeric(r.cells[0]) }) {
			for number > 1 && isBlank(top[number-1].cells[0]) {
				number--
			}
			return number - 1
		}
	}
	return header
}

// overruled returns the widest row above a supposed header instead, if that may be the real one and no title.
// The supposed one is then a record with its numbers missing.
func overruled(rows []row, header int) int {
	if header == 0 {
		return 0
	}
	above, below := slices.MaxFunc(rows[:header], func(a, b row) int { return a.filled() - b.filled() }), rows[header+1:]
	place := slices.IndexFunc(rows, func(r row) bool { return r.line == above.line })
	fitting := 0
	for _, r := range below {
		if r.filled() <= above.filled() {
			fitting++
		}
	}
	width, fitsMost := rows[header].filled(), 2*fitting > len(below) || header-place-1 > len(below)
	lacksIndex := above.cells[0] == "" && above.filled() == width-1
	// Only a column of numbers shows that the text above it is its name.
	allText := !slices.ContainsFunc(below, func(r row) bool { return slices.ContainsFunc(r.cells, looksNumeric) })
	if above.filled() > 1 && (above.filled() >= width || lacksIndex || fitsMost || allText || rows[header].resembles(below)) {
		return place
	}
	return header
}

// resembles reports whether a row has a mark for a missing value, or a value of one of some records.
func (r row) resembles(records []row) bool {
	for i, text := range r.cells {
		repeats := func(record row) bool { return i < len(record.cells) && strings.EqualFold(record.cells[i], text) }
		if text != "" && (isBlank(text) || slices.ContainsFunc(records, repeats)) {
			return true
		}
	}
	return false
}

// fieldName turns "Uplink (Mbps)" into uplink_mbps.
func fieldName(title string) string {
	words := strings.FieldsFunc(strings.ToLower(title), func(r rune) bool { return !unicode.IsLetter(r) && (r < '0' || r > '9') })
	return strings.Join(words, "_")
}

// readHeader names the columns as fields. An empty header leaves the name empty.
func readHeader(header row) ([]column, error) {
	if len(header.cells) > MaxColumns {
		return nil, fmt.Errorf("line %d: there are more than the limit of %d columns", header.line, MaxColumns)
	}
	columns := make([]column, len(header.cells))
	for i, title := range header.cells {
		if title == "" {
			continue
		}
		name := fieldName(title)
		if name == "" || looksNumeric(title) {
			return nil, fmt.Errorf("line %d: %.64q is not a column name; the first row must name the columns", header.line, title)
		}
		if slices.ContainsFunc(columns[:i], func(c column) bool { return c.name == name }) {
			return nil, fmt.Errorf("line %d: two columns are named %.64s", header.line, name)
		}
		columns[i].name = name
	}
	return columns, nil
}

// checkShape refuses a row whose cells may have slipped into the wrong columns, or that is no record.
func checkShape(r, header row) error {
	for i, text := range r.cells {
		if text != "" && i < len(header.cells) && header.cells[i] == "" {
			return fmt.Errorf("line %d: %.64q is in column %d, which has no name on line %d; name or remove that column, and if line %[4]d is a title, remove it",
				r.line, text, i+1, header.line)
		}
		if text != "" && i >= len(header.cells) {
			return fmt.Errorf("line %d: %.64q is in column %d, which has no name on line %d; each column needs a name (row names too), a value that holds the separator needs quotes, and if line %[4]d is a title, remove it",
				r.line, text, i+1, header.line)
		}
	}
	if len(r.cells) < len(header.cells) {
		return fmt.Errorf("line %d: this row has %d of the header's %d cells; leave a missing value's cell empty",
			r.line, len(r.cells), len(header.cells))
	}
	if slices.EqualFunc(r.cells[:len(header.cells)], header.cells, strings.EqualFold) && r.line != header.line {
		return fmt.Errorf("line %d: this row repeats the header on line %d; remove it", r.line, header.line)
	}
	return nil
}
