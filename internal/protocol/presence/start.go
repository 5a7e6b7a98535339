package presence

import "time"

// Steered dates the process's start again on mesh time as it now is. A first vote may come from a peer that has only its own clock,
// and later ones put that right. After E/4 a change is as likely to be the drift of the node's own clock.
func (p *Presence) Steered() {
	e := p.env
	start := e.Clock.At(e.Born)
	if !p.forgot && e.Now-e.Born <= e.Schedule.Part(4) && time.Duration(start-p.since).Abs() > e.Schedule.Part(120) {
		p.since = start
	}
}
