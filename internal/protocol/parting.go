package protocol

import (
	"cmp"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A gateway that reaches many is no bridge, and only the canvass shows the group behind it. But it may fail before the canvass of a pass.
// So a router that has heard of two circles names the smaller as each of the next passes starts.

// Such groups are one circle whenever the gateway mixes, so they are named for recalledPasses.
const recalledPasses = 8

// Loss alone parts a family from the rest now and then, and churn takes as many. Nor is a link to so few a bridge.
const fewParted = wire.MaxExecutors + 1

// parting is the smaller of two circles that the router has heard of in a pass.
type parting struct {
	epoch EpochID
	group wire.Circle
}

// noteParting takes a canvass. Only those under the router's own basis are of its side.
// Full queues part mixers too, and the calls of all who heard that would keep them full.
func (n *Node) noteParting(p *pass, m *wire.Canvass) {
	if !m.Circle.Mixes() || m.Size == 0 || n.presence.Queued() || !n.presence.Call(p.epoch, p.client.Basis(), 0).Agrees(&m.Head) {
		return
	}
	n.presence.Canvassed.Note(p.epoch, m.Count)
	c := &p.circles
	if c.first = cmp.Or(c.first, m); c.first.Circle == m.Circle {
		return
	}
	last, group := &n.overlay.parting, min(c.first.Size, m.Size)
	if group.Routers() > fewParted && (group >= last.group || p.epoch > last.epoch+recalledPasses) {
		*last = parting{p.epoch, group}
	}
}

// partedGroup is the one to name in a pass.
func (n *Node) partedGroup(p *pass) (group wire.Circle, ok bool) {
	last := n.overlay.parting
	return last.group.AsRecalled(), last.group != 0 && last.epoch < p.epoch && p.epoch <= last.epoch+recalledPasses && !n.presence.Queued()
}
