package protocol

import (
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// Moment is the present as a record's ages are measured by it.
func (n *Node) Moment(now Instant) mesh.Moment {
	m := mesh.Moment{Time: n.MeshTime(now), Uptime: now - n.env.Born, Unbacked: n.env.Clock.Unbacked()}
	if n.sampler.Joined() {
		m.Run = n.env.Clock.Run()
	}
	return m
}

// undated is that of tally.Totals. The side's memory shows that its time is unset or stale, unless it was saved too long ago; then the router's own values may.
func (n *Node) undated(r *Result, side Memory) time.Duration {
	length, now := time.Duration(n.env.Schedule), n.Moment(n.env.Now)
	unset := !r.Epoch.Known(length) && EpochID(side.Date()).Known(length)
	if !unset && !side.BehindTheDisks() && !r.Revision.Questions.AwaitDate(n.record, now) {
		return 0
	}
	return max(r.Epoch.End(length).Sub(now.Run.Began()), 1)
}

// ClockLead is how much later than the mesh the router may think it is, as on a line whose upload is slow.
func (n *Node) ClockLead() time.Duration { return n.env.Clock.Lead() }
