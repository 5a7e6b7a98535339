package query

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"tidepool.example/tidepool/internal/mesh"
)

// truth has three values, as in SQL: a test of a missing value is unknown, and so is its opposite.
type truth int8

const (
	no truth = iota - 1
	unknown
	yes
)

func truthOf(holds bool) truth {
	if holds {
		return yes
	}
	return no
}

// values gives a record's value of a field, unless that is missing.
type values func(*mesh.Field) (mesh.Value, bool)

type condition func(values) truth

func not(c condition) condition    { return func(v values) truth { return -c(v) } }
func or(a, b condition) condition  { return func(v values) truth { return max(a(v), b(v)) } }
func and(a, b condition) condition { return func(v values) truth { return min(a(v), b(v)) } }

func negatedIf(negated bool, c condition) condition {
	if negated {
		return not(c)
	}
	return c
}

func (p *parser) either() condition {
	c := p.both()
	for p.accept("or") {
		c = or(c, p.both())
	}
	return c
}

func (p *parser) both() condition {
	c := p.test()
	for p.accept("and") {
		c = and(c, p.test())
	}
	return c
}

// operators lists the results of cmp.Compare that pass.
var operators = map[string][]int{"=": {0}, "==": {0}, "!=": {-1, 1}, "<>": {-1, 1}, "<": {-1}, "<=": {-1, 0}, ">": {1}, ">=": {0, 1}}

func (p *parser) test() condition {
	if p.accept("not") {
		return not(p.test())
	}
	if p.accept("(") {
		defer p.expect(")")
		return p.either()
	}
	f := p.field()
	switch passing := operators[p.next.text]; {
	case p.accept("is"):
		negated := p.accept("not")
		p.expect("missing")
		return func(v values) truth {
			_, present := v(f)
			return truthOf(present == negated)
		}
	case p.sees("not") || p.sees("in"):
		return negatedIf(p.accept("not"), p.among(f))
	case p.next.kind != symbol || passing == nil:
		p.expected("=, !=, <, <=, >, >=, `in` or `is missing`")
	case f.Kind == mesh.KindCategory && slices.Contains(passing, -1) != slices.Contains(passing, 1):
		p.failf(p.next, "%s is a category, whose values have no order; use =, != or `in`", f.Name)
	default:
		p.take()
		return p.comparison(f, passing)
	}
	return nil
}

func (p *parser) among(f *mesh.Field) condition {
	p.expect("in")
	p.expect("(")
	c := p.comparison(f, operators["="])
	for p.accept(",") {
		c = or(c, p.comparison(f, operators["="]))
	}
	p.expect(")")
	return c
}

// comparison reads the value that a field is compared with.
func (p *parser) comparison(f *mesh.Field, passing []int) condition {
	if p.next.kind != word && p.next.kind != quoted {
		p.expected("a value")
	}
	read := p.number
	if f.Kind == mesh.KindCategory {
		read = p.category
	}
	compare := read(f, p.take())
	return func(record values) truth {
		v, ok := record(f)
		if !ok {
			return unknown
		}
		return truthOf(slices.Contains(passing, compare(v)))
	}
}

func (p *parser) number(f *mesh.Field, t token) func(mesh.Value) int {
	text := t.text
	p.query.compared = append(p.query.compared, f)
	switch sign := p.next; {
	case !p.accept("%") || f.Unit == "%":
	case f.IsFraction():
		text += "e-2" // a division would round twice
	default:
		p.failf(sign, "%s is no fraction, so it takes no %%", f.Name)
	}
	limit, err := strconv.ParseFloat(text, 64)
	switch {
	case err != nil || !(math.Abs(limit) <= mesh.MaxMagnitude):
		p.failf(t, "%s takes a number without a unit, such as 18.5, not %s", f.Name, t)
	case f.IsFraction() && limit > 1:
		p.failf(t, "%s is from 0 to 1; write a percentage as in 5%%", f.Name)
	}
	return func(v mesh.Value) int {
		x, _ := v.Number()
		return cmp.Compare(x, limit)
	}
}

func (p *parser) category(f *mesh.Field, t token) func(mesh.Value) int {
	wanted, err := f.Parse(t.text)
	if err != nil {
		p.failf(t, "%v", err)
	}
	if strings.EqualFold(wanted.String(), mesh.Other) { // as in the standing answer: all that an open category does not list
		return func(v mesh.Value) int { return cmp.Compare(f.Bin(nil, v), f.Bin(nil, wanted)) }
	}
	if slices.Contains(f.Values, wanted.String()) { // the field may list another that differs only in case
		return func(v mesh.Value) int { return strings.Compare(spelled(f, v), wanted.String()) }
	}
	return func(v mesh.Value) int {
		return strings.Compare(strings.ToLower(spelled(f, v)), strings.ToLower(wanted.String()))
	}
}

// Units are those of the filter's numbers, by field.
func (q *Query) Units() map[string]mesh.Unit {
	units := map[string]mesh.Unit{}
	for _, f := range q.compared {
		units[f.Name] = f.In()
	}
	return units
}

// ParseSigned also fails if the filter's numbers were signed in other units.
func ParseSigned(ask *mesh.Ask, fields *mesh.Questions) (*Query, error) {
	q, err := Parse(ask.Text, fields)
	if err != nil {
		return nil, err
	}
	if err := q.meansAs(ask.Units); err != nil {
		return nil, fmt.Errorf("%w; sign it again with the present fields", err)
	}
	return q, nil
}

// MeansAsUnder fails if the filter's numbers had other units under some earlier questions.
func (q *Query) MeansAsUnder(earlier *mesh.Questions) error { return q.meansAs(earlier.Units()) }

func (q *Query) meansAs(units mesh.Units) error {
	for _, f := range q.compared {
		switch was, named := units[f.Name]; {
		case !named || was == f.In():
		case was == "":
			return fmt.Errorf("its filter gives %s without a unit, and that field's is %s", f.Name, f.In())
		default:
			return fmt.Errorf("its filter gives %s in %s, which is no longer that field's unit", f.Name, was)
		}
	}
	return nil
}
