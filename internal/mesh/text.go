package mesh

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// section is one TOML table of the questions, with its values already in TOML's syntax.
type section struct {
	kind, name string
	settings   []setting
}

type setting struct{ key, value string }

// localityKey is written above the tables. In a list of changes it is a setting of the field that it names.
const localityKey = "locality"

const minGroupKey = "min_group"

func (s *section) set(when bool, key, value string) {
	if when {
		s.settings = append(s.settings, setting{key, value})
	}
}

// Text returns the questions as TOML, in the one form that Digest and signatures are taken over.
// Changing that form for questions that are already valid would split a running mesh.
func (q *Questions) Text() string {
	var b strings.Builder
	if f := q.Locality(); f != nil && f.Locality {
		fmt.Fprintf(&b, "%s = %s\n", localityKey, quote(f.Name))
	}
	if q.minGroup != DefaultMinGroup {
		fmt.Fprintf(&b, "%s = %d\n", minGroupKey, q.minGroup)
	}
	for _, s := range q.sections() {
		fmt.Fprintf(&b, "\n[%ss.%s]\n", s.kind, formatKey(s.name))
		for _, each := range s.settings {
			if each.key != localityKey {
				fmt.Fprintf(&b, "%s = %s\n", each.key, each.value)
			}
		}
	}
	return b.String()
}

func (q *Questions) sections() []section {
	var sections []section
	for _, f := range q.Fields {
		sections = append(sections, f.section())
	}
	for _, m := range q.Models {
		sections = append(sections, m.section())
	}
	for _, r := range q.Regressions {
		sections = append(sections, r.section())
	}
	return sections
}

func (f *Field) section() section {
	s := section{kind: "field", name: f.Name}
	s.set(true, "type", quote(string(f.Kind)))
	s.set(f.MaxAge > 0, "max_age", quote(formatDuration(f.MaxAge)))
	if f.Kind == KindCategory {
		s.set(true, "values", formatList(f.Values, quote))
		s.set(f.Open, "open", "true")
		s.set(len(f.By) > 0, "by", formatList(f.By, quote))
		s.set(f.Locality, localityKey, "true")
		return s
	}
	s.set(f.Range.Min != AnyNumber.Min, "min", formatNumber(f.Range.Min))
	s.set(f.Range.Max != AnyNumber.Max, "max", formatNumber(f.Range.Max))
	s.set(f.Unit != "", "unit", quote(f.Unit))
	s.set(f.Lower != "", "lower", quote(f.Lower))
	s.set(len(f.By) > 0, "by", formatList(f.By, quote))
	s.set(len(f.Histogram) > 0, "histogram", formatList(f.Histogram, formatNumber))
	s.set(len(f.Percentiles) > 1 || len(f.SketchedPercentiles()) > 0, "percentiles", formatList(f.Percentiles, formatNumber))
	s.set(f.Trim > 0, "trim", formatNumber(f.Trim))
	if p := f.Plausible; p != nil {
		s.set(p.Min != f.Range.Min, "plausible_min", formatNumber(p.Min))
		s.set(p.Max != f.Range.Max || p.Min == f.Range.Min, "plausible_max", formatNumber(p.Max))
	}
	s.set(len(f.Correlate) > 0, "correlate", formatList(f.Correlate, quote))
	return s
}

func (m *Model) section() section {
	s := section{kind: "model", name: m.Name}
	s.set(true, "type", quote(naiveBayes))
	s.set(true, "class", quote(m.Class))
	var categories []string
	for _, feature := range m.Features {
		if len(feature.Edges) == 0 {
			categories = append(categories, feature.Field)
		}
		s.set(len(feature.Edges) > 0, "bins."+formatKey(feature.Field), formatList(feature.Edges, formatNumber))
	}
	s.set(len(categories) > 0, "categories", formatList(categories, quote))
	s.set(m.Smoothing != 1, "smoothing", formatNumber(m.Smoothing))
	s.set(m.Scored, "score", "true")
	return s
}

// Text returns a mesh file, without comments, that parses to f.
func (f *File) Text() []byte {
	var b strings.Builder
	fmt.Fprintf(&b, "name = %s\nkey = %s\nepoch = %s\n", quote(f.Name), quoteKey(f.Key), quote(formatDuration(f.Epoch)))
	if f.ID != "" {
		fmt.Fprintf(&b, "id = %s\n", quote(f.ID))
	}
	if f.Engine != Mixers {
		fmt.Fprintf(&b, "engine = %s\n", quote(string(f.Engine)))
	}
	if f.Step != 0 {
		fmt.Fprintf(&b, "step = %s\n", quote(formatDuration(f.Step)))
	}
	if f.Turn > 0 {
		fmt.Fprintf(&b, "turn = %d\n", f.Turn)
	}
	if len(f.AcceptKeys) > 0 {
		fmt.Fprintf(&b, "accept_keys = %s\n", formatList(f.AcceptKeys, quoteKey))
	}
	if len(f.Contacts) > 0 {
		fmt.Fprintf(&b, "contacts = %s\n", formatList(f.Contacts, quote))
	}
	if len(f.Signers) > 0 {
		fmt.Fprintf(&b, "signers = %s\n", formatList(f.Signers, quoteSigner))
	}
	return []byte(b.String() + f.Revision.Questions.Text())
}

// quote writes a TOML string. Go's own quoting has escapes that TOML lacks.
func quote(text string) string {
	var b strings.Builder
	b.WriteByte('"')
	for _, r := range text {
		switch {
		case r == '"' || r == '\\':
			b.WriteString(`\` + string(r))
		case r < ' ' || r == 0x7f:
			fmt.Fprintf(&b, `\u%04x`, r)
		default:
			b.WriteRune(r)
		}
	}
	b.WriteByte('"')
	return b.String()
}

func quoteKey(k Key) string { return quote(k.Base64()) }

func quoteSigner(key ed25519.PublicKey) string { return quote(FormatSigner(key)) }

// formatKey quotes a valid name unless it is ASCII, which TOML allows bare.
func formatKey(name string) string {
	if strings.ContainsFunc(name, func(r rune) bool { return r > 0x7f }) {
		return quote(name)
	}
	return name
}

func formatList[T any](items []T, format func(T) string) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = format(item)
	}
	return "[" + strings.Join(texts, ", ") + "]"
}

// formatNumber writes the shortest text that reads back as x, with an exponent only at the extremes.
func formatNumber(x float64) string {
	if size := math.Abs(x); size != 0 && (size < 1e-6 || size >= 1e15) {
		return strconv.FormatFloat(x, 'e', -1, 64)
	}
	return strconv.FormatFloat(x, 'f', -1, 64)
}

// formatDuration uses the largest unit that divides d.
func formatDuration(d time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case d%day == 0 && d/day <= math.MaxUint16:
		return fmt.Sprintf("%dd", d/day)
	case d%time.Hour == 0:
		return fmt.Sprintf("%dh", d/time.Hour)
	case d%time.Minute == 0 && d > time.Minute:
		return fmt.Sprintf("%dm", d/time.Minute)
	case d%time.Second == 0:
		return fmt.Sprintf("%ds", d/time.Second)
	}
	return d.String()
}

// positiveZero turns -0 into 0, so that equal numbers have equal text and bits.
func positiveZero(x float64) float64 {
	if x == 0 {
		return 0
	}
	return x
}
