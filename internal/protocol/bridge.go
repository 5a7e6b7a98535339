package protocol

import (
	"cmp"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// The ends of a bridge (sampling/bridge.go) tell the mixers around them, in every pass, how many routers depend on it.
// A count that lacks such a group then gets no bound, whether or not a canvass crosses.

// reviewBridges is called at the start of each slot.
func (n *Node) reviewBridges() {
	if n.presence.ChangedWinner() {
		n.overlay.regrouped = n.presence.Slot()
	}
	b, hemmed := &n.overlay.bridges, n.hemmed()
	// The canvass is over by the middle of a pass, and the ends then have time to compare before the next.
	if slot := n.presence.Slot(); slot%meshtime.SlotsPerPass == meshtime.SlotsPerPass/2 {
		p := &n.passes[(slot.Coming()+1)%2]
		p.circles.note(p.circle())
		b.Circle = cmp.Or(p.circles.only, b.Circle)
	}
	b.Heard.BeginSlot(&n.sampler, hemmed, n.presence.ChangedWinner())
	if b.BeginSlot(&n.sampler, n.presence.Linked); !hemmed {
		return
	}
	for link := range n.presence.Alive {
		b.Try(link)
	}
}

func (c *circles) note(circle wire.Circle) {
	switch {
	case circle == 0 || circle == c.only || circle.AnyBasis():
	case c.only == 0 && circle != wire.Countless:
		c.only = circle
	default:
		c.only = wire.Strays
	}
}

// onceReachedMany is false where most are behind NAT. The peers whose mappings are still open to a router would pass for a group there.
// It compares with the usual size, since those once reached include any that have gone.
// In a mesh that no table holds, no greetings have opened such mappings.
func (n *Node) onceReachedMany() bool {
	return 3*n.presence.Reachable > 2*n.env.Routers || !n.sampler.HoldsMesh()
}

// hemmed needs a new winner too where the contacts are only a sample. Each blackout would otherwise cost a round of trials.
func (n *Node) hemmed() bool {
	parted := n.sampler.HoldsMesh() || n.presence.Slot()-n.overlay.regrouped <= wire.HistorySlots
	return parted && n.onceReachedMany() && !n.presence.Queued() && n.sampler.Hemmed(n.presence.LatelyChangedWinner())
}

// tryBridge takes a reply, after any link has been made of it. joins is set if that is a link to another side, and picked for any new one.
func (n *Node) tryBridge(from wire.Peer, otherSide, joins, picked bool) (hold bool) {
	switch b := &n.overlay.bridges; {
	case !n.onceReachedMany():
	case joins:
		return b.Retry(&n.sampler, from)
	case picked && n.hemmed():
		b.TryNow(&n.sampler, from)
	case otherSide:
		b.TryUnlinked(&n.sampler, from)
	}
	return false
}

func (n *Node) speakForGroup(p *pass) {
	c := &p.circles
	if c.calls == onwardRounds {
		return
	}
	group, ok := n.overlay.bridges.Group(&n.sampler)
	if recalled, parted := n.partedGroup(p); parted && (!ok || group.Counted()) {
		group, ok = recalled, true
	}
	if ok && n.env.Every(&c.callAt, onwardHops*n.env.Hop()) {
		c.calls++
		call := n.presence.Call(p.epoch, 0, group)
		if n.presence.Canvass(call); p.mixer != nil {
			p.mixer.Receive(p.client.Mixer, call)
		} else {
			n.tellMixer(p, call)
		}
	}
}
