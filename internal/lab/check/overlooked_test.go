package check

import "testing"

func TestARefusedResultShowsWhomItOverlooks(t *testing.T) {
	for _, c := range []struct {
		name    string
		prepare func(*fixture)
		want    int
	}{
		{"a sound router is missing", func(*fixture) {}, 1},
		{"it is doubted", func(f *fixture) { f.NoteCovered(6, "refused", []int{3}) }, 0},
		{"it is doubted in another result", func(f *fixture) { f.NoteCovered(6, "other", []int{3}) }, 1},
		{"it is in a blur", func(f *fixture) { f.Stop(3, at(3.01)) }, 0},
	} {
		f := newFixture(4)
		f.NoteHeld(6, "refused", []int{0, 1, 2})
		f.NoteSealed(6, "refused")
		c.prepare(f)
		got := NewGrader(f.History).Report().Overlooked
		if len(got) != c.want || c.want > 0 && got[0].Node != 3 {
			t.Errorf("%s: got %v", c.name, got)
		}
	}
}
