// Package query is the language of one-off questions. It reads one, works out a router's reply, and words what a pass has found.
//
//	question  = figure {"," figure} ["where" condition] ["by" FIELD ["," FIELD]]
//	figure    = "count" | FUNCTION "(" FIELD ["," PERCENT] ")" | ("top" | "bottom") N FIELD
//	condition = tests joined by "and", "or", "not" and brackets
//	test      = FIELD OPERATOR VALUE | FIELD ["not"] "in" "(" VALUE {"," VALUE} ")" | FIELD "is" ["not"] "missing"
package query

import (
	"slices"
	"strings"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/rider"
)

// Kind is what a figure says of a field.
type Kind string

// The kinds of figure.
const (
	Count       Kind = "count"
	Sum         Kind = "sum"
	Mean        Kind = "mean"
	Variance    Kind = "variance"
	Min         Kind = "min"
	Max         Kind = "max"
	Percentile  Kind = "percentile"
	TrimmedMean Kind = "trimmed_mean"
	Top         Kind = "top"
	Bottom      Kind = "bottom"
)

// Figure is one column of an answer.
type Figure struct {
	Name string
	Kind Kind
	// Field is nil for the count of routers.
	Field *mesh.Field
	// Amount is the percentile, the percentage trimmed from each end, or the length of the list.
	Amount float64
	column int
}

// Query is a question, read against the fields of one revision. It is immutable.
type Query struct {
	// Text is the question on one line.
	Text    string
	Figures []Figure
	By      []*mesh.Field
	filter  condition
	// compared has the fields that the filter compares with a number.
	compared []*mesh.Field
	// named has all that the question names.
	named []*mesh.Field
	// minGroup is this router's, and at least the shape's.
	minGroup int
	// shape lacks its ID. fields has that of each of its columns.
	shape  rider.Shape
	fields []*mesh.Field
}

// Names reports whether a field is in the question's figures, filter or groups.
func (q *Query) Names(f *mesh.Field) bool {
	return slices.ContainsFunc(q.named, func(named *mesh.Field) bool { return named.Name == f.Name })
}

// add gives a figure a column. Those of one field share it, but for different trims.
func (q *Query) add(f Figure) {
	if f.Field == nil {
		q.Figures = append(q.Figures, f)
		return
	}
	if f.column = slices.Index(q.fields, f.Field); f.column < 0 || f.Kind == TrimmedMean && q.shape.Columns[f.column].Trim > 0 {
		f.column, q.fields = len(q.fields), append(q.fields, f.Field)
		q.shape.Columns = append(q.shape.Columns, rider.Column{Signed: f.Field.Range.Min < 0})
	}
	q.Figures = append(q.Figures, f)
	switch c := &q.shape.Columns[f.column]; f.Kind {
	case Count:
	case Sum, Mean:
		c.Mean = true
	case Variance:
		c.Variance = true
	case Min:
		c.Min = true
	case Max:
		c.Max = true
	case Percentile:
		c.Percentiles = append(c.Percentiles, f.Amount)
	case TrimmedMean:
		c.Trim = f.Amount
	case Top:
		c.Top = max(c.Top, int(f.Amount))
	case Bottom:
		c.Bottom = max(c.Bottom, int(f.Amount))
	}
}

func (q *Query) shapeFor(id uint32) rider.Shape {
	shape := q.shape
	shape.ID, shape.By = id, len(q.By)
	return shape
}

// Entry is a router's reply to the question with some id, from its record as of a time. The tag tells it from others in a list.
func (q *Query) Entry(id uint32, record mesh.Record, at time.Time, tag uint32) string {
	value := func(f *mesh.Field) (mesh.Value, bool) { return f.Current(record, at) }
	if q.filter != nil && q.filter(value) != yes {
		return q.shapeFor(id).Entry(nil)
	}
	reply := rider.Reply{Values: map[int]float64{}, Name: record.Name(), Tag: tag}
	for i, f := range q.By {
		if v, ok := value(f); ok {
			reply.Key[i] = labelOf(f, v)
		}
	}
	for column, f := range q.fields {
		if v, ok := value(f); ok {
			reply.Values[column], _ = v.Number()
		}
	}
	return q.shapeFor(id).Entry(&reply)
}

func labelOf(f *mesh.Field, v mesh.Value) rider.Label {
	switch text := spelled(f, v); {
	case !f.Open:
		return rider.Label{Place: f.Bin(nil, v) + 1}
	case strings.EqualFold(text, mesh.Other):
		return rider.Label{Place: rider.Other}
	default:
		return rider.Label{Text: text}
	}
}

// spelled is a category's value as the field lists it, if it does.
func spelled(f *mesh.Field, v mesh.Value) string {
	v, _ = f.Parse(v.String()) // the field has allowed it already
	return v.String()
}
