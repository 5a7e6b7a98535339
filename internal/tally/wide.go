package tally

import "math"

// wide is a sum with about twice a float's precision: high is what plain arithmetic gives, and low what that has rounded away.
// Plain sums of squares would lose the variance of values that lie close together, such as Unix times.
type wide struct{ high, low float64 }

func (a wide) value() float64 { return a.high + a.low }

func (a wide) plus(b wide) wide {
	sum := a.high + b.high
	part := sum - a.high
	return wide{sum, (a.high - (sum - part)) + (b.high - part) + (a.low + b.low)}
}

// times gives the same bits on every processor: the conversions forbid fused multiply-adds.
func (a wide) times(x float64) wide {
	p := float64(a.high * x)
	return wide{p, math.FMA(a.high, x, -p) + float64(a.low*x)}
}

// signed multiplies by +1 or -1.
func (a wide) signed(sign float64) wide { return wide{sign * a.high, sign * a.low} }
