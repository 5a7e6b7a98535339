package history

import (
	"encoding/binary"
	"math"
	"slices"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// maxMeasures holds the eight sums, and two fields' means and sums for 16 regions.
const maxMeasures = maxMeans + 64

// measure is a number field's sum, percentile or trimmed mean over all routers, or its mean or sum within one group.
type measure struct {
	Field string `json:"field"`
	By    string `json:"by,omitempty"`
	Group string `json:"group,omitempty"`
	Sum   bool   `json:"sum,omitempty"`
	// Percentile is in decimal.
	Percentile string `json:"percentile,omitempty"`
	Trimmed    bool   `json:"trimmed,omitempty"`
}

// maxSketched leaves room for the means of two fields in 16 regions.
const maxSketched = 16

func sketchedMeasures(fields []*mesh.Field) (measures []measure) {
	for _, f := range fields {
		for _, p := range f.SketchedPercentiles() {
			measures = append(measures, measure{Field: f.Name, Percentile: mesh.Number(p).String()})
		}
		if f.Trim > 0 {
			measures = append(measures, measure{Field: f.Name, Trimmed: true})
		}
	}
	return measures
}

func numbersOf(q *mesh.Questions) []*mesh.Field {
	return slices.DeleteFunc(slices.Clone(q.Fields), func(f *mesh.Field) bool { return f.Kind != mesh.KindNumber })
}

// keptNumbers are the number fields that the history has room for.
func keptNumbers(q *mesh.Questions) []*mesh.Field {
	fields := numbersOf(q)
	return fields[:min(len(fields), maxMeans)]
}

// measuresOf lists what is kept: the sums, percentiles and trimmed means, then each breakdown that fits whole, means before sums and regions first.
func measuresOf(q *mesh.Questions) (measures []measure) {
	fields := keptNumbers(q)
	for _, f := range fields {
		measures = append(measures, measure{Field: f.Name, Sum: true})
	}
	sketched := sketchedMeasures(fields)
	measures = append(measures, sketched[:min(len(sketched), maxSketched)]...)
	for _, sum := range []bool{false, true} {
		for _, by := range categoriesOf(q) {
			for _, f := range fields {
				if !slices.Contains(f.By, by.Name) || len(measures)+len(by.Values) > maxMeasures {
					continue
				}
				for _, group := range by.Values {
					measures = append(measures, measure{Field: f.Name, By: by.Name, Group: group, Sum: sum})
				}
			}
		}
	}
	return measures
}

func (m measure) in(answer *tidepool.Answer) tidepool.Number {
	figures := answer.Fields[m.Field]
	if m.By != "" {
		if routers := routersWith(answer.Fields[m.By], m.Group); m.Sum && routers.Served && routers.High == 0 {
			return routers // an answer gives no sum for a group without routers
		}
		figures = figures.By[m.By][m.Group]
	}
	n := figures.Mean
	switch {
	case m.Sum:
		n = figures.Sum
	case m.Trimmed:
		n = figures.TrimmedMean
	case m.Percentile != "":
		return figures.Percentiles[m.Percentile].Number()
	}
	if n == nil {
		return tidepool.Number{}
	}
	return *n
}

// figure is a Number as three float32s, with its bounds rounded outward. The zero figure was not served.
type figure [figureBytes]byte

const figureBytes = 12

func figureOf(n tidepool.Number) (f figure) {
	// A float32 holds these sizes to seven digits, which leaves the tolerance as it was.
	if size := max(-n.Low, n.High); !n.Served || size > 1e38 || size != 0 && size < 1e-30 {
		return f
	}
	low, high := float32(n.Low), float32(n.High)
	if float64(low) > n.Low {
		low = math.Nextafter32(low, -math.MaxFloat32)
	}
	if float64(high) < n.High {
		high = math.Nextafter32(high, math.MaxFloat32)
	}
	for i, x := range []float32{float32(n.Value), low, high} {
		binary.BigEndian.PutUint32(f[4*i:], ^math.Float32bits(x)) // inverted, so that 0 is not the zero figure
	}
	return f
}

func (f figure) number() tidepool.Number {
	if f == (figure{}) {
		return tidepool.Number{}
	}
	at := func(i int) float64 { return float64(math.Float32frombits(^binary.BigEndian.Uint32(f[4*i:]))) }
	return tidepool.Number{Value: at(0), Low: at(1), High: at(2), Served: true}
}

// figures holds one figure for each measure. As bytes, it is saved in half the room that numbers would take.
type figures []byte

func figuresOf(answer *tidepool.Answer, measures []measure) figures {
	out := make(figures, 0, figureBytes*len(measures))
	for _, m := range measures {
		f := figureOf(m.in(answer))
		out = append(out, f[:]...)
	}
	return out
}

// of returns the zero figure for a measure that is not kept.
func (f figures) of(m measure, measures []measure) figure {
	if i := slices.Index(measures, m); i >= 0 {
		return figure(f[i*figureBytes:])
	}
	return figure{}
}

func (f figures) rearranged(from, to []measure) figures {
	out := make(figures, 0, figureBytes*len(to))
	for _, m := range to {
		kept := f.of(m, from)
		out = append(out, kept[:]...)
	}
	return out
}

// sum is nil if the sum was refused or is not kept.
func (f figures) sum(m measure, measures []measure) *tidepool.Number {
	m.Sum = true
	if n := f.of(m, measures).number(); n.Served {
		return &n
	}
	return nil
}

// sketched is nil if none of the field's percentiles and trimmed mean was served and kept.
func (f figures) sketched(field string, measures []measure) *tidepool.Sketched {
	s := tidepool.Sketched{Percentiles: map[string]tidepool.Number{}, TrimmedMean: f.of(measure{Field: field, Trimmed: true}, measures).number()}
	for i, m := range measures {
		if n := figure(f[i*figureBytes:]).number(); m.Field == field && m.Percentile != "" && n.Served {
			s.Percentiles[m.Percentile] = n
		}
	}
	if len(s.Percentiles) == 0 && !s.TrimmedMean.Served {
		return nil
	}
	return &s
}
