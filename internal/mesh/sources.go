package mesh

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"tidepool.example/tidepool/internal/pick"
	"tidepool.example/tidepool/internal/plaintext"
)

// A sources file is one router's own. Nothing that comes from the mesh can name a command, a file or an address.

const (
	maxSourcesBytes = 64 << 10
	// Each source can hold a process and a thread.
	maxSources    = 16
	maxLiveFields = 128

	defaultEvery, minEvery, maxEvery       = 10 * time.Second, 100 * time.Millisecond, 24 * time.Hour
	defaultTimeout, minTimeout, maxTimeout = 5 * time.Second, 100 * time.Millisecond, 10 * time.Minute
)

// Source is somewhere that a router reads live fields from. It has one of Command, File and URL.
type Source struct {
	Name    string
	Command []string
	File    string
	URL     string
	// MaxAge, unless 0, is how long after its last change a File is believed.
	MaxAge         time.Duration
	Every, Timeout time.Duration
	Fields         []LiveField // by name; all their selectors have one format
}

// LiveField says how a field's value follows from a source's reply: Value / the sum of Over / Divisor * Times + Plus.
type LiveField struct {
	Name  string
	Value pick.Selector
	Over  []pick.Selector
	// Rate takes each match of Value and Over as a counter, and goes on with its growth in a second.
	Rate                 bool
	Combine              Combine
	Divisor, Times, Plus float64
	// Unit, unless empty, must be the field's.
	Unit Unit
}

// IsPlain reports whether the value is the reply's own text, with no arithmetic.
func (f LiveField) IsPlain() bool {
	return !f.Rate && f.Combine == CombineNone && f.Over == nil && f.Divisor == 1 && f.Times == 1 && f.Plus == 0
}

// Combine says how several matches become one number.
type Combine string

// The ways to combine. CombineNone takes just one match.
const (
	CombineNone  Combine = ""
	CombineSum   Combine = "sum"
	CombineMean  Combine = "mean"
	CombineLeast Combine = "min"
	CombineMost  Combine = "max"
	CombineCount Combine = "count"
)

// LoadSources reads a sources file. An error gives the line and the cause.
func LoadSources(path string) ([]Source, error) {
	return plaintext.Load(path, maxSourcesBytes, ParseSources)
}

// ParseSources reads the text of a sources file.
func ParseSources(text string) ([]Source, error) { return readTOML(text, readSources) }

func readSources(file table) (sources []Source, _ error) {
	all := file.only("sources").table("sources")
	all.fail(distinct(all.keys()))
	if len(all.values) > maxSources {
		all.fail(fmt.Errorf("at most %d are allowed", maxSources))
	}
	sourceOf := map[string]string{}
	for _, name := range all.keys() {
		all.fail(checkName(name), name)
		s := readSource(name, all.table(name))
		for _, f := range s.Fields {
			if other, twice := sourceOf[strings.ToLower(f.Name)]; twice {
				all.fail(fmt.Errorf("the source %s fills this field too", other), name, "fields", f.Name)
			}
			if sourceOf[strings.ToLower(f.Name)] = name; len(sourceOf) > maxLiveFields {
				all.fail(fmt.Errorf("at most %d fields are allowed in all", maxLiveFields), name, "fields", f.Name)
			}
		}
		sources = append(sources, s)
	}
	return sources, nil
}

func readSource(name string, t table) Source {
	t = t.only("command", "file", "url", "every", "timeout", "max_age", "fields")
	s := Source{
		Name:    name,
		Command: get(t, "command", asCommand),
		File:    get(t, "file", fromText(asFilled)),
		URL:     get(t, "url", fromText(asLoopbackURL)),
		MaxAge:  get(t, "max_age", durationIn(time.Second, 365*24*time.Hour)),
		Every:   cmp.Or(get(t, "every", durationIn(minEvery, maxEvery)), defaultEvery),
		Timeout: cmp.Or(get(t, "timeout", durationIn(minTimeout, maxTimeout)), defaultTimeout),
	}
	if len(t.given("command", "file", "url")) != 1 {
		t.fail(errors.New("needs just one of command, file and url"))
	}
	t.needs("max_age", "file")
	fields := t.table("fields")
	if len(fields.values) == 0 {
		t.fail(fmt.Errorf("fills no field; add a table such as [sources.%s.fields.NAME]", name))
	}
	for _, field := range fields.keys() {
		fields.fail(checkName(field), field)
		f := readLiveField(field, fields.table(field))
		s.Fields = append(s.Fields, f)
		if first := s.Fields[0]; f.Value.Format() != first.Value.Format() {
			fields.fail(fmt.Errorf("reads the reply as %s, and %s reads it as %s; give both json, or both series",
				f.Value.Format(), first.Name, first.Value.Format()), field)
		}
	}
	return s
}

func readLiveField(name string, t table) LiveField {
	t = t.only("json", "series", "label", "after", "word", "combine", "rate", "over", "times", "plus", "unit")
	f := LiveField{
		Name:    name,
		Rate:    get(t, "rate", asBoolean),
		Combine: get(t, "combine", fromText(asCombine)),
		Divisor: 1,
		Times:   t.numberOr("times", 1),
		Plus:    t.numberOr("plus", 0),
		Unit:    Unit(get(t, "unit", asText)),
	}
	t.fail(checkNumber(f.Times), "times")
	t.fail(checkNumber(f.Plus), "plus")
	t.needs("label", "series")
	for _, format := range []string{"json", "series"} {
		t.excludes(format, "json", "series", "after", "word")
	}
	t.excludes("label", "combine", "rate")
	var another func(string) (pick.Selector, error)
	f.Value, another = readSelector(t)
	switch t.values["over"].(type) {
	case int64, float64:
		if f.Divisor = get(t, "over", asNumber); f.Divisor == 0 {
			t.fail(errors.New("must not be 0"), "over")
		}
		t.fail(checkNumber(f.Divisor), "over")
	case string:
		f.Over = []pick.Selector{get(t, "over", fromText(another))}
	default:
		f.Over = get(t, "over", listOf(fromText(another)))
	}
	if f.Rate && f.Combine == CombineCount {
		t.fail(errors.New(`a count has no rate; to add up counters, write "sum"`), "combine")
	}
	return f
}

// readSelector also returns what reads another of the same format.
func readSelector(t table) (pick.Selector, func(string) (pick.Selector, error)) {
	switch {
	case t.has("json"):
		return get(t, "json", fromText(pick.ParsePath)), func(text string) (pick.Selector, error) { return pick.ParsePath(text) }
	case t.has("series"):
		series := get(t, "series", fromText(pick.ParseSeries))
		series.Label = get(t, "label", fromText(asFilled))
		return series, func(text string) (pick.Selector, error) { return pick.ParseSeries(text) }
	}
	number := get(t, "word", asInteger)
	if t.has("word") && (number < 1 || number > maxSourcesBytes) {
		t.fail(errors.New("counts the words of a line from 1"), "word")
	}
	word := pick.Word{After: get(t, "after", fromText(asFilled)), Number: int(number)}
	return word, func(after string) (pick.Selector, error) { return pick.Word{After: after, Number: word.Number}, nil }
}

func (t table) given(keys ...string) []string {
	return slices.DeleteFunc(keys, func(key string) bool { return !t.has(key) })
}

func (t table) needs(key, other string) {
	if t.has(key) && !t.has(other) {
		t.fail(fmt.Errorf("goes only with %s", other), key)
	}
}

func (t table) excludes(key string, others ...string) {
	for _, other := range t.given(others...) {
		if t.has(key) && other != key {
			t.fail(fmt.Errorf("does not go with %s", key), other)
		}
	}
}

func asFilled(text string) (string, error) {
	if text == "" {
		return "", errors.New("must not be empty")
	}
	return text, nil
}

// asCommand takes a line for the shell, or a program and its arguments.
func asCommand(v any) ([]string, error) {
	if line, ok := v.(string); ok {
		_, err := asFilled(strings.TrimSpace(line))
		return []string{"/bin/sh", "-c", line}, err
	}
	words, err := listOf(asArgument)(v)
	if err == nil && (len(words) == 0 || words[0] == "") {
		err = errors.New("must name a program")
	}
	return words, err
}

// asArgument keeps the spaces that asText would trim.
func asArgument(v any) (string, error) {
	_, err := asText(v)
	text, _ := v.(string)
	return text, err
}

func asLoopbackURL(text string) (string, error) {
	address, err := url.Parse(text)
	if err != nil || address.Scheme != "http" || address.User != nil {
		return "", errors.New(`must look like "http://127.0.0.1:9100/metrics"`)
	}
	if ip, _ := netip.ParseAddr(address.Hostname()); !ip.IsLoopback() && !strings.EqualFold(address.Hostname(), "localhost") {
		return "", fmt.Errorf("%s is not this router; give 127.0.0.1, [::1] or localhost", brief(address.Hostname()))
	}
	return text, nil
}

func asCombine(text string) (Combine, error) {
	known := []string{string(CombineSum), string(CombineMean), string(CombineLeast), string(CombineMost), string(CombineCount)}
	if text = spelling(text, known); !slices.Contains(known, text) {
		return CombineNone, unknown("way", text, known)
	}
	return Combine(text), nil
}

func durationIn(least, most time.Duration) func(any) (time.Duration, error) {
	return func(v any) (time.Duration, error) {
		d, err := asAge(v)
		if err == nil && (d < least || d > most) {
			err = fmt.Errorf("must be from %s to %s", formatDuration(least), formatDuration(most))
		}
		return d, err
	}
}
