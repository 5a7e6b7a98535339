package check

import (
	"math"
	"slices"
	"strconv"

	"gonum.org/v1/gonum/stat"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// Extras are the figures that a scenario's "figures" adds. They are graded against each set of nodes that may explain an answer.

// Regression is a linear model's fit.
type Regression struct {
	Intercept    Number            `json:"intercept"`
	Coefficients map[string]Number `json:"coefficients"`
	R2           Number            `json:"r2"`
}

// extra says how to read one such figure from an answer, and how to work it out.
type extra struct {
	name string
	// relative is set if the figure must be within CountTolerance. The tolerance of a fit depends on the data, and is not graded.
	relative bool
	read     func(*Answer) Number
	truth    func(*sample) interval
}

// sample holds each field's values in order, and those of the records that have both.
type sample struct{ sorted, paired [numberFields][]float64 }

func sampleOf(records []scenario.Record) *sample {
	s := &sample{}
	for _, r := range records {
		for field, v := range valuesOf(r) {
			if !math.IsNaN(v) {
				s.sorted[field] = append(s.sorted[field], v)
			}
			if !math.IsNaN(r.UplinkMbps + r.Loss) {
				s.paired[field] = append(s.paired[field], v)
			}
		}
	}
	for _, values := range s.sorted {
		slices.Sort(values)
	}
	return s
}

var percentiles = []int{scenario.LowPercentile, 50, scenario.HighPercentile}

var extras = slices.Concat(sketchedExtras(0), sketchedExtras(1), fitExtras())

func sketchedExtras(field int) []extra {
	name := fieldNames[field]
	all := []extra{{
		"the trimmed mean of " + name, true,
		func(a *Answer) Number { return a.Fields[name].TrimmedMean },
		func(s *sample) interval {
			values := s.sorted[field]
			out := len(values) * scenario.Trim / 100
			return about(stat.Mean(values[out:len(values)-out], nil), 0)
		},
	}}
	for _, p := range percentiles {
		key := strconv.Itoa(p)
		all = append(all, extra{
			"percentile " + key + " of " + name, true,
			func(a *Answer) Number { return a.Fields[name].Percentiles[key] },
			func(s *sample) interval {
				values := s.sorted[field]
				if len(values) == 0 {
					return noValue
				}
				x := values[(p*len(values)+99)/100-1]
				return interval{x, x}
			},
		})
	}
	return all
}

func fitExtras() (all []extra) {
	for i, name := range []string{"the fit's intercept", "the fit's slope", "the fit's R²"} {
		all = append(all, extra{
			name, false,
			func(a *Answer) Number {
				fit := a.Regressions[scenario.RegressionName]
				return [...]Number{fit.Intercept, fit.Coefficients[fieldNames[1]], fit.R2}[i]
			},
			func(s *sample) interval {
				y, x := s.paired[0], s.paired[1]
				if len(x) < 2 {
					return noValue
				}
				intercept, slope := stat.LinearRegression(x, y, nil, false)
				size := stat.Mean(y, nil)
				return [...]interval{about(intercept, size), about(slope, size/stat.StdDev(x, nil)), about(stat.RSquared(x, y, nil, intercept, slope), 1)}[i]
			},
		})
	}
	return all
}

// about allows for the checker's own rounding, in sums of some size.
func about(x, size float64) interval {
	if rounding := 1e-12 * (math.Abs(x) + size); rounding < math.Inf(1) {
		return interval{x - rounding, x + rounding}
	}
	return noValue
}

// extra is the truth of one of the extras. While blurs are open, that may be anything.
func (t *truth) extra(index int) interval {
	if !t.sure.keepsRecords || len(t.open[0])+len(t.open[1]) > 0 {
		return interval{math.Inf(-1), math.Inf(1)}
	}
	if t.sample == nil {
		t.sample = sampleOf(t.sure.records)
	}
	return extras[index].truth(t.sample)
}
