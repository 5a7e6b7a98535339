package sim

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// aftermath follows whom the nodes reach just after an epoch's end: the checker excuses one that fails with all of them.
type aftermath struct {
	scenario.Span
	// endangered holds, by node, the process that ran at the end, if it may fail or be cut off in that time. The packets of others are not followed.
	endangered []uint64
	// arrivals holds, by shard, the packets of endangered nodes that a process got.
	arrivals [][]arrival
}

type arrival struct{ from, to int32 }

// aftermaths holds those that are open, oldest first. With a short step they overlap.
type aftermaths []aftermath

// follow reports whether a packet that a node sends now is followed.
func (open aftermaths) follow(h *Host) bool {
	return slices.ContainsFunc(open, func(a aftermath) bool { return h.shard.now <= a.To && a.endangered[h.index] == h.id })
}

func (open aftermaths) note(h *Host, p *packet) {
	if !p.followed || p.from == h.index {
		return
	}
	for _, a := range open {
		if s := h.shard; a.From <= p.sentAt && s.now <= a.To && a.endangered[p.from] == p.sender {
			a.arrivals[s.number] = append(a.arrivals[s.number], arrival{p.from, h.index})
		}
	}
}

// followAftermath begins one at each epoch's end, before that moment's steps.
func (w *world) followAftermath(now time.Duration) {
	if now%w.step != 0 {
		return
	}
	if w.closeAftermaths(now); now < w.plan.Length() {
		during := w.history.AfterEnd(now)
		w.aftermaths = append(w.aftermaths, aftermath{during, w.endangeredIn(during), make([][]arrival, len(w.shards))})
	}
}

// closeAftermaths tells the checker of those that were over before a moment.
func (w *world) closeAftermaths(moment time.Duration) {
	for len(w.aftermaths) > 0 && w.aftermaths[0].To < moment {
		peers := map[int][]int{}
		for _, a := range slices.Concat(w.aftermaths[0].arrivals...) {
			peers[int(a.from)] = append(peers[int(a.from)], int(a.to))
		}
		for node, list := range peers {
			slices.Sort(list)
			peers[node] = slices.Clone(slices.Compact(list))
		}
		w.history.NoteReached(w.aftermaths[0].From, peers)
		w.aftermaths = slices.Delete(w.aftermaths, 0, 1)
	}
}

func (w *world) endangeredIn(during scenario.Span) []uint64 {
	endangered, all := make([]uint64, len(w.hosts)), false
	for _, step := range w.steps {
		if step.At > during.To {
			break
		}
		all = all || step.Do == scenario.Aimed || step.Do == scenario.BeginCut || step.Do == scenario.BeginCondition
		endangered[step.Node] = w.hosts[step.Node].id
	}
	for node := range endangered {
		if all || w.history.LineFails(node, during) {
			endangered[node] = w.hosts[node].id
		}
	}
	return endangered
}
