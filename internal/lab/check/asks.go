package check

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"tidepool.example/tidepool"
)

// The answer to a one-off question has the routers of a standing answer, which is graded for who those are.
// Here its figures are held to those routers' records, worked out by sorting and adding.

// KindAsk is the finding of a wrong answer to a one-off question.
const KindAsk Kind = "ask"

// minGroup is the mesh file's default, and mostNamed the strings of an open category that get rows.
const minGroup, mostNamed = 3, 32

// Router is one router's record in one pass.
type Router struct {
	Name    string
	Numbers map[string]float64
	Texts   map[string]string
	// Heard is set if it knew the question.
	Heard bool
}

// Question is a one-off question, with its meaning spelled out apart from the product's parser.
type Question struct {
	Text    string
	passes  func(Router) bool
	by      []string
	figures map[string]askedFigure
}

// askedFigure is a number of a field's sorted values, or else a list of the greatest or, if its length is negative, the least.
type askedFigure struct {
	field     string
	of        func(sorted []float64) float64
	tolerance float64
	length    int
}

func (r Router) within(field string, low, high float64) bool {
	x, has := r.Numbers[field]
	return has && low <= x && x < high
}

// Questions are those that the simulator asks, by name.
var Questions = map[string]Question{
	"groups": {
		`count, mean(loss), p95(uplink_mbps) where firmware = "v1" and uplink_mbps < 20 by firmware, region`,
		func(r Router) bool { return r.Texts["firmware"] == "v1" && r.within("uplink_mbps", 0, 20) }, []string{"firmware", "region"},
		map[string]askedFigure{"mean(loss)": {"loss", meanOf, MeanTolerance, 0}, "p95(uplink_mbps)": {"uplink_mbps", percentileOf(95), CountTolerance, 0}},
	},
	"strings": {`count by firmware`, func(Router) bool { return true }, []string{"firmware"}, nil},
	"top": {
		`top 10 loss where region != r1`, func(r Router) bool { return r.Texts["region"] != "" && r.Texts["region"] != "r1" }, nil,
		map[string]askedFigure{"top 10 loss": {field: "loss", length: 10}},
	},
	"all": {`top 50 uplink_mbps`, func(Router) bool { return true }, nil, map[string]askedFigure{"top 50 uplink_mbps": {field: "uplink_mbps", length: 50}}},
	"rest": {
		`sum(uplink_mbps), variance(loss), trimmed_mean(loss, 20), min(loss), max(uplink_mbps) by firmware`, func(Router) bool { return true }, []string{"firmware"},
		map[string]askedFigure{
			"sum(uplink_mbps)": {"uplink_mbps", sumOf, sumTolerance, 0}, "variance(loss)": {"loss", varianceOf, CountTolerance, 0},
			"trimmed_mean(loss, 20)": {"loss", func(v []float64) float64 { return meanOf(v[len(v)/5 : len(v)-len(v)/5]) }, CountTolerance, 0},
			"min(loss)":              {field: "loss", length: -1}, "max(uplink_mbps)": {field: "uplink_mbps", length: 1},
		},
	},
}

func sumOf(values []float64) (sum float64) {
	for _, x := range values {
		sum += x
	}
	return sum
}

func meanOf(values []float64) float64 { return sumOf(values) / float64(len(values)) }

func varianceOf(values []float64) float64 {
	offsets, squares := make([]float64, len(values)), 0.0
	for i, x := range values {
		offsets[i] = x - values[0]
	}
	mean := meanOf(offsets)
	for _, x := range offsets {
		squares += (x - mean) * (x - mean)
	}
	return squares / float64(len(values))
}

func percentileOf(p int) func([]float64) float64 {
	return func(sorted []float64) float64 { return sorted[(p*len(sorted)+99)/100-1] }
}

// holds says why a served number is wrong for a truth, or is empty.
func holds(n tidepool.Number, truth, tolerance float64) string {
	rounding := 1e-10 * math.Abs(truth)
	switch {
	case !n.Served:
	case truth < n.Low-rounding || truth > n.High+rounding:
		return fmt.Sprintf("is %v, and truly %.17g", Number(n), truth)
	case n.High-n.Low >= narrowInterval && (n.Value > n.Low*(1+tolerance) || n.Value < n.High*(1-tolerance)):
		return fmt.Sprintf("is %v, which is beyond its tolerance", Number(n))
	}
	return ""
}

// Grade says why an answer is wrong for the routers that its result holds, or is empty.
func (q Question) Grade(a *tidepool.AskAnswer, held []Router) string {
	missed := float64(len(slices.DeleteFunc(slices.Clone(held), func(r Router) bool { return r.Heard })))
	if missed < a.Missed.Low || missed > a.Missed.High {
		return fmt.Sprintf("%v routers missed it, not %v", missed, Number(a.Missed))
	}
	if a.Status == tidepool.StatusTooLarge {
		return ""
	}
	groups := q.group(a, held)
	for _, row := range a.Rows {
		key := q.keyOf(func(by string) *string { return row.By[by] })
		if why := holds(row.Count, float64(len(groups[key])), CountTolerance); why != "" {
			return fmt.Sprintf("the count of %s %s", key, why)
		}
		for _, name := range slices.Sorted(maps.Keys(q.figures)) {
			if why := q.figures[name].grade(row.Figures[name], groups[key], missed > 0); why != "" {
				return fmt.Sprintf("%s of %s %s", name, key, why)
			}
		}
		delete(groups, key)
	}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		if int64(len(groups[key])) > a.Unseen {
			return fmt.Sprintf("%s has %d routers and no row", key, len(groups[key]))
		}
	}
	return q.gradeNaming(a, held)
}

func (q Question) keyOf(value func(by string) *string) string {
	var key strings.Builder
	for _, by := range q.by {
		if key.WriteString("/"); value(by) != nil {
			key.WriteString(*value(by))
		}
	}
	return key.String()
}

func namedIn(a *tidepool.AskAnswer) map[string]bool {
	named := map[string]bool{}
	for _, row := range a.Rows {
		if text := row.By["firmware"]; text != nil && *text != "other" {
			named[*text] = true
		}
	}
	return named
}

func (q Question) group(a *tidepool.AskAnswer, routers []Router) map[string][]Router {
	groups, named := map[string][]Router{}, namedIn(a)
	for _, r := range routers {
		key := q.keyOf(func(by string) *string {
			if text := r.Texts[by]; by != "firmware" || text == "" || named[text] {
				return &text
			}
			return new("other")
		})
		if r.Heard && q.passes(r) {
			groups[key] = append(groups[key], r)
		}
	}
	return groups
}

// gradeNaming allows for the bounds of the counts by which the commonest strings were chosen.
func (q Question) gradeNaming(a *tidepool.AskAnswer, held []Router) string {
	if a.Sampled || !slices.Equal(q.by, []string{"firmware"}) || a.Unseen > 0 {
		return ""
	}
	named, counts, rarest := namedIn(a), map[string]float64{}, 0.0
	for _, r := range held {
		if text := r.Texts["firmware"]; r.Heard && text != "" {
			counts[text]++
		}
	}
	if len(named) >= mostNamed {
		rarest = math.Inf(1)
		for text := range named {
			rarest = min(rarest, counts[text])
		}
	}
	for _, text := range slices.Sorted(maps.Keys(counts)) {
		if !named[text] && counts[text] > rarest*(1+CountTolerance) {
			return fmt.Sprintf("%s has %v routers and is under other, though a string with %v has a row", text, counts[text], rarest)
		}
	}
	return ""
}

func (f askedFigure) valuesOf(routers []Router) (values []float64, listed []tidepool.ListedValue) {
	for _, r := range routers {
		if x, has := r.Numbers[f.field]; has {
			values, listed = append(values, x), append(listed, tidepool.ListedValue{Value: x, Name: r.Name})
		}
	}
	slices.Sort(values)
	return values, listed
}

func (f askedFigure) grade(served tidepool.AskFigure, held []Router, someMissed bool) string {
	values, possible := f.valuesOf(held)
	switch few := len(values) < minGroup; {
	case served.Status == tidepool.StatusNotConverged:
		return ""
	case served.Status == tidepool.StatusMinGroup && few, served.Status == tidepool.StatusNoValues && len(values) == 0:
		return ""
	case served.Status != tidepool.StatusOK || few:
		return fmt.Sprintf("is %q for %d values", served.Status, len(values))
	case f.of != nil:
		return holds(served.Number(), f.of(values), f.tolerance)
	case *served.Exact && someMissed:
		return "is called exact, though routers missed the question"
	}
	return f.gradeList(served, values, possible)
}

func (f askedFigure) gradeList(served tidepool.AskFigure, values []float64, possible []tidepool.ListedValue) string {
	list, sign, length := served.Values, -1.0, -f.length
	if served.Value != nil {
		list = []tidepool.ListedValue{{Value: *served.Value}}
	}
	for _, item := range list {
		i := slices.IndexFunc(possible, func(p tidepool.ListedValue) bool { return p == item || served.Value != nil && p.Value == item.Value })
		if i < 0 {
			return fmt.Sprintf("has %v, which no further router of the group has", item)
		}
		possible = slices.Delete(possible, i, i+1)
	}
	if f.length > 0 {
		sign, length = 1, f.length
		slices.Reverse(values)
	}
	for i, x := range values[:min(length, len(values))] {
		if *served.Exact && (i >= len(list) || sign*x > sign*list[i].Value) {
			return fmt.Sprintf("is called exact, and lacks %v", x)
		}
	}
	return ""
}
