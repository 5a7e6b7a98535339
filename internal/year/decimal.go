package year

import "math"

// decimal is a number of five digits in three bytes: a signed mantissa of 18 bits, then a power of ten from -32 to 31.
// A binary float of that size would make a report say 0.0199997 for 0.02.
type decimal uint32

const (
	decimalBytes = 3
	powerBits    = 6
	leastPower   = -32
	digits       = 5
	// largest leaves room for rounding up, and for the distance between two numbers.
	largest = 1e35
)

type rounding int

const (
	down    rounding = -1
	nearest rounding = 0
	up      rounding = 1
)

func decimalOf(x float64, r rounding) decimal {
	power := int(max(leastPower, math.Floor(math.Log10(math.Abs(x)))+1-digits))
	mantissa := int(math.Round(x / math.Pow10(power)))
	if got := scaled(mantissa, power); r == down && got > x || r == up && got < x {
		mantissa += int(r)
	}
	return decimal(mantissa<<powerBits|(power-leastPower)) & (1<<(8*decimalBytes) - 1)
}

func (d decimal) float() float64 {
	signed := int32(d) << 8 >> 8
	return scaled(int(signed>>powerBits), int(signed&(1<<powerBits-1))+leastPower)
}

// scaled divides for a negative power, since a tenth has no exact float.
func scaled(mantissa, power int) float64 {
	if power < 0 {
		return float64(mantissa) / math.Pow10(-power)
	}
	return float64(mantissa) * math.Pow10(power)
}

func rounded(x float64, r rounding) float64 { return decimalOf(x, r).float() }

func (d decimal) appendTo(raw []byte) []byte { return append(raw, byte(d>>16), byte(d>>8), byte(d)) }

func decimalAt(raw []byte) decimal { return decimal(raw[0])<<16 | decimal(raw[1])<<8 | decimal(raw[2]) }
