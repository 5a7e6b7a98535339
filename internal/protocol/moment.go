package protocol

import (
	"math"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/tally"
)

// Moment is the present as a record's ages are measured by it.
func (n *Node) Moment(now Instant) mesh.Moment {
	m := mesh.Moment{Time: n.MeshTime(now), Uptime: now - n.env.Born, Unbacked: n.env.Clock.Unbacked(), Stopwatch: n.stopwatch.Read(now)}
	if n.sampler.Joined() {
		m.Run = n.env.Clock.Run()
	}
	return m
}

// awaitsDate gives the fields in which an epoch's answer lacks a value of the router's that may be fresh, because mesh time is behind its date.
func (n *Node) awaitsDate(e EpochID) uint64 {
	return n.revisions.For(e).Questions.WaitingFields(n.record, n.Moment(n.env.Now))
}

// undated is that of tally.Totals. The pass may have lost the router's own news, as mixers of release b1624841 do.
func (n *Node) undated(r *Result, side Memory) tally.Undated {
	length, now := time.Duration(n.env.Schedule), n.Moment(n.env.Now)
	u := tally.Undated{Fields: side.Undated.Fields, Routers: side.Undated.Routers}
	if !r.Epoch.Known(length) && EpochID(side.Date()).Known(length) {
		u.Fields, u.Routers = math.MaxUint64, math.MaxUint32
	} else if own := n.awaitsDate(r.Epoch); own&^u.Fields != 0 { // nothing tells how many others wait
		u.Fields, u.Routers = u.Fields|own, math.MaxUint32
	}
	if u.Fields != 0 {
		u.For = max(r.Epoch.End(length).Sub(now.Run.Began()), 1)
	}
	return u
}

// ClockLead is how much later than the mesh the router may think it is, as on a line whose upload is slow.
func (n *Node) ClockLead() time.Duration { return n.env.Clock.Lead() }
