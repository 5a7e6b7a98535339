package protocol

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/scope"
)

func TestWhichResultsMissHardlyAnybody(t *testing.T) {
	after := func(most, before, count uint32) Memory {
		return Memory{Most: scope.Size{Routers: most}, Before: before, Count: count}
	}
	for name, c := range map[string]struct {
		result, own Memory
		want        bool
	}{
		"one of 40":                       {after(40, 40, 39), Memory{Count: 40}, false},
		"one that has counted itself":     {after(40, 39, 39), Memory{Count: 1, Usual: 40}, false},
		"two of 40":                       {after(40, 40, 38), Memory{Count: 40}, false},
		"two, as a third comes back":      {after(40, 39, 38), Memory{Count: 39}, false},
		"five, and four unknown joiners":  {after(7, 2, 6), Memory{Count: 7}, false},
		"50 of 10,000":                    {after(10_020, 10_000, 9950), Memory{Count: 10_000}, true},
		"90, which noise may have shrunk": {after(10_020, 10_000, 9910), Memory{Count: 10_000}, false},
		"none of a majority":              {after(10_000, 7000, 7000), Memory{Count: 7000, Usual: 10_000}, true},
		"the router's own minority":       {after(10_000, 7000, 7000), Memory{Count: 3000, Usual: 10_000}, false},
	} {
		if got := missesFew(c.result, c.own); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
