package mesh

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// Limits on what a mesh may ask.
const (
	// MaxNumbers bounds the numbers that mixers send each other. Those of a sparse Sum count only if they are filled.
	MaxNumbers = 3500
	// maxDeclared bounds the numbers whether filled or not, and so a mixer's memory and the length of an answer.
	maxDeclared = 20_000
	maxMinGroup = 1_000_000
	// MaxMagnitude bounds every value, so that no sum of squares can overflow.
	MaxMagnitude = 1e100
	// MaxText is the most bytes in a name, a category's value or a unit.
	MaxText = 64
	// maxOpenText is the most bytes in a value that an open category does not list.
	maxOpenText = 256
	// maxPercentiles keeps an answer small; percentiles add nothing to a half, so MaxNumbers does not bound them.
	maxPercentiles = 20
)

// AnyNumber is the range of a number field that declares no limits.
var AnyNumber = Range{Min: -MaxMagnitude, Max: MaxMagnitude}

var errTooManyNumbers = fmt.Errorf("the questions need more than the limit of %d numbers", MaxNumbers)

// keyError is a fault in the value of one key. Parsing adds the key's line.
type keyError struct {
	path  []string
	cause error
}

func (e *keyError) Error() string { return strings.Join(e.path, ".") + ": " + e.cause.Error() }

// under places err, if there is one, beneath the given keys.
func under(err error, path ...string) error {
	if err == nil {
		return nil
	}
	if inner, ok := errors.AsType[*keyError](err); ok {
		return &keyError{slices.Concat(path, inner.path), inner.cause}
	}
	return &keyError{path, err}
}

func first(errs ...error) error {
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

func (q *Questions) validate() error {
	tables := len(q.Fields) + len(q.Models)
	for _, f := range q.Fields {
		tables += len(f.By) + len(f.Correlate)
	}
	for _, m := range q.Models {
		tables += len(m.Features)
	}
	if tables > 2*MaxNumbers { // before the checks that take quadratic time
		return errTooManyNumbers
	}
	if err := under(distinct(q.fieldNames()), "fields"); err != nil {
		return err
	}
	for _, f := range q.Fields {
		if err := first(checkName(f.Name), q.validateField(f)); err != nil {
			return under(err, "fields", f.Name)
		}
	}
	for _, m := range q.Models {
		if err := first(checkName(m.Name), q.validateModel(m)); err != nil {
			return under(err, "models", m.Name)
		}
	}
	for _, r := range q.Regressions {
		if err := first(checkName(r.Name), q.validateRegression(r)); err != nil {
			return under(err, "models", r.Name)
		}
	}
	switch size := q.sizeOf(q.Sums()); {
	case size.dense > MaxNumbers:
		return fmt.Errorf("the questions need %d numbers and the limit is %d; use fewer fields, bins or values", size.dense, MaxNumbers)
	case size.declared > maxDeclared:
		return fmt.Errorf("with their breakdowns the questions have room for %d numbers and the limit is %d; use fewer bins, values or breakdowns",
			size.declared, maxDeclared)
	}
	return under(distinct(q.ModelNames()), "models")
}

func (q *Questions) validateField(f *Field) error {
	if f.MaxAge != 0 && f.MaxAge < time.Second {
		return under(errors.New("must be at least 1s"), "max_age")
	}
	switch f.Kind {
	case KindCategory:
		return first(under(checkValues(f.Values), "values"), under(q.checkOthers(f, f.By, KindCategory), "by"))
	case KindNumber:
		return first(
			checkRange(f.Range, "min", "max"),
			under(checkOptionalText(f.Unit), "unit"),
			under(checkOptionalText(f.Lower), "lower"),
			under(q.checkOthers(f, f.By, KindCategory), "by"),
			under(q.checkOthers(f, f.Correlate, KindNumber), "correlate"),
			under(checkEdges(f.Histogram), "histogram"),
			under(checkPercentiles(f), "percentiles"),
			under(checkTrim(f.Trim), "trim"),
			checkPlausible(f),
		)
	}
	return under(unknown("type", string(f.Kind), []string{string(KindNumber), string(KindCategory)}), "type")
}

func (q *Questions) validateModel(m *Model) error {
	if err := q.checkKind(m.Class, KindCategory); err != nil {
		return under(err, "class")
	}
	if !(m.Smoothing > 0 && m.Smoothing <= MaxMagnitude) {
		return under(errors.New("must be above 0"), "smoothing")
	}
	if len(m.Features) == 0 {
		return errors.New("has no features; give bins, categories or both")
	}
	var names []string
	for _, feature := range m.Features {
		names = append(names, feature.Field)
		if err := q.validateFeature(m, feature); err != nil {
			return err
		}
	}
	return distinct(names)
}

func (q *Questions) validateFeature(m *Model, feature Feature) error {
	if len(feature.Edges) == 0 {
		if feature.Field == m.Class {
			return under(fmt.Errorf("%q is the class, so it cannot be a feature too", m.Class), "categories")
		}
		return under(q.checkKind(feature.Field, KindCategory), "categories")
	}
	return under(first(q.checkKind(feature.Field, KindNumber), checkEdges(feature.Edges)), "bins", feature.Field)
}

// checkOthers checks a field's list of other fields, which must all be of one kind.
func (q *Questions) checkOthers(f *Field, names []string, kind Kind) error {
	for _, name := range names {
		if err := q.checkKind(name, kind); err != nil {
			return err
		}
		if name == f.Name {
			return fmt.Errorf("%q is this field itself; name another", name)
		}
	}
	return distinct(names)
}

func (q *Questions) checkKind(name string, kind Kind) error {
	f := q.Field(name)
	if f == nil {
		return unknown("field", name, q.fieldNames())
	}
	if f.Kind != kind {
		return fmt.Errorf("%q is a %s field, and a %s field is needed here", name, f.Kind, kind)
	}
	return nil
}

func checkName(name string) error {
	foreign := func(r rune) bool { return !unicode.IsLetter(r) && !strings.ContainsRune("0123456789_-", r) }
	if name == "" || len(name) > MaxText || strings.ContainsFunc(name, foreign) {
		return fmt.Errorf("a name is 1 to %d bytes of letters, digits, _ and -", MaxText)
	}
	return nil
}

func checkOptionalText(text string) error {
	if len(text) > MaxText {
		return fmt.Errorf("%s is longer than %d bytes", brief(text), MaxText)
	}
	if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Errorf("%q holds a control character", text)
	}
	if text != strings.TrimSpace(text) {
		return fmt.Errorf("%q starts or ends with a space", text)
	}
	return nil
}

// CheckText says why a text cannot be a mesh's name or a category's value, or returns nil.
func CheckText(text string) error {
	if text == "" {
		return errors.New("must not be empty")
	}
	return checkOptionalText(text)
}

func checkValues(values []string) error {
	if len(values) == 0 {
		return errors.New(`a category needs at least one value, as in ["north", "south"]`)
	}
	for _, v := range values {
		if err := CheckText(v); err != nil {
			return err
		}
	}
	return distinct(values)
}

// distinct also refuses names that differ only in case, since people's input is matched without regard to it.
func distinct(names []string) error {
	seen := make(map[string]bool, len(names))
	for _, name := range names {
		lower := strings.ToLower(name)
		if seen[lower] {
			return fmt.Errorf("%q is given twice (letter case does not count)", name)
		}
		seen[lower] = true
	}
	return nil
}

func checkNumber(x float64) error {
	if !AnyNumber.Contains(x) {
		return fmt.Errorf("%v is not a number between %g and %g", x, AnyNumber.Min, AnyNumber.Max)
	}
	return nil
}

func checkRange(r Range, minKey, maxKey string) error {
	if err := first(under(checkNumber(r.Min), minKey), under(checkNumber(r.Max), maxKey)); err != nil {
		return err
	}
	if r.Min > r.Max {
		return under(fmt.Errorf("%s is below %s, %s", formatNumber(r.Max), minKey, formatNumber(r.Min)), maxKey)
	}
	return nil
}

func checkPlausible(f *Field) error {
	if f.Plausible == nil {
		return nil
	}
	outside := errors.New("must lie between min and max")
	switch {
	case !f.Range.Contains(f.Plausible.Min):
		return under(outside, "plausible_min")
	case !f.Range.Contains(f.Plausible.Max):
		return under(outside, "plausible_max")
	}
	return checkRange(*f.Plausible, "plausible_min", "plausible_max")
}

func checkEdges(edges Edges) error {
	for i, edge := range edges {
		if err := checkNumber(edge); err != nil {
			return err
		}
		if i > 0 && edge <= edges[i-1] {
			return fmt.Errorf("edges must ascend, but %s follows %s", formatNumber(edge), formatNumber(edges[i-1]))
		}
	}
	return nil
}

func checkPercentiles(f *Field) error {
	if len(f.Percentiles) > maxPercentiles {
		return fmt.Errorf("at most %d are allowed, the median included", maxPercentiles)
	}
	for _, p := range f.Percentiles {
		if err := checkPercentage(p, 100); err != nil {
			return err
		}
	}
	return nil
}

func checkTrim(percent float64) error {
	if percent == 0 {
		return nil
	}
	return checkPercentage(percent, 50)
}

func checkPercentage(p, limit float64) error {
	if !(p > 0 && p < limit) || math.Round(p*100)/100 != p {
		return fmt.Errorf("%v is not between 0 and %v with at most two decimals", p, limit)
	}
	return nil
}
