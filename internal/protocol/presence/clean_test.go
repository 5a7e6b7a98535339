package presence

import "testing"

func TestALittleLossCostsATurnOnlyAmongCleanLinks(t *testing.T) {
	for _, c := range []struct {
		own   float32
		links []uint8
		mixes bool
	}{
		{0, []uint8{0, 0, 0, 0}, true},
		{0.02, []uint8{0, 0, 9, 15}, true},
		{0.02, []uint8{0, 0, 0, 15}, false},
		{0.06, []uint8{0, 0, 9, 15}, false},
	} {
		p := Presence{line: line{loss: c.own}}
		for _, loss := range c.links {
			p.links = append(p.links, link{loss: loss})
		}
		if p.CleanEnough() != c.mixes {
			t.Errorf("%+v: it is the opposite", c)
		}
	}
}
