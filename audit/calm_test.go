//go:build linux

package audit

import "testing"

// Router 1 is cut off until just before the epoch that ends at 6. Only an earlier cut of its own, lately, lets the others refuse.
func TestOneRoutersCutIsFreeUnlessItEndsASeries(t *testing.T) {
	cutOff := func(router int, from float64) *cut {
		return &cut{spell{instant(from), instant(from + 0.18)}, map[int]int{router: 1}}
	}
	for _, c := range []struct {
		what    string
		earlier []*cut
		want    bool
	}{
		{"its only cut", nil, true},
		{"the last of a series", []*cut{cutOff(1, 4.4)}, false},
		{"over an epoch after its last", []*cut{cutOff(1, 3.6)}, true},
		{"soon after another router's", []*cut{cutOff(2, 4.4)}, true},
	} {
		h := history{cuts: append(c.earlier, cutOff(1, 4.8))}
		if got := h.calm(0, 6); got != c.want {
			t.Errorf("%s: the epoch is calm: %v, want %v", c.what, got, c.want)
		}
	}
}
