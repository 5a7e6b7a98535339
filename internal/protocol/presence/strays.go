package presence

import (
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// CallStrays tells the mixers of the links that routers whom a basis covers are in no circle.
func (p *Presence) CallStrays(e meshtime.EpochID, basis uint32) {
	p.Canvass(p.Call(e, basis, wire.Strays))
}

// Call is a canvass for the links that no mixer has begun.
func (p *Presence) Call(e meshtime.EpochID, basis uint32, who wire.Circle) *wire.Canvass {
	return &wire.Canvass{Head: wire.Head{Epoch: wire.Epoch(e), Basis: basis, Winners: p.AroundEnd(e)}, Circle: who, Leg: wire.ToLink}
}

// Overrun reports whether queues that the router shares with three or more links may be why mixers are lacking. More packets would keep those full.
func (p *Presence) Overrun(e meshtime.EpochID) bool {
	return len(p.links) > 2 && (p.Recovering(e) || p.Tight() && (p.linksAreSlow() || p.Convalescent()))
}
