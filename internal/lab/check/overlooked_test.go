package check

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
)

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
		r := NewGrader(f.History).Report()
		gravest, _ := r.Gravest()
		if fails := c.want > 0; (r.Verdict(scenario.File{}) != nil) != fails || (gravest.Kind == KindOverlooked) != fails {
			t.Errorf("%s: the verdict is %v, and the gravest finding %v", c.name, r.Verdict(scenario.File{}), gravest)
		}
		got := r.Overlooked
		if len(got) != c.want || c.want > 0 && got[0].Node != 3 {
			t.Errorf("%s: got %v", c.name, got)
		}
	}
}
