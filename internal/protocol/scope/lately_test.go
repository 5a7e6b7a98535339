package scope

import "testing"

func TestPassingUnderHalfMakesNoOldLossFresh(t *testing.T) {
	for name, c := range map[string]struct {
		steps []step
		want  uint32
	}{
		"a fall to under half":          {[]step{whole(5).repeat(3)}, 12},
		"which is no longer fresh":      {[]step{whole(5).repeat(5)}, 5},
		"two falls close together":      {[]step{whole(7).repeat(2), whole(5).repeat(3)}, 12},
		"a step after an old fall":      {[]step{whole(6).repeat(6), whole(5)}, 6},
		"a fall after an old fall":      {[]step{whole(7).repeat(6), whole(3).repeat(3)}, 7},
		"joiners lost after an old one": {[]step{whole(6).repeat(6), whole(6).joining(4), whole(5).repeat(3)}, 10},
	} {
		m := play(settled(12), c.steps...)
		if got := m.Lately(m.Epoch + 1); got != c.want {
			t.Errorf("%s: the side lately had %d, want %d", name, got, c.want)
		}
		if got, _, err := parse(m.bytes()); got != m || err != nil {
			t.Errorf("%s: %+v was read as %+v, %v", name, m, got, err)
		}
	}
}
