package clock

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// backing is how many wall clocks must have shown a time before its dates are sound.
const backing = 3

// past is what bears out the dates that mesh time gives.
type past struct {
	run meshtime.Run
	// runBegan is when the router came to it.
	runBegan time.Duration
	// runShared is set once a peer has been heard on the run.
	runShared bool
	// witnesses are the last different peers that have replied, the newest first.
	witnesses [6]witness
	// mostClocks is the most wall clocks that have shown this time at once.
	mostClocks uint8
	// confirmed is the offset that a time service last bore out, or 0.
	confirmed time.Duration
}

// witness is a peer, and whether its wall clock showed mesh time.
type witness struct {
	peer  peerHash
	shows bool
}

func (c *Clock) witness(now time.Duration, v *vote) {
	w := witness{hashOf(v.addr), v.hasWall && v.wall.gap(c.offset).Abs() <= c.pause()}
	last := slices.IndexFunc(c.witnesses[:], func(old witness) bool { return old.peer == w.peer })
	if last < 0 {
		last = len(c.witnesses) - 1
	}
	copy(c.witnesses[1:], c.witnesses[:last])
	c.witnesses[0] = w
	showing, _ := c.showing(now)
	c.mostClocks = max(c.mostClocks, showing)
}

// showing counts the wall clocks that show mesh time, among the witnesses and the router itself.
func (c *Clock) showing(now time.Duration) (clocks, routers uint8) {
	if wall, set := c.wall(now); set && (wall-c.offset).Abs() <= c.pause() {
		clocks++
	}
	for _, w := range c.witnesses {
		if w.peer != 0 {
			routers++
		}
		if w.shows {
			clocks++
		}
	}
	return clocks, routers + 1
}

// Vouched reports whether most of the routers lately heard, this one among them, have wall clocks that show mesh time.
func (c *Clock) Vouched(now time.Duration) bool {
	clocks, routers := c.showing(now)
	return 2*clocks > routers
}

// BorneOut reports whether two wall clocks have shown mesh time since it last leapt.
func (c *Clock) BorneOut() bool { return c.mostClocks >= 2 }

// Confirm says that a time service bears out the present mesh time.
func (c *Clock) Confirm() { c.confirmed = c.offset }

// Confirmed reports whether it has, and mesh time has moved by under an epoch since.
func (c *Clock) Confirmed() bool {
	return c.confirmed != 0 && (c.offset-c.confirmed).Abs() < c.epochs(1)
}

// Moment is the present as a record's ages are measured by it, for a process that began at born.
func (c *Clock) Moment(now, born time.Duration) mesh.Moment {
	return mesh.Moment{Time: c.Time(now), Uptime: now - born, Unbacked: c.mostClocks < backing, Run: c.run, Stopwatch: c.stopwatch.Read(now)}
}

// Run is the unbroken stretch of mesh time that the router is in. It is zero until the router is synced.
func (c *Clock) Run() meshtime.Run { return c.run }

func (c *Clock) beginRun(now time.Duration) {
	c.run, c.runShared = meshtime.Run{Since: uint64(max(time.Duration(c.At(now)), 0) / time.Second)}, false
	clear(c.witnesses[:])
	c.runBegan, c.mostClocks, c.probeAt = now, 0, now+c.about(now, c.pause())
}

// leaveRun follows a leap. After one back, the dates of the run that was left make values look too young.
// Only one former run is remembered, so none is that can have dated no other router's values.
func (c *Clock) leaveRun(now, lead time.Duration) {
	left, dated := c.run, c.runShared && c.At(now-lead).Known()
	c.beginRun(now)
	if dated && lead < 0 {
		c.run.Before, c.run.Lead = left.Since, uint64(-lead/time.Second)+1
	}
}

// shareRun takes in what a peer on the same time knows of its past. Of the runs that were left for it, the latest is kept.
func (c *Clock) shareRun(theirs wire.Run) {
	if theirs.Since == 0 {
		return
	}
	if meshtime.SameRun(c.run.Before, theirs.Before) {
		c.run.Lead = max(c.run.Lead, theirs.Lead)
	} else if theirs.Before > c.run.Before {
		c.run.Lead = theirs.Lead
	}
	c.run.Since, c.run.Before, c.runShared = min(c.run.Since, theirs.Since), max(c.run.Before, theirs.Before), true
}
