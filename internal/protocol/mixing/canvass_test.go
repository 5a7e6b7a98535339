package mixing

import "testing"

func TestACountThatJoinersMayHaveMadeUpIsCanvassed(t *testing.T) {
	for _, c := range []struct {
		last, joining uint32
		count         float64
		usual         bool
	}{{15, 0, 15, true}, {15, 5, 15, false}, {15, 5, 20, false}, {10_000, 30, 10_000, true}, {10_000, 300, 10_000, false}} {
		m := Mixer{epoch: 8}
		m.council.Memory.Epoch, m.council.Memory.Count, m.council.Memory.Joining = 7, c.last, c.joining
		if m.usual(c.count) != c.usual {
			t.Errorf("%+v is not so", c)
		}
	}
}
