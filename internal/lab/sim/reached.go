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
func (w *world) followAftermath(now time.Duration) error {
	if now%w.step != 0 {
		return nil
	}
	if w.closeAftermaths(now); now >= w.plan.Length() {
		return nil
	}
	a := aftermath{w.history.AfterEnd(now), make([]uint64, len(w.hosts)), make([][]arrival, len(w.shards))}
	w.aftermaths = append(w.aftermaths, a)
	all := false
	for _, step := range w.steps {
		if step.At > a.To {
			break
		}
		all = all || step.Do == scenario.Aimed || step.Do == scenario.BeginCut || step.Do == scenario.BeginCondition
		a.endanger(&w.hosts[step.Node])
	}
	return w.onEachShard(func(s *shard) {
		for _, h := range s.members {
			if all || w.history.LineFails(int(h.index), a.Span) {
				a.endanger(h)
			}
		}
	})
}

func (a aftermath) endanger(h *Host) { a.endangered[h.index], h.followedUntil = h.id, a.To }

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
