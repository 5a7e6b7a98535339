package protocol

import "tidepool.example/tidepool/internal/mesh"

// Moment is the present as a record's ages are measured by it.
func (n *Node) Moment(now Instant) mesh.Moment {
	return mesh.Moment{Time: n.MeshTime(now), Uptime: now - n.env.Born}
}
