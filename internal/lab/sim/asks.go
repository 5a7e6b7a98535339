package sim

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
)

// noteAsk follows a packet that the router sends, if only loss or a failed line can keep the reply away. The checker excuses an unlucky router by these.
func (h *Host) noteAsk(p *packet) {
	if !h.shard.dialect.isAsk(p.payload) || p.to == h.index {
		return
	}
	s, from, to := h.shard, int(h.index), int(p.to)
	peer := &s.hosts[to]
	if _, ours := h.process.(Member); !ours || !s.up[to] || peer.pause != nil || p.toPort != peer.port || p.receiver != 0 && p.receiver != peer.id {
		return
	}
	if s.links.Dialable(&peer.gate) && !s.links.Blocks(from, to) && !s.links.Blocks(to, from) {
		h.asks = append(h.asks, check.Ask{At: s.now, Peer: to})
	}
}

// takeHeldReply marks a packet as the reply to the router's last ask of its sender, if the engine says that it is one.
func (h *Host) takeHeldReply(p *packet) {
	if isHeld := h.shard.dialect.isHeldReply; p.reply || p.from == h.index || isHeld == nil || !isHeld(p.payload) {
		return
	}
	p.reply, p.askedAt = true, p.sentAt
	for _, a := range h.asks {
		if a.Peer == int(p.from) && a.At < p.sentAt {
			p.askedAt = a.At
		}
	}
}

// endAsks tells the checker of the asks that have gone unanswered before a moment: that of one which has been answered, or of the process's end.
func (h *Host) endAsks(at time.Duration) {
	history := h.shard.history
	if h.wentUnanswered {
		history.NoteAnswered(int(h.index), at)
	}
	if len(h.asks) >= check.UnluckyAsks && h.asks[check.UnluckyAsks-1].At < at {
		h.wentUnanswered = true
		history.NoteUnanswered(int(h.index), slices.DeleteFunc(slices.Clone(h.asks), func(a check.Ask) bool { return a.At >= at }))
	}
	if h.asks = slices.DeleteFunc(h.asks, func(a check.Ask) bool { return a.At <= at }); len(h.asks) == 0 {
		h.asks = nil
	}
}
