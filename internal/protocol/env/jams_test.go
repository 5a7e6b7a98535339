package env

import (
	"testing"
	"time"
)

func TestOnlyTwoLostTurnsRunningEaseThePaceAndNotForEver(t *testing.T) {
	e := New(1, time.Minute, nil, 0)
	for _, step := range []struct {
		after string
		do    func()
		eased bool
	}{
		{"one lost turn", e.NoteJam, false},
		{"an answer", e.EndJams, false},
		{"another lost turn", e.NoteJam, false},
		{"a second running", e.NoteJam, true},
		{"an answer at that pace", e.EndJams, true},
		{"its time", func() { e.Now += easedEpochs * time.Minute }, false},
	} {
		if step.do(); e.BeginTurn() > 0 != step.eased {
			t.Errorf("after %s, want eased to be %v", step.after, step.eased)
		}
	}
}
