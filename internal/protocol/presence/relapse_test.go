package presence

import "testing"

func TestOnlyASilenceAfterCompanyInTheEpochIsARelapse(t *testing.T) {
	const calm, elected = "aaaaaaaaaaaaaa", "aaaaaaabbbbbbb"
	for _, c := range []struct {
		name, measure, router string
		want                  Slots
	}{
		{"a blackout", calm, "aaaaaaa--aaaaa", 0b11 << 7},
		{"a search, and then a blackout", calm, "-----a~=aaaaaa", 1 << 7},
		{"a search that began with the epoch", calm, "aaaa------aaaa", 0},
		{"company on another side", calm, "----bbb--aaaaa", 0},
		{"a silence since the winner failed", elected, "aaaaaaa--bbbbb", 0},
	} {
		own, measure := history(c.router), history(c.measure)
		if got := Relapses(&own, &measure); got != c.want {
			t.Errorf("%s: got %014b, want %014b", c.name, got, c.want)
		}
	}
}
