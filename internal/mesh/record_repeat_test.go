package mesh

import (
	"testing"
	"time"
)

func TestARepeatedValueKeepsItsDateForAnHourAndOnlyInItsUnit(t *testing.T) {
	under := func(settings string) *Revision {
		q, err := ParseQuestions([]byte("[fields.x]\ntype = 'number'\n" + settings))
		if err != nil {
			t.Fatal(err)
		}
		return &Revision{Questions: q}
	}
	set := func(uptime time.Duration, r *Revision) (Record, Moment) {
		now := Moment{Time: time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC).Add(uptime), Uptime: uptime}
		return Record{}.With("x", Number(1), now.Time).SetIn(now.Time, r, r).Written(now), now
	}
	seconds := under("unit = 's'")
	before, _ := set(time.Minute, seconds)
	for name, c := range map[string]struct {
		uptime          time.Duration
		inForce, newest *Revision
		repeats         bool
	}{
		"soon":                {time.Hour, seconds, seconds, true},
		"after an hour":       {62 * time.Minute, seconds, seconds, false},
		"in another unit":     {time.Hour, under("unit = 'ms'"), under("unit = 'ms'"), false},
		"a max_age is coming": {time.Hour, seconds, under("unit = 's'\nmax_age = '1d'"), false},
	} {
		if again, now := set(c.uptime, c.inForce); again.Repeats(before, now, c.inForce, c.newest) != c.repeats {
			t.Errorf("%s: want %v", name, c.repeats)
		}
	}
}
