package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

const notConverged = "not converged"

// formatNumber writes "value ± bound" in at most about six digits. The bound is rounded
// up and also covers the rounding of the value, so the truth lies within what is printed.
func formatNumber(n tidepool.Number) string {
	if !n.Served {
		return notConverged
	}
	if n.Low == n.High && n.Value == math.Round(n.Value) && math.Abs(n.Value) < 1e15 {
		return strconv.FormatFloat(n.Value, 'f', 0, 64) + " ± 0"
	}
	// place is the power of ten of the last digit shown: the bound's second digit, or the value's fifth.
	place := magnitude(max(n.High-n.Value, n.Value-n.Low)) - 1
	place = max(place, min(magnitude(n.Value)-4, 0), magnitude(n.Value)-14, -300)
	unit := math.Pow10(place)
	value := math.Round(n.Value/unit) * unit
	bound := math.Ceil(max(n.High-value, value-n.Low)/unit) * unit
	if place < -9 || magnitude(value) > 14 {
		return fmt.Sprintf("%.*g ± %.3g", max(1, magnitude(value)-place+1), value, bound)
	}
	return fmt.Sprintf("%.*f ± %.*f", max(0, -place), value, max(0, -place), bound)
}

// magnitude is the power of ten of x's first digit.
func magnitude(x float64) int { return int(math.Floor(max(math.Log10(math.Abs(x)), -400))) }

func formatPercent(n tidepool.Number) string { return scaleOf(mesh.Fraction).figure(n) }

// scale writes numbers for people, with their unit. That must come from the same revision as they do.
type scale struct {
	factor float64
	unit   string
}

func scaleOf(u mesh.Unit) scale {
	factor, shown := u.ForPeople()
	return scale{factor, shown}
}

// underTitle leaves out a unit that a title has named. Scaled numbers keep theirs.
func (s scale) underTitle() scale {
	if s.factor == 1 {
		s.unit = ""
	}
	return s
}

// squared is the scale of a variance.
func (s scale) squared() scale {
	if len(s.unit) > 1 {
		s.unit = "(" + s.unit + ")"
	}
	if s.unit != "" {
		s.unit += "²"
	}
	return scale{s.factor * s.factor, s.unit}
}

func (s scale) suffix() string {
	if s.unit == "" || s.factor != 1 {
		return s.unit
	}
	return " " + s.unit
}

// number moves the decimal point, since multiplying would change the last digits, as in 0.0007 × 100.
func (s scale) number(x float64) mesh.Value {
	x, _ = strconv.ParseFloat(fmt.Sprintf("%se%.0f", strconv.FormatFloat(x, 'f', -1, 64), math.Log10(s.factor)), 64) // what was formatted parses
	return mesh.Number(x)
}

func (s scale) value(x float64) string { return s.number(x).String() + s.suffix() }

func (s scale) bounded(n tidepool.Number) string {
	n.Value, n.Low, n.High = s.factor*n.Value, s.factor*n.Low, s.factor*n.High
	return formatNumber(n)
}

func (s scale) figure(n tidepool.Number) string {
	if !n.Served || s.unit == "" {
		return formatNumber(n)
	}
	return s.bounded(n) + " " + s.unit
}

func (s scale) span(span tidepool.Span) string {
	if !span.Served {
		return notConverged
	}
	if span.HasValue {
		return s.bounded(span.Number()) + s.suffix()
	}
	switch noLow, noHigh := span.Low <= -mesh.MaxMagnitude, span.High >= mesh.MaxMagnitude; {
	case noLow && noHigh:
		return "unknown"
	case noHigh:
		return s.value(span.Low) + " or more"
	case noLow:
		return s.value(span.High) + " or less"
	}
	return fmt.Sprintf("%s to %s", s.number(span.Low), s.value(span.High))
}

// beyond says what a percentile means, from its nearer end.
func beyond(percentile string, f *mesh.Field) string {
	share, err := strconv.ParseFloat(percentile, 64)
	if err != nil || f == nil {
		return ""
	}
	word, opposite := f.Comparatives()
	if share > 50 {
		share, word = 100-share, opposite
	}
	return fmt.Sprintf("; up to %.4g%% are %s", share, word)
}

// formatRouters writes the whole numbers that a count lies between.
func formatRouters(low, high float64) string {
	if low, high = max(0, math.Floor(low)), max(0, math.Ceil(high)); low < high {
		return fmt.Sprintf("%.0f–%.0f", low, high)
	}
	return fmt.Sprintf("%.0f", low)
}

func formatTime(t time.Time) string { return t.UTC().Format(time.DateTime) + " UTC" }

func formatBytes(n float64) string {
	for _, unit := range []string{"B", "kB", "MB"} {
		if n < 999.5 {
			return fmt.Sprintf("%.3g %s", n, unit)
		}
		n /= 1000
	}
	return fmt.Sprintf("%.1f GB", n)
}

func newTable(w io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(w, 0, 0, 2, ' ', 0) }

// sortedKeys orders names as people do: "r2" before "r10", "5" before "25".
func sortedKeys[V any](m map[string]V) []string {
	split := func(s string) (string, float64) {
		for i := range s {
			if s[i] < '0' || s[i] > '9' {
				continue
			}
			if n, err := strconv.ParseFloat(s[i:], 64); err == nil {
				return s[:i], n
			}
		}
		return s, 0
	}
	return slices.SortedFunc(maps.Keys(m), func(a, b string) int {
		aText, aNumber := split(a)
		bText, bNumber := split(b)
		return cmp.Or(cmp.Compare(aText, bText), cmp.Compare(aNumber, bNumber), cmp.Compare(a, b))
	})
}
