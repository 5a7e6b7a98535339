package presence

import (
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// CallStrays tells the mixers of the links that routers whom a basis covers are in no circle.
func (p *Presence) CallStrays(e meshtime.EpochID, basis uint32) {
	p.Canvass(&wire.Canvass{Head: wire.Head{Epoch: wire.Epoch(e), Basis: basis, Winners: p.AroundEnd(e)}, Circle: wire.Strays})
}
