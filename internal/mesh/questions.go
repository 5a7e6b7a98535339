package mesh

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
	"strings"
	"time"
)

// Kind is the type of a field's values.
type Kind string

// The kinds of field.
const (
	KindNumber   Kind = "number"
	KindCategory Kind = "category"
)

// Field is one thing that a record may state.
type Field struct {
	Name string
	Kind Kind
	// MaxAge is how long a value counts after it was set; zero means for ever.
	MaxAge time.Duration

	// By names the category fields by which this field's figures are broken down.
	By []string

	// Values lists a category's values, in the order declared.
	Values []string
	// Open lets a category hold any text. One that is not listed counts as Other, which is then among the Values.
	Open bool
	// Locality marks the one category that says where a router is, if that is not the field named "region".
	Locality bool

	// Range holds the values that a number may take. The rest also applies to numbers only.
	Range Range
	// Unit is shown after a value. Lower is the word for a lesser value, such as "slower". Both may be empty.
	Unit, Lower string
	// Histogram holds bin edges. Percentiles are read from it or, without one, to within 5%. If there are any, the median is among them.
	Histogram   Edges
	Percentiles []float64
	// Trim, unless it is 0, is the percentage of the values at each end that the trimmed mean leaves out.
	Trim float64
	// Plausible, if set, is the range outside which values are counted apart. They enter every figure but the plausible mean.
	Plausible *Range
	// Correlate names the number fields whose correlation with this one is kept.
	Correlate []string
}

const (
	// Other is the value under which an open category counts all that it does not list.
	Other = "other"
	// DefaultLocality is the field that says where a router is, unless the questions name another.
	DefaultLocality = "region"
	// DefaultMinGroup is the least group in which one member cannot work out another's value from the mean.
	DefaultMinGroup = 3
)

// Range is a closed range of numbers.
type Range struct{ Min, Max float64 }

// Contains reports whether x lies in the range; NaN never does.
func (r Range) Contains(x float64) bool { return r.Min <= x && x <= r.Max }

// Edges are ascending bin edges. n edges make n+1 bins.
type Edges []float64

// Bin returns the bin that holds x. A value equal to an edge falls in the bin above it.
func (e Edges) Bin(x float64) int {
	return sort.Search(len(e), func(i int) bool { return e[i] > x })
}

// Span returns the limits of a bin, for values that lie within the given range.
func (e Edges) Span(bin int, within Range) Range {
	if bin > 0 {
		within.Min = max(within.Min, e[bin-1])
	}
	if bin < len(e) {
		within.Max = min(within.Max, e[bin])
	}
	return within
}

// Bins returns how many bins the field has: one for each value of a category, or those that edges cut a number into.
func (f *Field) Bins(edges Edges) int {
	if f.Kind == KindCategory {
		return len(f.Values)
	}
	return len(edges) + 1
}

// Bin returns which of the field's Bins holds v, which the field must allow.
func (f *Field) Bin(edges Edges, v Value) int {
	if f.Kind == KindCategory {
		if bin := slices.Index(f.Values, spelling(v.category, f.Values)); bin >= 0 {
			return bin
		}
		return slices.Index(f.Values, spelling(Other, f.Values))
	}
	return edges.Bin(v.number)
}

// Model is a naive Bayes classifier whose counts the mesh keeps.
type Model struct {
	Name     string
	Class    string    // a category field
	Features []Feature // by name
	// Smoothing is added to each count when predicting; it is above zero.
	Smoothing float64
	// Scored has each router test the model on its own record, which shows whether it beats a plain guess, for about 5 bytes a half.
	// It is off unless the file says so, as the one that init writes does: the reference mesh's packets then stay those
	// that the fault tests were run with. Turn it on for any model that people act on. See journal/model-score.md.
	Scored bool
}

// Feature is a category field, or a number field cut into bins.
type Feature struct {
	Field string
	Edges Edges // nil for a category
}

// Questions is what a mesh asks of its members. It is shared, so nothing in it may be changed.
type Questions struct {
	// Fields and Models are sorted by name, so that the order of a file's tables does not matter.
	Fields []*Field
	Models []*Model
	// Regressions are the models of type "linear", sorted likewise.
	Regressions []*Regression

	// signedMinGroup is set if minGroup is a mesh file's, over a revision's.
	minGroup, signedMinGroup int
	digest                   uint64
}

// NewQuestions checks fields and models against each other and the limits, and takes ownership of them.
func NewQuestions(fields []*Field, models []*Model, regressions ...*Regression) (*Questions, error) {
	q := &Questions{Fields: fields, Models: models, Regressions: regressions, minGroup: DefaultMinGroup}
	q.canonicalize()
	if err := q.validate(); err != nil {
		return nil, err
	}
	q.digest = digestOf(q.Text())
	return q, nil
}

// MinGroup returns the fewest values for which a group's figures of a number field are served.
func (q *Questions) MinGroup() int { return q.minGroup }

// AgreedMinGroup is the MinGroup that all routers of one revision have alike, whatever their files and releases.
func (q *Questions) AgreedMinGroup() int { return cmp.Or(q.signedMinGroup, q.minGroup) }

// WithMinGroup returns the same questions with another MinGroup, which must be at least 1.
func (q *Questions) WithMinGroup(routers int) *Questions {
	changed := &Questions{Fields: q.Fields, Models: q.Models, Regressions: q.Regressions, minGroup: routers}
	changed.digest = digestOf(changed.Text())
	return changed
}

func (q *Questions) canonicalize() {
	sort.Slice(q.Fields, func(i, j int) bool { return q.Fields[i].Name < q.Fields[j].Name })
	sort.Slice(q.Models, func(i, j int) bool { return q.Models[i].Name < q.Models[j].Name })
	for _, f := range q.Fields {
		slices.Sort(f.By)
		slices.Sort(f.Correlate)
		if f.Open && !slices.Contains(f.Values, spelling(Other, f.Values)) {
			f.Values = append(slices.Clip(f.Values), Other)
		}
		if len(f.Histogram)+len(f.Percentiles) > 0 {
			points := append(slices.Clip(f.Percentiles), 50)
			sort.Slice(points, func(i, j int) bool { return points[i] < points[j] }) //nolint:modernize // slices.Sort would add 12 KB on MIPS
			f.Percentiles = slices.Compact(points)
		}
	}
	sort.Slice(q.Regressions, func(i, j int) bool { return q.Regressions[i].Name < q.Regressions[j].Name })
	for _, r := range q.Regressions {
		slices.Sort(r.Features)
	}
	for _, m := range q.Models {
		sort.Slice(m.Features, func(i, j int) bool { return m.Features[i].Field < m.Features[j].Field })
	}
}

// Digest identifies the questions. Comments, spacing and the order of tables do not affect it.
func (q *Questions) Digest() uint64 { return q.digest }

// Field returns the named field, or nil.
func (q *Questions) Field(name string) *Field {
	i, ok := slices.BinarySearchFunc(q.Fields, name, func(f *Field, name string) int { return strings.Compare(f.Name, name) })
	if !ok {
		return nil
	}
	return q.Fields[i]
}

// Locality returns the category that says where a router is, or nil if there is none.
func (q *Questions) Locality() *Field {
	if i := slices.IndexFunc(q.Fields, func(f *Field) bool { return f.Locality }); i >= 0 {
		return q.Fields[i]
	}
	if f := q.Field(spelling(DefaultLocality, q.fieldNames())); f != nil && f.Kind == KindCategory {
		return f
	}
	return nil
}

// Model returns the named model, or nil.
func (q *Questions) Model(name string) *Model {
	if i := slices.Index(q.ModelNames(), name); i >= 0 && i < len(q.Models) {
		return q.Models[i]
	}
	return nil
}

// LookupModel finds a model by its name as a person types it, ignoring letter case and surrounding space.
func (q *Questions) LookupModel(name string) (*Model, error) {
	names := q.ModelNames()
	if m := q.Model(spelling(name, names)); m != nil {
		return m, nil
	}
	return nil, unknown("model", name, names)
}

// ModelNames lists the classifiers, and then the regressions.
func (q *Questions) ModelNames() []string {
	names := make([]string, 0, len(q.Models)+len(q.Regressions))
	for _, m := range q.Models {
		names = append(names, m.Name)
	}
	for _, r := range q.Regressions {
		names = append(names, r.Name)
	}
	return names
}

func (q *Questions) fieldNames() []string {
	names := make([]string, len(q.Fields))
	for i, f := range q.Fields {
		names[i] = f.Name
	}
	return names
}

func digestOf(text string) uint64 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(sum[:])
}
