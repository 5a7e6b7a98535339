//go:build linux

package audit

import (
	"slices"
	"testing"
	"time"
)

// A real day's lines have thousands of blackouts, and each is a cut. This takes two seconds.
func TestTheJudgeGetsThroughARealDaysCuts(t *testing.T) {
	s := scenarios()[slices.IndexFunc(scenarios(), func(s scenario) bool { return s.lines == realDay })]
	m := &mesh{t: t, dir: t.TempDir(), env: map[int][]string{}, history: history{length: s.length, lines: map[int]line{}, revisions: []revision{{}}}}
	m.drawLines(s, 1)
	m.reached = func(int, span) []int { return nil }
	for node := range s.nodes {
		m.runs = append(m.runs, &run{node: node, spell: spell{instant(-1), never}, records: []*heldRecord{{instant(-1), record{}}}})
	}
	owed := make(chan int, 1)
	go func() {
		v, calm := judge(&m.history), 0
		for end := 1.0; end < 3; end += 0.5 {
			calm += v.attend(end, true).calm
		}
		owed <- calm
	}()
	select {
	case calm := <-owed:
		if calm < 3*s.nodes {
			t.Errorf("of %d routers in four calm ids, the judge wants only %d answers", s.nodes, calm)
		}
	case <-time.After(time.Minute):
		t.Error("the judge has not ended in a minute")
	}
}
