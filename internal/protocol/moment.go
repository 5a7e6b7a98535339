package protocol

import "tidepool.example/tidepool/internal/mesh"

// Quick restarts without the time can put a side's calendar up to calendarSlack ids ahead of the right one.
const calendarSlack = 32

// Moment is the present as a record's ages are measured by it. One clock is enough for a date only if it is that of a router on its own.
func (n *Node) Moment(now Instant) mesh.Moment {
	m := mesh.Moment{Time: n.MeshTime(now), Uptime: now - n.env.Born}
	calendar := EpochID(n.memory.Date())
	m.WentBack = calendar.Known(n.env.Schedule.Part(1)) && calendar-n.coming().epoch > calendarSlack
	if clock := &n.env.Clock; !clock.BorneOut() {
		wall, set := n.host.Wall()
		m.Lone, m.Hearsay = true, n.presence.Count() > 0 || !set || wall.Sub(m.Time).Abs() > n.env.Schedule.Part(1)
	}
	return m
}
