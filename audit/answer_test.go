//go:build linux

package audit

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"
)

type figure struct {
	value, low, high float64
	refused          bool
}

// answer is a reply to GET /v1/stats, a refusal too.
type answer struct {
	Status, Reason string
	Epoch          struct {
		ID         int64
		Start, End time.Time
	}
	Scope struct {
		Kind, Side string
		UsualCount float64 `json:"usual_count"`
		Joining    float64
		Since      time.Time
	}
	Revision         int
	CoversThisRouter *bool `json:"covers_this_router"`

	figures map[string]figure
	// complete is set if it has the count, every mean and every fraction.
	complete bool
}

func parseAnswer(body string) (*answer, error) {
	a := &answer{figures: map[string]figure{}}
	if err := json.Unmarshal([]byte(body), a); err != nil {
		return nil, err
	}
	var tree map[string]any
	if err := json.Unmarshal([]byte(body), &tree); err != nil {
		return nil, err
	}
	a.complete = a.Status == "ok"
	for _, key := range []string{"count", "fields", "models"} {
		a.collect("/"+key, tree[key])
	}
	return a, nil
}

func (a *answer) collect(path string, node any) {
	switch v := node.(type) {
	case []any:
		for i, child := range v {
			a.collect(fmt.Sprint(path, "/", i), child)
		}
	case map[string]any:
		number := func(key string) float64 {
			if x, has := v[key].(float64); has {
				return x
			}
			return math.NaN() // fails every comparison
		}
		switch {
		case v["status"] == "not_converged":
			a.figures[path] = figure{refused: true}
			if path == "/count" || isAverage(path) && !strings.Contains(path, "/by/") && !strings.HasSuffix(path, "/plausible_mean") {
				a.complete = false
			}
		case v["low"] != nil || v["value"] != nil:
			a.figures[path] = figure{value: number("value"), low: number("low"), high: number("high")}
		default:
			for key, child := range v {
				a.collect(path+"/"+key, child)
			}
		}
	}
}

func isAverage(path string) bool {
	return kindOf(path) == kindMean || kindOf(path) == kindFraction
}

// disagreement describes a figure that is not as promised if t is the truth. It is empty if all are.
func (a *answer) disagreement(t truth) string {
	for _, path := range slices.Sorted(maps.Keys(t)) {
		f, served := a.figures[path]
		switch want := t[path]; {
		case !served && want.optional:
		case !served:
			return path + " is absent"
		case f.refused:
		case !f.holds(want.value):
			return fmt.Sprintf("%s is in [%v, %v], but the truth is %v", path, f.low, f.high, want.value)
		case kindOf(path) == kindPercentile && countBetween(want.edges, f.low, f.high) > 1:
			return fmt.Sprintf("%s is [%v, %v], over two bins wide", path, f.low, f.high)
		case want.value == 0 && f.value != 0 && kindOf(path) != kindPercentile:
			return fmt.Sprintf("%s is %v, but the truth is 0", path, f.value)
		}
	}
	for path, f := range a.figures {
		if _, exists := t[path]; !exists && (!f.refused || a.ofEmptyField(path)) && !a.emptyBinOfUnsureGroup(path) {
			return path + " is served, but there is no such figure"
		}
	}
	return ""
}

// ofEmptyField reports whether a figure belongs to a field whose count is served as exactly 0.
func (a *answer) ofEmptyField(path string) bool {
	count, served := a.figures[fieldPath.FindString(path)+"count"]
	return served && count == figure{}
}

var fieldPath = regexp.MustCompile(`^/fields/\w+/`)

func (a *answer) summary() string {
	count := a.figures["/count"]
	return fmt.Sprintf("%s of %v to %v, side %s", a.Scope.Kind, count.low, count.high, a.Scope.Side)
}

// emptyBinOfUnsureGroup reports whether a figure is an exact 0 for a bin of a region whose own count
// is refused. That is true of an empty region, and the node has not claimed to know that it is empty.
func (a *answer) emptyBinOfUnsureGroup(path string) bool {
	group := regionalBin.FindStringSubmatch(path)
	return group != nil && a.figures[group[1]+"/count"].refused && a.figures[path] == figure{}
}

var regionalBin = regexp.MustCompile(`^(.*/by/region/\w+)/(histogram/counts/\d+|implausible)$`)

func (f figure) holds(x float64) bool { return f.low <= x && x <= f.high }

// looseFigure describes a figure whose value is not within tolerance of its whole interval, whatever the truth.
func (a *answer) looseFigure() string {
	for _, path := range slices.Sorted(maps.Keys(a.figures)) {
		if f := a.figures[path]; !f.refused && !f.tight(kindOf(path)) {
			return fmt.Sprintf("%s is %v, too far from an end of [%v, %v]", path, f.value, f.low, f.high)
		}
	}
	return ""
}

func kindOf(path string) kind {
	switch {
	case strings.HasSuffix(path, "/mean"), strings.HasSuffix(path, "/plausible_mean"):
		return kindMean
	case strings.HasSuffix(path, "/sum"):
		return kindSum
	case strings.HasSuffix(path, "/variance"):
		return kindVariance
	case strings.Contains(path, "/fractions/"):
		return kindFraction
	case strings.HasSuffix(path, "/median"), strings.Contains(path, "/percentiles/"):
		return kindPercentile
	case strings.HasPrefix(path, "/models/"), strings.Contains(path, "/histogram/"), strings.HasSuffix(path, "/implausible"):
		return kindBin
	default:
		return kindCount
	}
}

// tight reports whether the value is within tolerance of every point of the interval.
func (f figure) tight(k kind) bool {
	within := func(share, floor float64) bool {
		near := func(x float64) bool { return math.Abs(f.value-x) <= max(share*math.Abs(x), floor) }
		return near(f.low) && near(f.high)
	}
	narrow := f.high-f.low < 1e-9 && f.holds(f.value)
	switch k {
	case kindCount:
		return within(0.05, 0)
	case kindMean:
		return within(0.01, 0) || narrow
	case kindFraction:
		return within(0.01, 0)
	case kindVariance:
		return within(0.05, 0) || narrow
	case kindSum:
		return within(0.02, 0) || narrow
	case kindBin:
		return within(0.05, 0.5)
	default: // a percentile is a range with no value
		return true
	}
}
