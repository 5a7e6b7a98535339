package protocol

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/scope"
)

// company is what the router's links show of the ids since its last answer: each would have counted at least the router and those that stayed.
type company struct {
	// lows has each id that had fewer than all later ones, and the newest.
	lows []scope.Size
}

func (c *company) note(e EpochID, routers uint32) {
	if len(c.lows) == 0 || c.lows[len(c.lows)-1].Epoch != int64(e)-1 { // it knows nothing of the id before
		c.lows = append(c.lows[:0], scope.Size{Epoch: int64(e) - 1})
	}
	c.lows = append(slices.DeleteFunc(c.lows, func(low scope.Size) bool { return low.Routers >= routers }), scope.Size{Routers: routers, Epoch: int64(e)})
}

// leastBetween is the fewest of the ids between two, or 0 if it has missed any.
func (c *company) leastBetween(after, before int64) uint32 {
	i := slices.IndexFunc(c.lows, func(low scope.Size) bool { return low.Epoch > after })
	if i < 0 || c.lows[len(c.lows)-1].Epoch < before-1 {
		return 0
	}
	return c.lows[i].Routers
}

func (n *Node) noteCompany(slot meshtime.Slot) {
	if e := slot.Coming() - 1; slot == e.LastSlot()+2 {
		n.label.company.note(e, 1+n.presence.Stayed(e))
	}
}

// floor is for a pass after refusals, if it shows that the side has held half throughout.
func (n *Node) floor(e EpochID) scope.Size {
	m := n.memory
	if least := n.label.company.leastBetween(m.Epoch, int64(e)); int64(e) > m.Epoch+2 && m.Count != 0 && 2*least >= m.Count {
		return scope.Size{Routers: least, Epoch: m.Date()}
	}
	return scope.Size{}
}
