package tally

import (
	"testing"

	"tidepool.example/tidepool/internal/mesh"
)

func TestVerdictsClaimNoMoreThanTheRankProves(t *testing.T) {
	for _, c := range []struct {
		low, high     float64
		lower         string
		verdict, text string
	}{
		{0.9, 1, "slower", "slower than almost all in north", "slower than 90–100%"},
		{0.7, 0.8, "slower", "slower than most in north", "slower than 70–80%"},
		{0.51, 0.58, "slower", "typical of routers in north", "slower than 51–58%"},
		{0, 0.8, "", "in the same range as many in north", "higher than 20–100%"},
		{0.35, 0.79, "", "typical of routers in north", "lower than 35–79%"},
		{0, 0.5, "slower", "faster than at least half in north", "faster than 50–100%"},
		{0.5, 1, "better", "better than at least half in north", "better than 50–100%"},
		{0.2, 0.3, "quieter", "higher than most in north", "higher than 70–80%"},
		{0.012, 0.048, "slower", "faster than almost all in north", "faster than 95–99%"},
	} {
		verdict, text := rankInWords(Rank{Group: "north", Higher: Span{Low: c.low, High: c.high}}, &mesh.Field{Lower: c.lower}, "north", false)
		if verdict != c.verdict || text != c.text+" of routers in north" {
			t.Errorf("%v to %v: %q, %q", c.low, c.high, verdict, text)
		}
	}
}
