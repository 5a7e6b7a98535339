package check

import (
	"slices"
	"time"
)

// wasOffAt reports whether a side was without power when an epoch ended, and went on from an older disk or from none.
func (s *standing) wasOffAt(end, epoch time.Duration) bool {
	for s.lead != nil {
		s = s.lead
	}
	return end < s.end-epoch && (s.parent == nil || s.parent.end < end)
}

// laterDisks lists what the disks hold of routers that have just come to a side, if they are at least as many
// as it had, and all remember a larger side from while it was off. The first routers up do not override those.
func (j *judge) laterDisks(lead *standing, v *view) (held []*standing) {
	routers, unhelpful := 0.0, func(s *standing) bool { return s.count.low <= lead.count.high || !lead.wasOffAt(s.end, j.Epoch) }
	for node := range v.expected.in.all {
		runs := j.nodes[node].runs
		i := slices.IndexFunc(runs, func(r run) bool { return touches(r.span, v.atEnd()) })
		if i < 1 || runs[i].From < lead.end-j.Epoch+j.edgeBlur() {
			continue
		}
		if onDisk, blank := j.diskOf(node, i); !blank && !slices.ContainsFunc(onDisk, unhelpful) {
			routers, held = routers+1, append(held, onDisk...)
		}
	}
	if routers < lead.count.high {
		return nil
	}
	return held
}

// diskOf lists the answers of which one is the last that a node's i-th process found on its disk. blank says that there may have been none.
func (j *judge) diskOf(node, i int) (onDisk []*standing, blank bool) {
	runs, began := j.nodes[node].runs, j.nodes[node].runs[i].From
	for _, s := range slices.Backward(j.servings[node]) {
		if s.standing == nil || s.at >= began {
			continue
		}
		for ; s.at < runs[i].From; i-- {
			if i == 0 || !runs[i].ownDisk {
				return onDisk, true
			}
		}
		if onDisk = append(onDisk, s.standing); s.at <= j.savedBy(runs[i]) {
			return onDisk, false
		}
	}
	return onDisk, true
}
