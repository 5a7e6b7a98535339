package history

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"slices"

	"tidepool.example/tidepool"
)

// extent holds a mean in all the answers of a step: the least and the most, each as the upper half of a
// float32 that is rounded outward, which is within 0.8%. The zero extent is of no served answer.
type extent [2]uint16

const droppedBits = 16

func extentOf(n tidepool.Number) extent {
	if n = figureOf(n).number(); !n.Served {
		return extent{}
	}
	return extent{shorten(n.Low, n.Low < 0), shorten(n.High, n.High > 0)}
}

// shorten inverts the bits, so that 0 is not in the zero extent.
func shorten(x float64, awayFromZero bool) uint16 {
	bits := math.Float32bits(float32(x))
	if awayFromZero {
		bits += 1<<droppedBits - 1
	}
	return ^uint16(bits >> droppedBits)
}

func (e extent) span() tidepool.Span {
	if e == (extent{}) {
		return tidepool.Span{}
	}
	end := func(i int) float64 { return float64(math.Float32frombits(uint32(^e[i]) << droppedBits)) }
	return tidepool.Span{Low: end(0), High: end(1), Served: true}
}

func (e extent) joined(other extent) extent {
	a, b := e.span(), other.span()
	if b.Served && (!a.Served || b.Low < a.Low) {
		e[0] = other[0]
	}
	if b.Served && (!a.Served || b.High > a.High) {
		e[1] = other[1]
	}
	return e
}

// extents has one for each of a layout's means, or none if no answer of the step lay beyond the point's own.
type extents []extent

func (e extents) MarshalText() ([]byte, error) {
	raw, err := binary.Append(nil, binary.BigEndian, []extent(e))
	return base64.StdEncoding.AppendEncode(nil, raw), err
}

func (e *extents) UnmarshalText(text []byte) error {
	raw, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	*e = make(extents, len(raw)/binary.Size(extent{}))
	_, err = binary.Decode(raw, binary.BigEndian, []extent(*e))
	return err
}

func (e extents) rearranged(from, to *layout) extents {
	if len(e) == 0 {
		return nil
	}
	return rearrange(e, from.means(), to.means())
}

// means lists the means that a point has: over all routers, and in groups.
func (l *layout) means() (means []measure) {
	for _, m := range l.Measures {
		if overall := m.By == ""; overall == m.Sum { // a field's sum stands for its mean, which is not among the figures
			m.Sum = false
			means = append(means, m)
		}
	}
	return means
}

// mean is zero if the point lacks the field.
func (p point) mean(field string) tidepool.Mean {
	if i := slices.IndexFunc(p.Means, func(m tidepool.Mean) bool { return m.Field == field }); i >= 0 {
		return p.Means[i]
	}
	return tidepool.Mean{}
}

// ownExtents are those of the point's own answer.
func (p point) ownExtents() (own extents) {
	for _, m := range p.of.means() {
		n := p.mean(m.Field).Mean
		if m.By != "" {
			n = p.Figures.of(m, p.of.Measures).number()
		}
		own = append(own, extentOf(n))
	}
	return own
}

func (p point) stepExtents() extents {
	if len(p.Extents) > 0 {
		return p.Extents
	}
	return p.ownExtents()
}

// extentsWith widens the point's extents by those of another of its step, where that has the same unit.
func (p point) extentsWith(other point) extents {
	all, theirs := slices.Clone(p.stepExtents()), other.stepExtents()
	if other.of != p.of {
		theirs = theirs.rearranged(other.of, p.of)
	}
	for i, m := range p.of.means() {
		if i < len(theirs) && p.mean(m.Field).Unit == other.mean(m.Field).Unit {
			all[i] = all[i].joined(theirs[i])
		}
	}
	if slices.Equal(all, p.ownExtents()) {
		return nil
	}
	return all
}

// rangeOf is nil unless another answer of the step lay beyond the point's own mean.
func (p point) rangeOf(m measure, own tidepool.Number) *tidepool.Span {
	if len(p.Extents) == 0 {
		return nil
	}
	i := slices.Index(p.of.means(), m)
	if i < 0 || p.Extents[i] == (extent{}) || p.Extents[i] == extentOf(own) {
		return nil
	}
	return new(p.Extents[i].span())
}
