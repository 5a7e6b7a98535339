package agenda

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
)

func (r *router) leap(lead time.Duration) {
	r.env.Clock.Leap(meshtime.Rival{Lead: lead}, r.env.Now)
	r.FollowLeap(&r.env)
}

func TestALeapOfMeshTimeNeitherEndsNorRevivesNorForgetsAQuestion(t *testing.T) {
	const left = 10 * epoch
	for _, lead := range []time.Duration{-20 * time.Minute, -3 * epoch, -epoch / 8, epoch / 8, 12 * time.Minute, 57 * 365 * 24 * time.Hour} {
		c := newChain(3)
		first := c.routers[0]
		for _, r := range c.routers {
			r.leap(30 * time.Minute)
		}
		going, err := first.Start(&first.env, c.sign(t, "count", 5*epoch+left))
		stopped, other := first.Start(&first.env, c.sign(t, "count by x", time.Hour))
		if c.run(5*epoch - epoch/12); err != nil || other != nil {
			t.Fatal(err, other)
		}
		first.Stop(&first.env, stopped)
		c.run(epoch / 12)
		for _, r := range c.routers {
			r.leap(lead)
		}
		c.run(epoch / 12)
		c.boot(2)
		c.routers[2].leap(30*time.Minute + lead)
		c.run(epoch / 4)
		for _, r := range c.routers {
			if runs := r.in(firstAfter(&r.env, 0)); len(runs) != 1 || runs[0].ID != going {
				t.Errorf("after a leap of %v, the next pass has %d questions", lead, len(runs))
			}
		}
		if c.run(left - 2*epoch); c.running() != 3 || len(first.Runs(&first.env)) != 2 {
			t.Errorf("after a leap of %v, %d routers go on, and the first knows %d questions", lead, c.running(), len(first.runs))
		}
		if c.run(3 * epoch); c.running() != 0 {
			t.Errorf("after a leap of %v it outlasts its time", lead)
		}
	}
}

// leapApart starts a question on three routers, of which the middle one then stays on the old time, and is a new link to the others.
func leapApart(t *testing.T, lead time.Duration) (c *chain, id uint32) {
	t.Helper()
	c = newChain(3)
	for _, r := range c.routers {
		r.leap(30 * time.Minute)
	}
	first := c.routers[0]
	id, err := first.Start(&first.env, c.sign(t, "count", 15*epoch))
	if c.run(5 * epoch); err != nil {
		t.Fatal(err)
	}
	first.leap(lead)
	c.routers[2].leap(lead)
	c.routers[1].self.ID++
	c.run(epoch / 12)
	return c, id
}

var longLeaps = []time.Duration{-20 * time.Minute, -3 * epoch, 3 * epoch, 12 * time.Minute}

func TestALinkThatLeapsLaterOrNeverEndsNoQuestion(t *testing.T) {
	for _, lead := range longLeaps {
		c, _ := leapApart(t, lead)
		if c.run(9 * epoch); c.running() != 3 {
			t.Errorf("with a leap of %v, %d routers go on to the end", lead, c.running())
		}
		c.routers[1].leap(lead)
		if c.run(2 * epoch); c.running() != 0 {
			t.Errorf("with a leap of %v it outlasts its time", lead)
		}
	}
}

func TestAStopCrossesALeap(t *testing.T) {
	for _, lead := range longLeaps {
		for stopper := range 2 {
			c, id := leapApart(t, lead)
			c.routers[stopper].Stop(&c.routers[stopper].env, id)
			if c.run(epoch / 12); c.running() != 0 {
				t.Errorf("with a leap of %v, %d routers go on after the stop of router %d", lead, c.running(), stopper)
			}
		}
	}
}

// The router has the question from a link that had leapt, and then leaps itself.
func TestAStopEndsAQuestionThatHasMovedTwice(t *testing.T) {
	const lead = 3 * epoch
	c, id := leapApart(t, lead)
	c.boot(1)
	c.routers[1].leap(30 * time.Minute)
	c.run(epoch / 12)
	c.routers[1].leap(lead)
	if c.running() != 3 {
		t.Fatal("the restarted router lacks the question")
	}
	c.routers[0].Stop(&c.routers[0].env, id)
	if c.run(epoch * 7 / 12); c.running() != 0 {
		t.Errorf("%d routers go on", c.running())
	}
}

// The middle router stands for one of an earlier release, whose time goes back while its questions stay where they were.
func TestAStopEndsAQuestionThatHasNotMovedWithTheTime(t *testing.T) {
	const lead = -3 * epoch
	c, id := leapApart(t, lead)
	old := c.routers[1]
	old.env.Clock.Leap(meshtime.Rival{Lead: lead}, old.env.Now)
	c.routers[0].Stop(&c.routers[0].env, id)
	if c.run(epoch / 12); c.running() != 0 {
		t.Errorf("%d routers go on", c.running())
	}
	if sent := c.run(epoch); sent != 0 {
		t.Errorf("%d packets were sent after all knew it", sent)
	}
}
