// Package recordcsv reads a table of records, one router a row, and derives the questions that fit its columns.
//
// It takes files as people and spreadsheets write them. Where one could be read in two ways, it gives the line and the cause.
package recordcsv

import (
	"errors"
	"math"
	"slices"
	"strconv"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/plaintext"
)

// Limits on a file.
const (
	MaxBytes   = 16 << 20
	MaxRecords = 500_000
	MaxColumns = 1000
)

// bins is how many bins of about equal size a derived histogram has.
const bins = 8

// Table is a record for each row, and questions with a field for each column. Every number field has a
// histogram. The region, or else the first category with several values, breaks the numbers down and is the class of a model.
type Table struct {
	Questions *mesh.Questions
	Records   []mesh.Record
}

// Load reads the file at path.
func Load(path string, types Types) (Table, error) {
	return plaintext.Load(path, MaxBytes, types.parse)
}

func (t Types) parse(text string) (Table, error) {
	if isJSON(text) {
		return Table{}, errors.New("this is JSON; save it as CSV, with a row of column names and then a row for each router")
	}
	separator, text := findSeparator(text)
	columns, err := readColumns(text, separator)
	if err != nil {
		return Table{}, err
	}
	if err := t.assign(columns); err != nil {
		return Table{}, err
	}
	if err := checkDecimalMarks(columns, separator); err != nil {
		return Table{}, err
	}
	if err := checkAllAreRouters(columns); err != nil && !t.EveryRow {
		return Table{}, err
	}
	fields, values := make([]*mesh.Field, len(columns)), make([][]*mesh.Value, len(columns))
	for i, c := range columns {
		if fields[i], values[i], err = c.read(); err != nil {
			return Table{}, err
		}
		if fields[i].Kind == mesh.KindNumber {
			describe(fields[i], values[i])
		}
	}
	q, err := ask(slices.Clone(fields))
	if err != nil {
		return Table{}, err
	}
	return Table{q, transpose(fields, values)}, nil
}

func transpose(fields []*mesh.Field, columns [][]*mesh.Value) []mesh.Record {
	records, values := make([]mesh.Record, len(columns[0])), make(map[string]mesh.Value)
	for row := range records {
		clear(values)
		for i, f := range fields {
			if v := columns[i][row]; v != nil {
				values[f.Name] = *v
			}
		}
		records[row] = mesh.NewRecord(values)
	}
	return records
}

// describe gives a number field a histogram with round edges, and a minimum of 0 if no value is negative.
func describe(f *mesh.Field, values []*mesh.Value) {
	var sorted []float64
	for _, v := range values {
		if v != nil {
			x, _ := v.Number()
			sorted = append(sorted, x)
		}
	}
	if len(sorted) == 0 {
		return
	}
	slices.Sort(sorted)
	if sorted[0] >= 0 {
		f.Range.Min = 0
	}
	for i := 1; i < bins; i++ {
		edge := roundEdge(sorted[i*len(sorted)/bins], sorted[len(sorted)-1]-sorted[0])
		if edge > sorted[0] && f.Range.Contains(edge) {
			f.Histogram = append(f.Histogram, edge)
		}
	}
	slices.Sort(f.Histogram)
	f.Histogram = slices.Compact(f.Histogram)
}

// roundEdge keeps two significant digits, and more for values that are close together for their size.
func roundEdge(x, width float64) float64 {
	digits := 2
	if size := math.Abs(x); width > 0 && size > width {
		digits += int(math.Round(math.Log10(size) - math.Log10(width)))
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(x, 'g', digits, 64), 64)
	return rounded + 0 // never -0
}

// ask adds the breakdowns and the model. To keep within the limit on numbers it does without them, and then without histograms.
func ask(fields []*mesh.Field) (*mesh.Questions, error) {
	model := &mesh.Model{Smoothing: 1}
	for _, f := range fields {
		if len(f.Values) > 1 && (model.Class == "" || f.Name == mesh.DefaultLocality) {
			model.Name, model.Class = f.Name, f.Name
		}
	}
	var detailed []*mesh.Field
	for _, f := range fields {
		copied := *f
		if f.Kind == mesh.KindNumber {
			copied.By = []string{model.Class}
		}
		if len(f.Histogram) > 0 || f.Kind == mesh.KindCategory && f.Name != model.Class {
			model.Features = append(model.Features, mesh.Feature{Field: f.Name, Edges: f.Histogram})
		}
		detailed = append(detailed, &copied)
	}
	if model.Class != "" && len(model.Features) > 0 {
		if q, err := mesh.NewQuestions(detailed, []*mesh.Model{model}); err == nil && q.Demand() <= mesh.MaxNumbers {
			return q, nil
		}
	}
	if q, err := mesh.NewQuestions(fields, nil); err == nil {
		return q, nil
	}
	for _, f := range fields {
		f.Histogram, f.Percentiles = nil, nil
	}
	return mesh.NewQuestions(fields, nil)
}
