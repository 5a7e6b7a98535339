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

// awaitsDate reports whether an epoch's answer lacks a value of the router's that may be fresh, because mesh time is behind its date.
func (n *Node) awaitsDate(e EpochID) bool {
	return n.revisions.For(e).Questions.AwaitDate(n.record, n.Moment(n.env.Now))
}

// undated is that of tally.Totals. The pass may have lost the router's own news, as mixers of release b1624841 do.
func (n *Node) undated(r *Result, side Memory) time.Duration {
	length, now := time.Duration(n.env.Schedule), n.Moment(n.env.Now)
	unset := !r.Epoch.Known(length) && EpochID(side.Date()).Known(length)
	if !unset && !side.Undated && !n.awaitsDate(r.Epoch) {
		return 0
	}
	return max(r.Epoch.End(length).Sub(now.Run.Began()), 1)
}

// ClockLead is how much later than the mesh the router may think it is, as on a line whose upload is slow.
func (n *Node) ClockLead() time.Duration { return n.env.Clock.Lead() }
