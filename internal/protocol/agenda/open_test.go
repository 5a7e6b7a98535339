package agenda

import (
	"errors"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// The member has kept the question, and moves its dates as if its own time had leapt by a week.
func TestOpenAMemberCannotRunLastWeeksQuestionAgain(t *testing.T) {
	const week = 7 * 24 * time.Hour
	c := newChain(2)
	member, other := c.routers[0], c.routers[1]
	other.leap(week)
	if _, err := member.Start(&member.env, c.sign(t, "count", 5*epoch)); err != nil {
		t.Fatal(err)
	}
	member.leap(week)
	var failure error
	if c.run(epoch / 4); len(other.in(coming(&other.env))) > 0 {
		failure = errors.New("a router whose time has not leapt runs it")
	}
	testenv.KnownBug(t, 2110, failure)
}
