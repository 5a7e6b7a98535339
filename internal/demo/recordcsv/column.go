package recordcsv

import (
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"tidepool.example/tidepool/internal/mesh"
)

// maxValues is the most values that a column of text may have. More suggests names or ids, not a category.
const maxValues = 200

// read returns the column's field and the value of each cell; nil is missing.
func (c column) read() (*mesh.Field, []*mesh.Value, error) {
	if c.kind == mesh.KindNumber {
		return c.readNumbers()
	}
	return c.readCategory()
}

func (c column) readNumbers() (*mesh.Field, []*mesh.Value, error) {
	f := &mesh.Field{Name: c.name, Kind: mesh.KindNumber, Range: mesh.AnyNumber}
	values := make([]*mesh.Value, len(c.cells))
	for i, at := range c.cells {
		if isBlank(at.text) {
			continue
		}
		if !isPlainNumber(at.text) {
			return nil, nil, c.errorAt(at, "%.64q is not a plain number; write it like 1234.5, with no unit or thousands separator, or leave it empty. "+
				"If the column holds labels, give --category %s", at.text, c.name)
		}
		x, err := parseNumber(at.text)
		if err != nil || !f.Range.Contains(x) {
			return nil, nil, c.errorAt(at, "%.64s is beyond the limit of ±%g", at.text, mesh.MaxMagnitude)
		}
		values[i] = new(mesh.Number(x))
	}
	return f, values, nil
}

// readCategory merges values that differ only in letter case or width, under their commonest spelling.
// Only an empty cell is missing here: "NA" and "none" can be real values.
func (c column) readCategory() (*mesh.Field, []*mesh.Value, error) {
	uses, spellings := make(map[string]int), make(map[string]string)
	for _, at := range c.cells {
		if at.text == "" {
			continue
		}
		if err := mesh.CheckText(at.text); err != nil {
			return nil, nil, c.errorAt(at, "%w", err)
		}
		uses[at.text]++
		if key := fold(at.text); uses[at.text] > uses[spellings[key]] {
			spellings[key] = at.text
		}
		if len(spellings) > maxValues {
			return nil, nil, c.errorAt(at, "a column of text may have at most %d different values; remove the column if it holds names or ids", maxValues)
		}
	}
	values := make([]*mesh.Value, len(c.cells))
	for i, at := range c.cells {
		if at.text != "" {
			values[i] = new(mesh.Category(spellings[fold(at.text)]))
		}
	}
	return &mesh.Field{Name: c.name, Kind: mesh.KindCategory, Values: slices.Sorted(maps.Values(spellings))}, values, nil
}

func fold(text string) string { return strings.ToLower(norm.NFKC.String(text)) }
