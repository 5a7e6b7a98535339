package meshtime

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// Routers that begin a run together may differ by runSlack seconds on its start, until they have heard each other.
const runSlack = 3

// Run tells a router that was off what became of the time that it last knew. Each run goes by its Since.
type Run wire.Run

// SameRun reports whether two starts are those of one run.
func SameRun(a, b uint64) bool { return max(a, b)-min(a, b) <= runSlack }

// Began is Since as a date.
func (r Run) Began() time.Time { return time.Unix(int64(r.Since), 0) }

// merged joins two accounts of one run. Of those that were left for it, it keeps the latest.
func (r Run) merged(other Run) Run {
	if other.Before > r.Before {
		r, other = other, r
	}
	if SameRun(r.Before, other.Before) {
		r.Lead = max(r.Lead, other.Lead)
	}
	r.Since = min(r.Since, other.Since)
	return r
}

// Run is that of the node's own time.
func (c *Clock) Run() Run { return c.run }

func (c *Clock) beginRun(now time.Duration) {
	c.run, c.runShared = Run{Since: uint64(max(c.At(now), 0) / Time(time.Second))}, false
}

// leaveRun follows a leap. After one back, the dates of the run that was left make values look too young.
// Only one former run is remembered, so none is that can have dated no other router's values.
func (c *Clock) leaveRun(lead, now time.Duration) {
	left, dated := c.run, c.runShared && c.At(now-lead).Known()
	if c.beginRun(now); dated && lead < 0 {
		c.run.Before, c.run.Lead = left.Since, uint64(-lead/time.Second)+1
	}
}

// shareRun takes in what the peers on the node's own time know of its past.
func (c *Clock) shareRun(v View) {
	if !c.Synced {
		c.beginRun(v.Now)
	}
	for i := range c.ballot {
		if k := &c.ballot[i]; k.backing.Run.Since != 0 && k.keeps(0, v) {
			c.run, c.runShared = c.run.merged(Run(k.backing.Run)), true
		}
	}
}
