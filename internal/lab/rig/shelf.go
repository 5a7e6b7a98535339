package rig

import (
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"

	"tidepool.example/tidepool/internal/lab/check"
)

// shelf holds the distinct answers that a machine has seen, without loss, in some 500 bytes
// each once zipped. As served, one is 15 KB, most of it the same as in the one before.
type shelf struct {
	// Shapes are answers with every number refused. Nearly all answers share one.
	Shapes  []json.RawMessage `json:"shapes"`
	Answers []shelved         `json:"list"`

	values []int64 // the codes of the newest answer's values; nil until an answer is added
}

// shelved is one answer. Its lists follow the order of mapNumbers.
type shelved struct {
	Epoch  check.Epoch `json:"epoch"`
	Scope  check.Scope `json:"scope"`
	Shape  int         `json:"shape"`
	Covers *bool       `json:"covers,omitempty"`
	// Values holds each value's code minus that in the answer before, unless Fresh.
	Fresh  bool    `json:"fresh,omitempty"`
	Values []int64 `json:"values"`
	// Lows and Highs hold each bound's code minus its value's.
	Lows  []int64 `json:"lows"`
	Highs []int64 `json:"highs"`
}

// add shelves an answer and returns its place.
func (s *shelf) add(a *check.Answer) int {
	entry := shelved{Epoch: a.Epoch, Scope: a.Scope, Covers: a.CoversThisRouter}
	var values []int64
	shape := mapNumbers(a, func(n check.Number) check.Number {
		if !n.Served {
			n = check.Number{Value: math.NaN(), Low: math.NaN(), High: math.NaN()}
		}
		value := encode(n.Value)
		values = append(values, value)
		entry.Lows = append(entry.Lows, encode(n.Low)-value)
		entry.Highs = append(entry.Highs, encode(n.High)-value)
		return check.Number{}
	})
	entry.Shape = s.placeOf(shape)
	entry.Values, entry.Fresh = slices.Clone(values), len(values) != len(s.values)
	if !entry.Fresh {
		for i, before := range s.values {
			entry.Values[i] -= before
		}
	}
	s.values = values
	s.Answers = append(s.Answers, entry)
	return len(s.Answers) - 1
}

func (s *shelf) placeOf(shape *check.Answer) int {
	text, _ := json.Marshal(shape) // it holds no float
	place := slices.IndexFunc(s.Shapes, func(known json.RawMessage) bool { return slices.Equal(known, text) })
	if place < 0 {
		place, s.Shapes = len(s.Shapes), append(s.Shapes, text)
	}
	return place
}

var errDamagedShelf = errors.New("a stored answer is damaged")

// unpack returns every answer. Those that are equal to one in known are shared, and the others added to it.
func (s *shelf) unpack(known map[string]*check.Answer) ([]*check.Answer, error) {
	var answers []*check.Answer
	var before []int64
	for _, entry := range s.Answers {
		n := len(entry.Values)
		if entry.Shape < 0 || entry.Shape >= len(s.Shapes) || len(entry.Lows) != n || len(entry.Highs) != n ||
			!entry.Fresh && len(before) != n {
			return nil, errDamagedShelf
		}
		entry.Values = slices.Clone(entry.Values)
		for i := 0; i < n && !entry.Fresh; i++ {
			entry.Values[i] += before[i]
		}
		before = entry.Values
		shape := s.Shapes[entry.Shape]
		entry.Fresh, entry.Shape = true, 0
		numbers, _ := json.Marshal(entry) // it holds no float
		key := string(numbers) + string(shape)
		if known[key] == nil {
			answer, err := entry.fill(shape)
			if err != nil {
				return nil, err
			}
			known[key] = answer
		}
		answers = append(answers, known[key])
	}
	return answers, nil
}

// fill puts the numbers of a Fresh entry into its shape.
func (e shelved) fill(text json.RawMessage) (*check.Answer, error) {
	var shape check.Answer
	if err := json.Unmarshal(text, &shape); err != nil {
		return nil, err
	}
	i := -1
	answer := mapNumbers(&shape, func(check.Number) check.Number {
		if i++; i >= len(e.Values) || math.IsNaN(decode(e.Values[i])) {
			return check.Number{}
		}
		code := e.Values[i]
		return check.Number{Value: decode(code), Low: decode(code + e.Lows[i]), High: decode(code + e.Highs[i]), Served: true}
	})
	if i+1 != len(e.Values) {
		return nil, errDamagedShelf
	}
	answer.Epoch, answer.Scope, answer.CoversThisRouter = e.Epoch, e.Scope, e.Covers
	return answer, nil
}

// mapNumbers copies an answer's figures through f, in an order that depends only on their names.
func mapNumbers(a *check.Answer, f func(check.Number) check.Number) *check.Answer {
	bins := func(numbers []check.Number) []check.Number {
		out := slices.Clone(numbers)
		for i, n := range numbers {
			out[i] = f(n)
		}
		return out
	}
	return &check.Answer{
		Count: f(a.Count),
		Fields: mapSorted(a.Fields, func(x check.Field) check.Field {
			return check.Field{Count: f(x.Count), Mean: f(x.Mean), Sum: f(x.Sum), Variance: f(x.Variance), Fractions: mapSorted(x.Fractions, f)}
		}),
		Models: mapSorted(a.Models, func(m check.Model) check.Model {
			return check.Model{
				ClassCounts: mapSorted(m.ClassCounts, f),
				FeatureCounts: mapSorted(m.FeatureCounts, func(byClass map[string][]check.Number) map[string][]check.Number {
					return mapSorted(byClass, bins)
				}),
			}
		}),
	}
}

func mapSorted[V any](in map[string]V, f func(V) V) map[string]V {
	out := maps.Clone(in)
	for _, key := range slices.Sorted(maps.Keys(in)) {
		out[key] = f(in[key])
	}
	return out
}

// Codes are chosen so that near numbers have near codes. A count's code is itself. Any other
// number's is its bits, shifted so that the counts take the place of NaNs, which JSON cannot carry.
const (
	maxCountCode = 1 << 40
	codeShift    = 0x7FFC << 48
)

func encode(x float64) int64 {
	if !math.Signbit(x) && x < maxCountCode && x == math.Trunc(x) {
		return int64(x)
	}
	return int64(math.Float64bits(x)) - codeShift
}

func decode(code int64) float64 {
	if code >= 0 && code < maxCountCode {
		return float64(code)
	}
	return math.Float64frombits(uint64(code + codeShift))
}
