package env

import (
	"testing"
	"time"
)

func TestAStallBlursOnlyTheEpochsThatItTouches(t *testing.T) {
	const s = time.Second
	// Epoch 10 lasts from 240 s to 300 s. Each stall lasts a second.
	for name, c := range map[string]struct {
		ends []time.Duration
		blur bool
	}{
		"none":               {nil, false},
		"before":             {[]time.Duration{239 * s}, false},
		"within":             {[]time.Duration{241 * s}, true},
		"just after the end": {[]time.Duration{302 * s}, true},
		"after":              {[]time.Duration{303 * s}, false},
		"before and after":   {[]time.Duration{239 * s, 303 * s}, false},
		"within and after":   {[]time.Duration{250 * s, 303 * s}, true},
	} {
		e := New(1, time.Minute, nil, 0)
		for _, end := range c.ends {
			e.NoteStall(end, s)
		}
		if e.StalledIn(10) != c.blur {
			t.Errorf("%s: the blur is %v", name, !c.blur)
		}
	}
}
