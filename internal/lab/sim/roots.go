package sim

import (
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// stray is a joiner that has heard from others, but from none that has been part of the mesh.
type stray struct {
	met []int32
	// hadRoad is set if it could have reached the mesh at the last epoch's end.
	hadRoad bool
}

func (h *Host) rooted() bool { return h.rootedAt < scenario.Forever }

// passesRoots reports whether to hear from a router is to have reached the mesh. One that has only just got
// through itself may fail before it has told either of the other, since sides get E/4 to meet.
func (h *Host) passesRoots() bool {
	return h.rootedAt < 0 || h.rootedAt <= h.shard.now-h.shard.plan.Epoch/4
}

// noteSender follows how far a router has got through to the mesh. A packet that it cannot answer is no way in.
func (h *Host) noteSender(p *packet) {
	if p.from == h.index {
		return
	}
	h.heardAt = min(h.heardAt, h.shard.now)
	switch {
	case h.rooted():
	case p.rooted && !h.shard.links.Blocks(int(h.index), int(p.from)):
		h.rootedAt, h.stray = h.shard.now, nil
	case h.stray == nil:
		h.stray = &stray{met: []int32{p.from}}
	case !slices.Contains(h.stray.met, p.from):
		h.stray.met = append(h.stray.met, p.from)
	}
}

// rootIdlers ends the excuse of strays that had a road to the mesh at two epoch ends in a row.
// Without it, a protocol could excuse a joiner for good by not trying.
func (w *world) rootIdlers(now time.Duration) {
	if now%(w.plan.Epoch/2) != 0 {
		return
	}
	for i := range w.hosts {
		if h := &w.hosts[i]; h.stray != nil {
			road := w.hasRoad(h)
			if road && h.stray.hadRoad {
				h.rootedAt, h.stray = min(h.rootedAt, now), nil
			} else {
				h.stray.hadRoad = road
			}
		}
	}
}

// hasRoad reports whether a stray can reach the mesh through one of its seeds or a joiner that it has met.
func (w *world) hasRoad(h *Host) bool {
	leadsIn := func(node int32) bool { return w.hosts[node].rooted() && w.canServeAsContact(int(node), h) }
	return h.process != nil && h.pause == nil && (slices.ContainsFunc(h.stray.met, leadsIn) ||
		slices.ContainsFunc(h.seeds, func(seed netip.AddrPort) bool {
			node, ok := w.nodeAt(seed)
			return ok && w.hosts[node].address() == seed && leadsIn(node)
		}))
}
