package sim

import (
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// stray is a joiner that first heard only from others that were no sure way into the mesh.
type stray struct {
	met []int32
	// hadRoad is set if it could have reached the mesh at the last epoch's end.
	hadRoad bool
	lead    *lead
}

// lead is the first packet from another joiner that had only just got through. It counts if that one lasts.
type lead struct {
	via     int32
	process uint64
	at      time.Duration
}

func (h *Host) rooted() bool { return h.rootedAt < scenario.Forever }

// passesRoots reports whether to hear from a router is to have reached the mesh. One that has only just got
// through itself may fail before it has told either of the other, since sides get E/4 to meet.
func (h *Host) passesRoots() bool {
	return h.rootedAt < 0 || h.rootedAt <= h.shard.now-h.shard.plan.Epoch/4
}

func (h *Host) leadsIn() bool { return h.rooted() || h.stray != nil && h.stray.lead != nil }

// noteSender follows how far a router has got through to the mesh. A packet that it cannot answer is no way in.
func (h *Host) noteSender(p *packet) {
	if p.from == h.index {
		return
	}
	h.heardAt = min(h.heardAt, h.shard.now)
	if h.rooted() {
		return
	}
	answerable := !h.shard.links.Blocks(int(h.index), int(p.from))
	if p.rooted && answerable {
		h.rootedAt = h.shard.now
		return
	}
	if h.stray == nil {
		h.stray = &stray{}
	}
	if !slices.Contains(h.stray.met, p.from) {
		h.stray.met = append(h.stray.met, p.from)
	}
	if p.leads && answerable && h.stray.lead == nil {
		h.stray.lead = &lead{p.from, p.sender, h.shard.now}
	}
}

// settleLead counts a joiner as in from its lead, once the sender has lasted E/4 with no cut in the mesh.
func (w *world) settleLead(h *Host, now time.Duration) {
	l := h.stray.lead
	if l == nil || l.at+w.plan.Epoch/4 > now {
		return
	}
	h.stray.lead = nil
	via := &w.hosts[l.via]
	cutSince := func(c scenario.Cut) bool { return c.From <= l.at+w.plan.Epoch/4 && c.To >= l.at }
	if via.id == l.process && via.rootedAt <= l.at && w.canServeAsContact(int(l.via), h) && !slices.ContainsFunc(w.plan.Cuts, cutSince) {
		h.rootedAt = min(h.rootedAt, l.at)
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
			w.settleLead(h, now)
			road := w.hasRoad(h)
			if road && h.stray.hadRoad {
				h.rootedAt = min(h.rootedAt, now)
			}
			if h.stray.hadRoad = road; h.rooted() && h.stray.lead == nil {
				h.stray = nil
			}
		}
	}
}

// hasRoad reports whether a stray can reach the mesh through one of its seeds or a joiner that it has met.
func (w *world) hasRoad(h *Host) bool {
	opens := func(node int32) bool { return w.hosts[node].rooted() && w.canServeAsContact(int(node), h) }
	return h.process != nil && h.pause == nil && (slices.ContainsFunc(h.stray.met, opens) ||
		slices.ContainsFunc(h.seeds, func(seed netip.AddrPort) bool {
			node, ok := w.nodeAt(seed)
			return ok && w.hosts[node].address() == seed && opens(node)
		}))
}
