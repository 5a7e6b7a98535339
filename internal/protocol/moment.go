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

// ClockLead is how much later than the mesh the router may think it is, as on a line whose upload is slow.
func (n *Node) ClockLead() time.Duration { return n.env.Clock.Lead() }
