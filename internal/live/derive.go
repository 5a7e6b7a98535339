package live

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/pick"
)

// lull is a cause of a missing value that needs no mending.
type lull string

func (l lull) Error() string { return string(l) }

const (
	errUnread  lull = "it has not been read yet"
	errOneRead lull = "a rate needs another reading"
)

const (
	// exactDigits hides the rounding of a few operations, so that 0.1 * 3 is not above a maximum of 0.3.
	exactDigits = 15
	// rateDigits is more than the time between two replies is known to.
	rateDigits = 6
)

// term is one selector of a field, with the counters that it matched last.
type term struct {
	pick.Selector
	counters map[uint64]counter
}

// derive works out a field's value from what its terms found: the first is its Value, and the rest its Over.
func derive(f mesh.LiveField, terms []term, found []pick.Found, at time.Duration) (string, error) {
	if f.IsPlain() {
		if err := checkCount(f, f.Value, found[0]); err != nil {
			return "", err
		}
		return textOf(f.Value, found[0].Matches[0])
	}
	numbers := make([]float64, len(terms))
	var firstErr error
	for i := range terms { // all of them, so that their counters keep in step
		var err error
		if numbers[i], err = terms[i].number(f, found[i], at); firstErr == nil || isLull(firstErr) && err != nil {
			firstErr = err
		}
	}
	if firstErr != nil {
		return "", firstErr
	}
	x := numbers[0]
	if len(f.Over) > 0 {
		whole := sum(numbers[1:])
		if whole == 0 {
			return "", lull("what it is divided by is 0")
		}
		x /= whole
	}
	digits := exactDigits
	if f.Rate {
		digits = rateDigits
	}
	return strconv.FormatFloat(x/f.Divisor*f.Times+f.Plus, 'g', digits, 64), nil
}

func isLull(err error) bool {
	_, is := errors.AsType[lull](err)
	return is
}

func checkCount(f mesh.LiveField, s pick.Selector, found pick.Found) error {
	switch n := len(found.Matches); {
	case n == 0 && !found.Vacant:
		return fmt.Errorf("the reply lacks %s", s)
	case n == 0 && f.Combine != mesh.CombineSum && f.Combine != mesh.CombineCount:
		return lull(fmt.Sprintf("%s has no values at present", s))
	case n > 1 && f.Combine == mesh.CombineNone:
		return fmt.Errorf("%s matches %d values; narrow it, or say how to combine them", s, n)
	}
	return nil
}

func textOf(s pick.Selector, m pick.Match) (string, error) {
	if m.Shape != pick.Value {
		return "", fmt.Errorf("%s is %s", s, m.Shape)
	}
	return m.Text, nil
}

// number combines a term's matches. Each counter has a rate of its own, so that a station which leaves is no reset of their sum.
func (t *term) number(f mesh.LiveField, found pick.Found, at time.Duration) (float64, error) {
	before := t.counters
	t.counters = nil
	if err := checkCount(f, t, found); err != nil {
		return 0, err
	}
	if f.Combine == mesh.CombineCount {
		return float64(len(found.Matches)), nil
	}
	values := make([]float64, len(found.Matches))
	for i, m := range found.Matches {
		text, err := textOf(t, m)
		if err != nil {
			return 0, err
		}
		values[i], err = strconv.ParseFloat(mesh.Numeral(strings.TrimSpace(text)), 64)
		if err != nil || math.IsNaN(values[i]) || math.IsInf(values[i], 0) {
			return 0, fmt.Errorf("%s is %.40q, which is no number", t, text)
		}
	}
	if f.Rate && len(values) > 0 {
		if values = t.rates(before, found.Matches, values, at); len(values) == 0 {
			return 0, errOneRead
		}
	}
	return combined(f.Combine, values), nil
}

// rates leaves out the counters that have none yet.
func (t *term) rates(before map[uint64]counter, matches []pick.Match, values []float64, at time.Duration) (rates []float64) {
	t.counters = make(map[uint64]counter, len(matches))
	for i, m := range matches {
		c := counter{value: values[i], at: at}
		if last, known := before[m.Key]; known {
			c = last.next(values[i], at)
		}
		if t.counters[m.Key] = c; c.basis != noRate {
			rates = append(rates, c.rate)
		}
	}
	return rates
}

func combined(how mesh.Combine, values []float64) float64 {
	switch how {
	case mesh.CombineMean:
		return sum(values) / float64(len(values))
	case mesh.CombineLeast:
		return slices.Min(values)
	case mesh.CombineMost:
		return slices.Max(values)
	default:
		return sum(values)
	}
}

func sum(values []float64) (total float64) {
	for _, x := range values {
		total += x
	}
	return total
}
