package query

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/rider"
)

const (
	defaultTrim = 10
	// maxGroups may be possible. Whether those that occur fit in a message shows only in the pass.
	maxGroups = 20_000
)

type parser struct {
	scanner
	fields *mesh.Questions
	query  Query
}

// Parse reads a question about some fields. Its error is an *Error.
func Parse(text string, fields *mesh.Questions) (*Query, error) {
	p := &parser{scanner: scanner{text: oneLine(text)}, fields: fields}
	p.query.Text, p.query.shape.MinGroup = strings.TrimSpace(p.text), fields.AgreedMinGroup()
	p.query.minGroup = fields.MinGroup()
	if len(p.text) > mesh.MaxAskBytes {
		p.failf(token{at: len(strings.ToValidUTF8(p.text[:mesh.MaxAskBytes], ""))}, "the question takes %d bytes and the limit is %d", len(p.text), mesh.MaxAskBytes)
	}
	p.take()
	for more := true; more; more = p.accept(",") {
		p.addFigure()
	}
	for p.next.kind != end {
		p.clause()
	}
	if p.err != nil {
		return nil, p.err
	}
	return &p.query, nil
}

func (p *parser) clause() {
	switch q := &p.query; {
	case q.filter == nil && p.accept("where"):
		q.filter = p.either()
	case q.By == nil && (p.accept("group") || p.sees("by")):
		p.expect("by")
		p.by()
	case q.filter == nil:
		p.expected("a comma, `where`, `by` or the end")
	default:
		p.expected("`and`, `or`, `by` or the end")
	}
}

func (p *parser) by() {
	groups := 1
	for more := true; more; more = p.accept(",") {
		at := p.next
		f := p.field()
		if f.Open {
			groups *= rider.MaxNamed + 1
		} else {
			groups *= len(f.Values)
		}
		switch {
		case slices.ContainsFunc(p.query.Figures, func(f Figure) bool { return f.Kind == Top || f.Kind == Bottom }):
			p.failf(at, "a top or bottom list shows nothing else of a record, so it takes no `by`; pick one group with `where`")
		case len(p.query.By) == rider.MaxBy:
			p.failf(at, "`by` takes at most %d categories", rider.MaxBy)
		case f.Kind != mesh.KindCategory:
			p.failf(at, "`by` takes a category, and %s is a number; filter on it with `where`", f.Name)
		case slices.Contains(p.query.By, f):
			p.failf(at, "%s is named twice", f.Name)
		case groups > maxGroups:
			p.failf(at, "this makes %d groups and the limit is %d; pick one value with `where`", groups, maxGroups)
		}
		p.query.By = append(p.query.By, f)
	}
}

// field returns a blank one after a mistake.
func (p *parser) field() *mesh.Field {
	if p.next.kind != word {
		p.expected("a field's name")
	}
	name := p.take()
	f, err := p.fields.FieldAsTyped(name.text)
	if err != nil {
		p.failf(name, "%v", err)
		return &mesh.Field{}
	}
	p.query.named = append(p.query.named, f)
	return f
}

func (p *parser) numberField() *mesh.Field {
	at := p.next
	f := p.field()
	if f.Kind != mesh.KindNumber {
		p.failf(at, "%s is a category, and this takes a number; try `count by %[1]s`", f.Name)
	}
	return f
}

func (p *parser) addFigure() {
	at := p.next
	switch f := p.figure(); {
	case len(p.query.Figures) == rider.MaxColumns:
		p.failf(at, "a question has at most %d figures", rider.MaxColumns)
	case slices.ContainsFunc(p.query.Figures, func(other Figure) bool { return other.Name == f.Name }):
		p.failf(at, "%s is asked twice", f.Name)
	default:
		p.query.add(f)
	}
}

func (p *parser) figure() Figure {
	if p.next.kind != word || p.sees("where") || p.sees("by") {
		p.expected("a figure such as `count`, `mean(FIELD)` or `top 10 FIELD`")
	}
	f := p.function(p.take())
	switch {
	case f.Kind == Top || f.Kind == Bottom:
		return p.list(f)
	case f.Kind == Count && !p.sees("("):
		return f
	}
	p.expect("(")
	if f.Kind == Count && (p.accept("*") || p.sees(")")) {
		p.expect(")")
		return f
	}
	if f.Kind == Count {
		f.Field = p.field()
	} else {
		f.Field = p.numberField()
	}
	f.Name += "(" + f.Field.Name
	if f.Kind == TrimmedMean && p.accept(",") {
		amount := p.take()
		f.Amount = p.percentage(amount, amount.text, 50)
		f.Name += ", " + mesh.Number(f.Amount).String()
		p.accept("%")
	}
	p.expect(")")
	f.Name += ")"
	return f
}

var functions = []string{"count", "sum", "mean", "variance", "min", "max", "median", "p95", "trimmed_mean", "top", "bottom"}

func (p *parser) function(t token) Figure {
	name := strings.ToLower(t.text)
	switch kind := Kind(name); {
	case slices.Contains([]Kind{Count, Sum, Mean, Variance, Min, Max, Top, Bottom}, kind):
		return Figure{Name: name, Kind: kind}
	case kind == TrimmedMean:
		return Figure{Name: name, Kind: kind, Amount: defaultTrim}
	case name == "avg":
		return Figure{Name: name, Kind: Mean}
	case name == "median":
		return Figure{Name: name, Kind: Percentile, Amount: 50}
	case len(name) > 1 && name[0] == 'p' && '0' <= name[1] && name[1] <= '9':
		return Figure{Name: name, Kind: Percentile, Amount: p.percentage(t, name[1:], 100)}
	}
	p.failf(t, "%v", mesh.UnknownWord("figure", t.text, functions))
	return Figure{}
}

func (p *parser) percentage(at token, text string, limit float64) float64 {
	x, err := strconv.ParseFloat(text, 64)
	if err != nil || !(x > 0 && x < limit) || math.Round(x*100)/100 != x {
		p.failf(at, "expected a percentage above 0 and below %v, with at most two decimals, found %s", limit, at)
	}
	return x
}

func (p *parser) list(f Figure) Figure {
	length, err := strconv.Atoi(p.next.text)
	if err != nil || length < 1 || length > rider.MaxListed {
		p.expected(fmt.Sprintf("how many to list, from 1 to %d", rider.MaxListed))
	}
	p.take()
	bracketed := p.accept("(")
	if f.Field = p.numberField(); bracketed {
		p.expect(")")
	}
	f.Amount, f.Name = float64(length), fmt.Sprintf("%s %d %s", f.Name, length, f.Field.Name)
	return f
}
