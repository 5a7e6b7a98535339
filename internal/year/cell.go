package year

import (
	"math"

	"tidepool.example/tidepool"
)

// cell is one series over some answers. The zero cell is of none.
type cell struct {
	seconds         float64
	lowest, highest float64
	// The true mean lies within doubt of mean.
	mean, doubt float64
}

// cellBytes holds five decimals.
const cellBytes = 5 * decimalBytes

func cellOf(n tidepool.Number, seconds float64) cell {
	if !n.Served || max(-n.Low, n.High) > largest {
		return cell{}
	}
	return cell{seconds, n.Low, n.High, n.Value, max(n.High-n.Value, n.Value-n.Low)}
}

// joined moves the mean by a part of a difference, so that a figure which never changes stays exact.
func (c cell) joined(other cell) cell {
	switch {
	case other.seconds == 0:
		return c
	case c.seconds == 0:
		return other
	}
	part := other.seconds / (c.seconds + other.seconds)
	return cell{
		seconds: c.seconds + other.seconds, lowest: min(c.lowest, other.lowest), highest: max(c.highest, other.highest),
		mean: c.mean + part*(other.mean-c.mean), doubt: c.doubt + part*(other.doubt-c.doubt),
	}
}

// appendTo adds the mean's rounding to its doubt.
func (c cell) appendTo(raw []byte) []byte {
	mean := decimalOf(c.mean, nearest)
	for _, d := range [...]decimal{
		decimalOf(c.seconds, nearest), decimalOf(c.lowest, down), decimalOf(c.highest, up),
		mean, decimalOf(c.doubt+math.Abs(c.mean-mean.float()), up),
	} {
		raw = d.appendTo(raw)
	}
	return raw
}

// cells are those of a step, in the order of the month's series. It lacks the ones that were added later.
type cells []byte

func (c cells) at(series int) cell {
	if len(c) < (series+1)*cellBytes {
		return cell{}
	}
	part := func(i int) float64 { return decimalAt(c[series*cellBytes+i*decimalBytes:]).float() }
	return cell{part(0), part(1), part(2), part(3), part(4)}
}

// summary is nil for a cell of no answer.
func (c cell) summary(answeredSeconds float64) *tidepool.Summary {
	if c.seconds == 0 {
		return nil
	}
	// Times are kept to five digits too, so the weight of each step is in doubt by a few parts in 100,000.
	doubt := c.doubt + (c.highest-c.lowest)*weightDoubt
	lowest, highest := rounded(c.lowest, down), rounded(c.highest, up)
	mean := tidepool.Number{Value: rounded(c.mean, nearest), Low: max(lowest, rounded(c.mean-doubt, down)), High: min(highest, rounded(c.mean+doubt, up)), Served: true}
	const shareSteps = 1000
	return &tidepool.Summary{Lowest: lowest, Mean: mean, Highest: highest, Share: min(1, math.Round(shareSteps*c.seconds/answeredSeconds)/shareSteps)}
}

const weightDoubt = 1e-4
