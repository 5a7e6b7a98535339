package mesh

import (
	"math"
	"reflect"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
)

func TestTheStepOfAMeshFile(t *testing.T) {
	for settings, want := range map[string]time.Duration{
		"":                                    24 * time.Second,
		`step = "24s"`:                        24 * time.Second,
		`engine = "seats"`:                    4 * time.Second,
		"engine = ' Seats'\nstep = '1.5 s'":   1500 * time.Millisecond,
		"engine = 'seats'\nepoch = '1s'":      500 * time.Millisecond,
		"engine = 'seats'\nepoch = '6s'":      3 * time.Second,
		"engine = 'seats'\nepoch = '7001ms'":  3500500 * time.Microsecond,
		"engine = 'seats'\nepoch = '10s'":     5 * time.Second,
		"engine = 'seats'\nepoch = '20s'":     4 * time.Second,
		"engine = 'seats'\nepoch = '30s'":     3 * time.Second,
		"engine = 'seats'\nepoch = '60s'":     5 * time.Second,
		"engine = 'seats'\nepoch = '1h'":      5 * time.Minute,
		"engine = 'seats'\nepoch = '48001ms'": 4800100 * time.Microsecond,
	} {
		f := mustParse(t, withOptions("turn = 32", settings))
		if got := f.Schedule().Step; got != want || f.Engine.CheckStep(f.Epoch, got) != nil {
			t.Errorf("%s: a step of %v", settings, got)
		}
		if again := mustParse(t, f.Text()); !reflect.DeepEqual(again, f) {
			t.Errorf("%s does not parse back", f.Text())
		}
	}
}

func TestMistakesInTheStep(t *testing.T) {
	for settings, want := range map[string]string{
		`step = "3s"`:                                 `line 1: step: must be half of the epoch, 24s, unless the engine is "seats"`,
		`engine = "seat"`:                             `line 1: engine: must be "seats"`,
		`engine = 7`:                                  `line 1: engine: must be`,
		"engine = 'seats'\nstep = 3":                  "line 2: step: must be a time with its unit",
		"engine = 'seats'\nstep = '5s'":               "line 2: step: must go into the epoch of 48s a whole number of times, from 2 to 64, as 4s does",
		"engine = 'seats'\nstep = '48s'":              "line 2: step: must go into",
		"engine = 'seats'\nstep = '500ms'":            "line 2: step: must go into",
		"engine = 'seats'\nstep = '0s'":               "line 2: step: must be at least 100ms",
		"engine = 'seats'\nstep = '-3s'":              "line 2: step: must be at least 100ms",
		"engine = 'seats'\nepoch = '0s'\nstep = '3s'": "line 2: epoch:",
	} {
		_, err := Parse(withOptions("turn = 32", settings))
		wantError(t, err, want)
	}
}

func TestADateMeansTheSameTimeUnderEveryStep(t *testing.T) {
	now := time.Date(2027, 1, 5, 12, 4, 1, 0, time.UTC)
	for _, steps := range []time.Duration{2, 3, 5, 15, 16, 64} {
		s := Schedule{time.Minute, time.Minute / steps}
		for e := s.EndedBy(now); e < s.EndedBy(now)+200; e++ {
			date := s.Date(e)
			if date != s.DateAt(s.End(e)) || s.EndedBy(s.End(e)) != e || s.End(e).Sub(s.Start(e)) != s.Epoch {
				t.Fatalf("%v: epoch %d has the date %d", s, e, date)
			}
			if first, from := s.FirstFrom(date), s.TimeOf(date); first > e || s.End(first).Before(from) || !s.End(first-1).Before(from) {
				t.Fatalf("%v: the date %d begins with epoch %d", s, date, first)
			}
		}
	}
	if s := Halved(time.Minute); s.FirstFrom(math.MaxInt64) != math.MaxInt64 || s.Date(meshtime.EpochID(math.MaxInt64)) != math.MaxInt64 {
		t.Error("with two steps an epoch, the last date is not its own id")
	}
}
