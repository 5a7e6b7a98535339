package cli

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

func number(value, low, high float64) tidepool.Number {
	return tidepool.Number{Value: value, Low: low, High: high, Served: true}
}

func TestFormatNumber(t *testing.T) {
	for want, n := range map[string]tidepool.Number{
		"not converged":  {},
		"0 ± 0":          number(0, 0, 0),
		"4000000 ± 0":    number(4e6, 4e6, 4e6),
		"43.762 ± 0.001": number(43.76210, 43.76209, 43.76211),
		"43.76 ± 0.33":   number(43.76, 43.5, 44.085),
		"-1234568 ± 1":   number(-1234567.8, -1234567.81, -1234567.79),
		"201.0 ± 1.0":    number(201, 200, 202),
	} {
		if got := formatNumber(n); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestPrintedBoundHoldsTheInterval(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		v := rng.NormFloat64() * math.Pow10(rng.IntN(60)-30)
		width := math.Abs(v) * math.Pow10(-rng.IntN(16))
		n := number(v, v-rng.Float64()*width, v+rng.Float64()*width)
		var value, bound float64
		if _, err := fmt.Sscanf(formatNumber(n), "%g ± %g", &value, &bound); err != nil {
			t.Fatal(err)
		}
		if ulps := 1e-15 * math.Abs(v); value-bound > n.Low+ulps || value+bound < n.High-ulps {
			t.Fatalf("%+v is printed as %s", n, formatNumber(n))
		}
	}
}

func TestKeysSortAsPeopleCount(t *testing.T) {
	got := sortedKeys(map[string]bool{"r10": true, "r2": true, "north": true, "99.9": true, "5": true, "25": true})
	if want := []string{"5", "25", "99.9", "north", "r2", "r10"}; !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestASpanWithoutALimitIsPrintedAsOpen(t *testing.T) {
	for want, ends := range map[string][2]float64{"50 or more": {50, 1e100}, "5 or less": {-1e100, 5}, "5 to 50": {5, 50}, "unknown": {-1e100, 1e100}} {
		if got := (scale{factor: 1}).span(tidepool.Span{Low: ends[0], High: ends[1], Served: true}); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAnExactValueIsPrintedWithEveryDigit(t *testing.T) {
	for _, c := range []struct {
		unit mesh.Unit
		x    float64
		want string
	}{
		{"", 1799549579574701, "1.799549579574701e+15"},
		{"s", 0.30000000000000004, "0.30000000000000004 s"},
		{mesh.Fraction, 0.0007, "0.07%"},
		{mesh.Fraction, 0.9999999999999999, "99.99999999999999%"},
	} {
		if got := scaleOf(c.unit).value(c.x); got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}
