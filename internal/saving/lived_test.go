package saving

import (
	"testing"
	"time"
)

func TestWhichTimesAnEarlierProcessMayHaveBeenThrough(t *testing.T) {
	saved := Lived{At: someDay, Run: 500, Boot: "a", SinceBoot: time.Hour}
	confirmed := saved
	confirmed.Confirmed = true
	for name, c := range map[string]struct {
		saved, next   Lived
		history, want time.Duration
	}{
		"a restart of the program":      {saved, Lived{Boot: "a", SinceBoot: 3 * time.Hour}, 0, 2 * time.Hour},
		"a reboot, before any peer":     {saved, Lived{Boot: "b"}, 0, longestUnwritten},
		"a reboot in a running mesh":    {saved, Lived{Boot: "b", Run: 501}, time.Hour, 0},
		"a power cut of all":            {saved, Lived{Boot: "b", Run: 900}, 12 * time.Hour, 12*time.Hour + longestUnwritten},
		"one between confirmed times":   {confirmed, Lived{At: someDay.Add(time.Hour), Boot: "b", Run: 900, Confirmed: true}, 0, time.Hour},
		"one before the clocks are set": {confirmed, Lived{At: someDay.Add(time.Hour), Boot: "b", Run: 900}, 0, longestUnwritten},
		"one from an unconfirmed time":  {saved, Lived{At: someDay.Add(time.Hour), Boot: "b", Run: 900, Confirmed: true}, 0, longestUnwritten},
		"a reboot soon after that":      {saved.Repeating(someDay.Add(time.Hour)), Lived{Boot: "b", Run: 500}, 0, time.Hour},
		"a clock that was once ahead":   {saved.Repeating(someDay.AddDate(9, 0, 0)), Lived{Boot: "b", Run: 500}, 0, longestUnwritten},
	} {
		if got := c.saved.Until(c.next, someDay.Add(c.history)).Sub(someDay); got != c.want {
			t.Errorf("%s: up to %v after its last write, want %v", name, got, c.want)
		}
	}
	if until := (Lived{}).Until(saved, someDay); !until.IsZero() {
		t.Errorf("a new router has been through %v", until)
	}
}
