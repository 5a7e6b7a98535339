package protocol

import "tidepool.example/tidepool/internal/mesh"

// Quick restarts without the time can put a side's calendar up to calendarSlack ids ahead of the right one.
const calendarSlack = 32

// Moment is the present as a record's ages are measured by it.
func (n *Node) Moment(now Instant) mesh.Moment {
	calendar := EpochID(n.memory.Date())
	wentBack := calendar.Known(n.env.Schedule.Part(1)) && calendar-n.coming().epoch > calendarSlack
	m := mesh.Moment{Time: n.MeshTime(now), Uptime: now - n.env.Born, WentBack: wentBack, Unbacked: n.env.Clock.Unbacked()}
	meshOfOne := n.sampler.Count() == 0 && max(n.memory.Count, n.memory.Usual) <= 1
	m.OneClock = !meshOfOne && !n.env.Clock.BorneOut()
	if n.sampler.Joined() {
		m.Run = n.env.Clock.Run()
	}
	return m
}
