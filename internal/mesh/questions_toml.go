package mesh

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// fieldNames maps a field's name in lower case to the name as declared, since a reference to it may differ in case.
type fieldNames map[string]string

func (n fieldNames) spelling(name string) string { return cmp.Or(n[strings.ToLower(name)], name) }

func (n fieldNames) asName(v any) (string, error) {
	name, err := asText(v)
	return n.spelling(name), err
}

// readQuestions reads the fields and models of a mesh file or a revision.
func readQuestions(t table) (*Questions, error) {
	fieldTables, modelTables := t.table("fields"), t.table("models")
	names := fieldTables.keys()
	if len(names)+len(modelTables.values) > MaxNumbers {
		return nil, errTooManyNumbers
	}
	known := make(fieldNames, len(names))
	for _, name := range names {
		known[strings.ToLower(name)] = name
	}
	var fields []*Field
	for _, name := range names {
		fields = append(fields, readField(name, fieldTables.table(name), known))
	}
	if t.has("locality") {
		t.fail(markLocality(fields, get(t, "locality", known.asName)), "locality")
	}
	var models []*Model
	var regressions []*Regression
	for _, name := range modelTables.keys() {
		model := modelTables.table(name).only("type", "class", "bins", "categories", "smoothing", "score", "target", "features")
		model.require("type")
		switch kind := get(model, "type", asText); strings.ToLower(kind) {
		case naiveBayes:
			models = append(models, readModel(name, model, known))
		case linear:
			regressions = append(regressions, readRegression(name, model, known))
		default:
			model.fail(unknown("type", kind, []string{naiveBayes, linear}), "type")
		}
	}
	minGroup := cmp.Or(get(t, minGroupKey, asMinGroup), DefaultMinGroup)
	if *t.fault != nil {
		return nil, *t.fault
	}
	q, err := NewQuestions(fields, models, regressions...)
	if err != nil {
		return nil, err
	}
	return q.WithMinGroup(minGroup), nil
}

func asMinGroup(v any) (int, error) {
	if n, ok := v.(int64); ok && n >= 1 && n <= maxMinGroup {
		return int(n), nil
	}
	return 0, fmt.Errorf("must be a whole number from 1, which hides no group, to %d", maxMinGroup)
}

// markLocality leaves the default unmarked, so that naming it does not change the digest.
func markLocality(fields []*Field, name string) error {
	q := Questions{Fields: fields}
	if err := q.checkKind(name, KindCategory); err != nil {
		return err
	}
	q.Field(name).Locality = q.Field(name) != q.Locality()
	return nil
}

var (
	categoryKeys = []string{"values", "open"}
	numberKeys   = []string{"min", "max", "unit", "lower", "histogram", "percentiles", "trim", "plausible_min", "plausible_max", "correlate"}
)

// refuse fails on any of the keys, which belong to another kind of field.
func (t table) refuse(keys []string, owner Kind) {
	for _, key := range keys {
		if t.has(key) {
			t.fail(fmt.Errorf("only a %s field has this key", owner), key)
		}
	}
}

func readField(name string, t table, known fieldNames) *Field {
	t = t.only(slices.Concat([]string{"type", "max_age", "by"}, categoryKeys, numberKeys)...)
	t.require("type")
	f := &Field{Name: name, Kind: Kind(strings.ToLower(get(t, "type", asText))), MaxAge: get(t, "max_age", asAge)}
	f.By = get(t, "by", listOf(known.asName))
	if f.Kind == KindCategory {
		t.refuse(numberKeys, KindNumber)
		f.Values, f.Open = get(t, "values", listOf(asText)), get(t, "open", asBoolean)
		return f
	}
	if f.Kind == KindNumber {
		t.refuse(categoryKeys, KindCategory)
	}
	f.Range = Range{t.numberOr("min", AnyNumber.Min), t.numberOr("max", AnyNumber.Max)}
	f.Unit, f.Lower = get(t, "unit", asText), get(t, "lower", asText)
	f.Correlate = get(t, "correlate", listOf(known.asName))
	f.Histogram = get(t, "histogram", listOf(asNumber))
	f.Percentiles = get(t, "percentiles", listOf(asNumber))
	f.Trim = get(t, "trim", asNumber)
	if t.has("plausible_min") || t.has("plausible_max") {
		f.Plausible = &Range{t.numberOr("plausible_min", f.Range.Min), t.numberOr("plausible_max", f.Range.Max)}
	}
	return f
}

const naiveBayes = "naive_bayes"

func readModel(name string, t table, known fieldNames) *Model {
	t = t.only("type", "class", "bins", "categories", "smoothing", "score")
	t.require("class")
	m := &Model{Name: name, Class: get(t, "class", known.asName), Smoothing: t.numberOr("smoothing", 1), Scored: get(t, "score", asBoolean)}
	bins := t.table("bins")
	for _, key := range bins.keys() {
		edges := get(bins, key, listOf(asNumber))
		if len(edges) == 0 {
			bins.fail(errors.New("needs at least one edge"), key)
		}
		m.Features = append(m.Features, Feature{Field: known.spelling(key), Edges: edges})
	}
	for _, field := range get(t, "categories", listOf(known.asName)) {
		m.Features = append(m.Features, Feature{Field: field})
	}
	return m
}
