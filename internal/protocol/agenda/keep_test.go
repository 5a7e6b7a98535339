package agenda

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

func TestAStopEndsAQuestionOnThoseThatWereDeafForAnyTime(t *testing.T) {
	for _, away := range []time.Duration{epoch, keptFor - epoch, keptFor + 5*epoch, 3 * time.Hour} {
		for _, restarts := range []bool{false, true} {
			c := newChain(6)
			first := c.routers[0]
			id, err := first.Start(&first.env, c.sign(t, "count", mesh.MaxAskFor))
			if c.run(epoch); err != nil || c.running() != 6 {
				t.Fatalf("%d of 6 routers have it: %v", c.running(), err)
			}
			c.deaf = c.routers[3]
			first.Stop(&first.env, id)
			if c.run(away); restarts {
				c.boot(2)
			}
			c.deaf = nil
			if c.run(epoch / 2); c.running() != 0 {
				t.Errorf("away for %v, with a restart %v: %d routers go on with it", away, restarts, c.running())
			}
			if c.run(keptFor + epoch); !c.routers[5].Idle() || c.run(keptFor) != 0 {
				t.Errorf("away for %v, with a restart %v: it is never forgotten", away, restarts)
			}
		}
	}
}

func TestAStopOutlastsARestartOfAllWhoKnowOfIt(t *testing.T) {
	const today = 30 * time.Minute
	for name, clockAtBoot := range map[string]time.Duration{"right": today, "unset": 0, "fast": today + 48*time.Hour} {
		c := newChain(4)
		for _, r := range c.routers {
			r.leap(today)
		}
		first := c.routers[0]
		id, err := first.Start(&first.env, c.sign(t, "count", time.Hour))
		if c.run(epoch); err == nil && c.running() != 4 {
			t.Fatalf("%d of 4 routers have it", c.running())
		} else if err != nil {
			t.Fatal(err)
		}
		c.deaf = c.routers[3]
		first.Stop(&first.env, id)
		saved := first.Stops(&first.env)
		for i := range 3 {
			c.boot(i)
			c.routers[i].leap(clockAtBoot)
		}
		first = c.routers[0]
		first.Restore(saved)
		c.run(epoch)
		for _, r := range c.routers[:3] {
			r.leap(today - clockAtBoot)
		}
		c.deaf = nil
		if c.run(2 * epoch); c.running() != 0 {
			t.Errorf("%s clock: %d routers go on with it", name, c.running())
		}
		if c.run(time.Hour); len(first.Stops(&first.env)) != 0 {
			t.Errorf("%s clock: the stop is never forgotten", name)
		}
	}
}

func TestNoQuestionIsForgottenEarlyAndAFullRouterSaysSo(t *testing.T) {
	c := newChain(2)
	r := c.routers[0]
	ask := func(n int, runFor time.Duration) error {
		id, err := r.Start(&r.env, c.sign(t, fmt.Sprint("count ", n), 0))
		c.run(runFor)
		r.Stop(&r.env, id)
		return err
	}
	asked := 0
	for ; asked < 20; asked++ {
		if err := ask(asked, epoch/2); err != nil {
			t.Fatal(err)
		}
	}
	for _, each := range c.routers {
		if kept := len(each.Runs(&each.env)); kept != asked {
			t.Errorf("a router has %d of %d questions", kept, asked)
		}
	}
	var err error
	for ; err == nil && asked < 10_000; asked++ {
		err = ask(asked, 0)
	}
	if err == nil || !strings.Contains(err.Error(), "fill the room") || len(r.runs) != asked-1 || asked < 1000 {
		t.Fatalf("question %d gave %v, and %d are kept", asked, err, len(r.runs))
	}
	r.env.Now += keptFor + epoch
	if err := ask(asked, 0); err != nil {
		t.Errorf("once those are forgotten: %v", err)
	}
}

func TestARevisionEndsAQuestionThatItVoidsButARouterThatLacksOneDoesNot(t *testing.T) {
	revision := func(number uint32, field string) *mesh.Revision {
		q, err := mesh.ParseQuestions([]byte("[fields." + field + "]\ntype = 'number'\n"))
		if err != nil {
			t.Fatal(err)
		}
		return &mesh.Revision{Number: number, Questions: q}
	}
	c := newChain(3)
	first, last := c.routers[0], c.routers[2]
	_, err := first.Start(&first.env, c.sign(t, "mean(x)", time.Hour))
	for _, step := range []struct {
		under   *mesh.Revision
		running int
	}{{revision(1, "y"), 3}, {revision(2, "x"), 3}, {revision(3, "y"), 0}} {
		c.run(epoch)
		last.EndVoid(&last.env, coming(&last.env), step.under)
		if c.run(epoch); err != nil || c.running() != step.running || first.Runs(&first.env)[0].CutShort != (step.running == 0) {
			t.Errorf("after a pass under revision %d, %d routers go on with it: %v", step.under.Number, c.running(), err)
		}
	}
}

func TestARevisionEndsAQuestionWhoseFilterItGivesAnotherUnit(t *testing.T) {
	revision := func(number uint32, keys string) *mesh.Revision {
		q, err := mesh.ParseQuestions([]byte("[fields.x]\ntype = 'number'\n" + keys))
		if err != nil {
			t.Fatal(err)
		}
		return &mesh.Revision{Number: number, Questions: q}
	}
	const mega, kilo, fraction = "unit = 'Mbit/s'", "unit = 'kbit/s'", "min = 0\nmax = 1"
	for _, test := range []struct {
		text, before, after string
		running             int
	}{
		{"count where x < 20", mega, kilo, 0},
		{"count where not x in (1, 2)", mega, "", 0},
		{"count where x > 0.05", fraction, "unit = '%'", 0},
		{"count where x < 20", "", kilo, 0},
		{"count where x < 20", mega, mega + "\nmax = 99", 3},
		{"mean(x) where x is not missing", mega, kilo, 3},
	} {
		for _, how := range []string{"asked", "given an answer", "behind"} {
			c := newChain(3)
			r, want := c.routers[0], test.running
			id, err := r.Start(&r.env, c.sign(t, test.text, time.Hour))
			if c.run(epoch); how != "asked" {
				r = c.routers[2]
				r.EndVoid(&r.env, coming(&r.env), revision(1, test.before))
			}
			if how == "behind" {
				want = 3
			} else {
				r.ReadUnder(id, revision(1, test.before))
			}
			r.EndVoid(&r.env, coming(&r.env), revision(2, test.after))
			if c.run(2 * epoch); err != nil || c.running() != want {
				t.Errorf("%+v, at a router that was %s: %d go on with it: %v", test, how, c.running(), err)
			}
		}
	}
}

// The router that took it was behind.
func TestARouterMissesAQuestionThatWasSignedInAnotherUnit(t *testing.T) {
	c := newChain(3)
	ask, err := c.file.SignAsk(c.key, "count where x < 20", map[string]mesh.Unit{"x": "Mbit/s"}, time.Hour, time.Unix(3600, 0))
	if err == nil {
		_, err = c.routers[0].Start(&c.routers[0].env, ask)
	}
	if c.run(epoch); err != nil {
		t.Fatal(err)
	}
	for unit, want := range map[string]int{"Mbit/s": 1, "kbit/s": 0} {
		fields, err := mesh.ParseQuestions([]byte("[fields.x]\ntype = 'number'\nunit = '" + unit + "'"))
		if err != nil {
			t.Fatal(err)
		}
		r := c.routers[2]
		if _, heard := r.Entries(&r.env, coming(&r.env), fields, mesh.Record{}); len(heard) != want {
			t.Errorf("under %s it replies to %d", unit, len(heard))
		}
	}
}

// The deaf router's question moves with its time, so no date says how long the others must remember the stop.
func TestAStopFromTheDiskLastsAsLongAsItsQuestionThoughTheClocksAreSet(t *testing.T) {
	const lead = 48 * time.Hour
	c := newChain(2)
	id, err := c.routers[0].Start(&c.routers[0].env, c.sign(t, "count", 2*time.Hour))
	if c.run(epoch); err != nil || c.running() != 2 {
		t.Fatalf("%d of 2 routers have it: %v", c.running(), err)
	}
	c.deaf = c.routers[1]
	c.routers[0].Stop(&c.routers[0].env, id)
	for range 2 {
		saved := c.routers[0].Stops(&c.routers[0].env)
		c.boot(0)
		c.routers[0].Restore(saved)
		c.routers[0].leap(lead)
		c.run(55 * time.Minute)
	}
	first := c.routers[0]
	c.deaf.leap(lead)
	c.deaf = nil
	if c.run(2 * epoch); c.running() != 0 {
		t.Errorf("%d routers go on with it", c.running())
	}
	if c.run(10 * epoch); len(first.Stops(&first.env)) != 0 {
		t.Error("the stop outlasts its question")
	}
}
