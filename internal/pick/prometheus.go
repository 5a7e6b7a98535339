package pick

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

// Series names samples in Prometheus text, as in node_load1 or node_network_up{device="wan",type!="bridge"}.
type Series struct {
	text, name string
	conditions []label
	// Label, if set, is the one whose value a Match has in place of the sample's.
	Label string
}

type label struct {
	name, value string
	negated     bool
}

// Format implements Selector.
func (Series) Format() Format   { return Prometheus }
func (s Series) String() string { return s.text }

// ParseSeries reads a name, and perhaps conditions with = and !=.
func ParseSeries(text string) (Series, error) {
	name, rest := cutName(text)
	conditions, rest, ok := cutLabels(rest)
	switch {
	case strings.Contains(text, "=~") && !ok, strings.Contains(text, "!~") && !ok:
		return Series{}, errors.New("a label can be compared with = and != only")
	case name == "" || !ok || rest != "":
		return Series{}, fmt.Errorf(`%q is not a series such as node_load1 or node_network_up{device="wan"}`, text)
	}
	return Series{text: text, name: name, conditions: conditions}, nil
}

const blank = " \t\r\n"

func inName(c byte) bool {
	return c >= 'a' && c <= 'z' || c >= 'A' && c <= 'Z' || c >= '0' && c <= '9' || c == '_' || c == ':'
}

func nameEnd[T string | []byte](text T) (end int) {
	for end < len(text) && inName(text[end]) {
		end++
	}
	return end
}

func cutName(text string) (name, rest string) {
	end := nameEnd(text)
	return text[:end], strings.TrimLeft(text[end:], blank)
}

// cutLabels takes those in braces, if the text begins with one.
func cutLabels(text string) (labels []label, rest string, ok bool) {
	rest, more := strings.CutPrefix(text, "{")
	if !more {
		return nil, text, true
	}
	for {
		rest = strings.TrimLeft(rest, blank)
		if after, closed := strings.CutPrefix(rest, "}"); closed {
			return labels, after, true
		}
		var l label
		l.name, rest = cutName(rest)
		rest, l.negated = strings.CutPrefix(rest, "!")
		if rest, ok = strings.CutPrefix(rest, "="); !ok || !more || l.name == "" {
			return nil, "", false
		}
		if l.value, rest, ok = cutQuoted(strings.TrimLeft(rest, blank)); !ok {
			return nil, "", false
		}
		labels = append(labels, l)
		rest, more = strings.CutPrefix(strings.TrimLeft(rest, blank), ",")
	}
}

var unescape = strings.NewReplacer(`\\`, `\`, `\"`, `"`, `\n`, "\n")

// cutQuoted takes single quotes too, as a query may have them.
func cutQuoted(text string) (value, rest string, ok bool) {
	if text == "" || text[0] != '"' && text[0] != '\'' {
		return "", "", false
	}
	for i := 1; i < len(text); i++ {
		switch text[i] {
		case '\\':
			i++
		case text[0]:
			return unescape.Replace(text[1:i]), text[i+1:], true
		}
	}
	return "", "", false
}

// valueOf is "" for a label that is absent, as in Prometheus.
func valueOf(labels []label, name string) string {
	if i := slices.IndexFunc(labels, func(l label) bool { return l.name == name }); i >= 0 {
		return labels[i].value
	}
	return ""
}

// readPrometheus parses only the lines of the names that it is asked for, so one odd collector spoils no other's figures.
func (c *catch) readPrometheus(text io.Reader, series []Series) error {
	// A name that is declared and has no sample is an empty set. One that has only other labels may be a slip in the selector.
	declared, sampled := make([]bool, len(series)), make([]bool, len(series))
	err := eachLine(text, func(line []byte) error {
		line, declares := bytes.CutPrefix(bytes.TrimLeft(line, blank), []byte("# TYPE "))
		name := line[:nameEnd(line)]
		for i, s := range series {
			switch {
			case string(name) != s.name:
			case declares:
				declared[i] = true
			default:
				sampled[i] = true
				if err := c.readSample(i, s, string(line)); err != nil {
					return err
				}
			}
		}
		return nil
	})
	for i := range series {
		c.found[i].Vacant = declared[i] && !sampled[i]
	}
	return err
}

func (c *catch) readSample(selector int, s Series, line string) error {
	_, rest := cutName(line)
	labels, rest, ok := cutLabels(rest)
	words := strings.Fields(rest) // the value, and perhaps a time or an exemplar
	if !strings.HasSuffix(line, "\n") {
		return errors.New("it lacks its line break, so it may be cut short")
	}
	if !ok || len(words) == 0 {
		return fmt.Errorf("it is no sample of %s", s.name)
	}
	if _, err := strconv.ParseFloat(words[0], 64); err != nil {
		return fmt.Errorf("the value of %s is no number", s.name)
	}
	if slices.ContainsFunc(s.conditions, func(l label) bool { return (valueOf(labels, l.name) == l.value) == l.negated }) {
		return nil
	}
	m := Match{Text: words[0]}
	for _, l := range labels {
		m.Key += keyWithin(keyWithin(0, l.name), l.value) // a sum, since exporters in Lua print labels in any order
	}
	if s.Label != "" {
		m.Text = valueOf(labels, s.Label)
	}
	return c.add(selector, m)
}
