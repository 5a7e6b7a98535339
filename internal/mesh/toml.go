package mesh

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// table reads a TOML table strictly. It keeps the first fault of the whole document,
// so that callers can read on without checking each key.
type table struct {
	path   []string
	values map[string]any
	fault  *error
}

// readTOML runs read over a document and puts a line number on whatever goes wrong.
func readTOML[T any](text string, read func(table) (T, error)) (result T, err error) {
	root := table{fault: new(error)}
	if err := toml.Unmarshal([]byte(text), &root.values); err != nil {
		return result, syntaxError(text, err)
	}
	value, err := read(root)
	if err = first(*root.fault, err); err == nil {
		return value, nil
	}
	if fault, ok := errors.AsType[*keyError](err); ok {
		if line := lineOf(text, fault.path); line > 0 {
			err = fmt.Errorf("line %d: %w", line, err)
		}
	}
	return result, err
}

// syntaxError leaves out the line's text, which may hold a mesh key.
func syntaxError(text string, err error) error {
	cause := strings.TrimPrefix(err.Error(), "toml: ")
	if fault, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := fault.Position()
		if r := runeAt(text, line, column); r >= utf8.RuneSelf { // the library would name only its first byte
			cause = fmt.Sprintf("the character %#U cannot stand here; use plain spaces and quotes", r)
		}
		return fmt.Errorf(`line %d: %s (lines look like name = "text", [table] or # comment)`, line, cause)
	}
	return errors.New(cause)
}

// runeAt returns the character at a line and a byte of it, both from 1, or 0 if there is none.
func runeAt(text string, line, column int) rune {
	lines := strings.Split(text, "\n")
	if line > len(lines) || column > len(lines[line-1]) {
		return 0
	}
	r, _ := utf8.DecodeRuneInString(lines[line-1][column-1:])
	return r
}

// lineOf returns the first line that declares the longest part of path, or 0.
func lineOf(text string, path []string) (line int) {
	var parser unstable.Parser
	parser.Reset([]byte(text))
	var header []string
	longest := 0
	for parser.NextExpression() {
		node := parser.Expression()
		var keys []string
		var at unstable.Range
		for it := node.Key(); it.Next(); {
			keys, at = append(keys, string(it.Node().Data)), it.Node().Raw
		}
		if node.Kind == unstable.KeyValue {
			keys = slices.Concat(header, keys)
		} else {
			header = keys
		}
		shared := 0
		for shared < min(len(keys), len(path)) && strings.EqualFold(keys[shared], path[shared]) {
			shared++
		}
		if shared > longest {
			longest, line = shared, parser.Shape(at).Start.Line
		}
	}
	return line
}

func (t table) fail(err error, key ...string) {
	if *t.fault == nil && len(t.path)+len(key) > 0 {
		err = under(err, slices.Concat(t.path, key)...)
	}
	*t.fault = first(*t.fault, err)
}

func (t table) keys() []string { return slices.Sorted(maps.Keys(t.values)) }

// only refuses all keys but the given ones, and returns the table with its keys spelt as they are.
func (t table) only(known ...string) table {
	t.fail(distinct(t.keys()))
	values := make(map[string]any, len(t.values))
	for _, key := range t.keys() {
		spelt := spelling(key, known)
		if !slices.Contains(known, spelt) {
			t.fail(unknown("key", key, known), key)
			break
		}
		values[spelt] = t.values[key]
	}
	t.values = values
	return t
}

func (t table) has(key string) bool { return t.values[key] != nil }

func (t table) require(keys ...string) {
	for _, key := range keys {
		if !t.has(key) {
			t.fail(errors.New("is missing"), key)
		}
	}
}

// get converts the value of a key, which yields the zero value if it is absent.
func get[T any](t table, key string, convert func(any) (T, error)) (value T) {
	if t.has(key) {
		var err error
		value, err = convert(t.values[key])
		t.fail(err, key)
	}
	return value
}

func (t table) table(key string) table {
	return table{slices.Concat(t.path, []string{key}), get(t, key, asTable), t.fault}
}

func (t table) numberOr(key string, absent float64) float64 {
	if !t.has(key) {
		return absent
	}
	return get(t, key, asNumber)
}

func asTable(v any) (map[string]any, error) {
	if values, ok := v.(map[string]any); ok {
		return values, nil
	}
	return nil, errors.New("must be a table")
}

func asText(v any) (string, error) {
	if text, ok := v.(string); ok {
		return strings.TrimSpace(text), nil
	}
	return "", errors.New("must be text in quotes")
}

func asNumber(v any) (float64, error) {
	switch x := v.(type) {
	case int64:
		return float64(x), nil
	case float64:
		return positiveZero(x), nil
	}
	return 0, errors.New("must be a number, without quotes")
}

func asInteger(v any) (int64, error) {
	if n, ok := v.(int64); ok {
		return n, nil
	}
	return 0, errors.New("must be a whole number")
}

func asBoolean(v any) (bool, error) {
	if b, ok := v.(bool); ok {
		return b, nil
	}
	return false, errors.New("must be true or false, without quotes")
}

// asDuration reads Go's durations and whole days, ignoring case and spaces.
func asDuration(v any) (time.Duration, error) {
	text, _ := v.(string)
	text = strings.ToLower(strings.ReplaceAll(text, " ", ""))
	if count, ok := strings.CutSuffix(text, "d"); ok {
		if days, err := strconv.ParseUint(count, 10, 16); err == nil {
			return time.Duration(days) * 24 * time.Hour, nil
		}
	}
	d, err := time.ParseDuration(text)
	if err != nil {
		return 0, errors.New(`must be a time with its unit, in quotes, such as "45s", "10m", "36h" or "7d"`)
	}
	return d, nil
}

// asAge refuses a capital M, which may well be meant as months.
func asAge(v any) (time.Duration, error) {
	if text, _ := v.(string); strings.Contains(strings.NewReplacer("MS", "", "Ms", "").Replace(text), "M") {
		return 0, errors.New(`"M" could be minutes or months; write "m" for minutes, or days as in "30d"`)
	}
	return asDuration(v)
}

// listOf converts each item of an array.
func listOf[T any](convert func(any) (T, error)) func(any) ([]T, error) {
	return func(v any) ([]T, error) {
		items, ok := v.([]any)
		if !ok {
			return nil, errors.New("must be a list in [brackets]")
		}
		var list []T
		for i, item := range items {
			value, err := convert(item)
			if err != nil {
				return nil, fmt.Errorf("item %d %w", i+1, err)
			}
			list = append(list, value)
		}
		return list, nil
	}
}

// fromText converts a string with parse.
func fromText[T any](parse func(string) (T, error)) func(any) (T, error) {
	return func(v any) (value T, err error) {
		text, err := asText(v)
		if err != nil {
			return value, err
		}
		return parse(text)
	}
}
