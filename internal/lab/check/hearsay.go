package check

import (
	"slices"
	"time"
)

// heardOf lists the earlier answers of which word can have come to a view: the newest that can have, and those before it that some router may still have held.
func (j *judge) heardOf(v *view) (heard []*standing) {
	oldest, newest := j.forgotten.of(len(j.earlier), j.forgottenBefore), j.newestWord(v)
	for _, grp := range j.earlier {
		if end := grp.standing.end; oldest <= end && end <= newest && !slices.Contains(heard, grp.standing) {
			heard = append(heard, grp.standing)
		}
	}
	return heard
}

// forgottenBefore is the end of the last epoch whose answers took the place of all earlier ones, in every router and on every disk.
func (j *judge) forgottenBefore() time.Duration {
	var servers nodeSet
	for i, grp := range slices.Backward(j.earlier) {
		for node := range grp.members.all {
			servers.add(node)
		}
		if end := grp.standing.end; i == 0 || j.earlier[i-1].standing.end != end {
			if !j.outlasted(end, &servers) {
				return end
			}
			servers = nodeSet{}
		}
	}
	return always.From
}

// outlasted reports whether an answer from before an epoch may have been kept, though some routers served that epoch.
func (h *History) outlasted(end time.Duration, servers *nodeSet) bool {
	served := span{From: end, To: end + h.Epoch}
	for node := range h.nodes {
		stale := false
		for _, r := range h.nodes[node].runs {
			switch {
			case r.From > served.To:
				if stale = r.copiedDisk || stale && r.ownDisk; stale {
					return true
				}
			case r.To > served.To && (!servers.has(node) || r.From > served.From):
				return true
			default:
				stale = h.savedBy(r) < served.To
			}
		}
	}
	return false
}

// newestWord follows word backward from a view, in steps, until it meets an answer being served or a disk being copied.
// Only a two-way cut, a router that is down and a wiped disk stop it.
func (j *judge) newestWord(v *view) time.Duration {
	tells := make([]bool, len(j.nodes))
	for node := range v.inTouch {
		tells[node] = j.nodes[node].ranIn(widen(instant(v.To), v.Epoch/2))
	}
	for to := v.To + v.Epoch; len(j.earlier) > 0 && to > j.earlier[0].standing.end-v.blur; to -= v.blur {
		step := span{From: to - v.blur, To: to}
		j.spreadWord(tells, step)
		for _, grp := range j.earlier {
			if !touches(step, span{From: grp.standing.end - v.blur, To: grp.got}) {
				continue
			}
			for node := range grp.members.all {
				if tells[node] {
					return to + v.blur
				}
			}
		}
		for node := range tells {
			runs := j.nodes[node].runs
			i := slices.IndexFunc(runs, func(r run) bool { return !r.ownDisk && step.From <= r.From && r.From < step.To })
			if i < 0 || !tells[node] {
				continue
			}
			if slices.ContainsFunc(runs[i:], func(r run) bool { return r.copiedDisk && r.From < step.To }) {
				return to + v.blur
			}
			tells[node] = i > 0 && runs[i-1].To >= step.From
		}
	}
	return always.From
}

// spreadWord marks every router that ran in a step, in one place with a marked one that did.
func (j *judge) spreadWord(tells []bool, step span) {
	var cuts []cut
	for i, c := range j.Cuts {
		if !c.OneWay && c.From <= step.From && step.To <= c.To {
			cuts = append(cuts, cut{Cut: &j.Cuts[i]})
		}
	}
	places := map[uint64]bool{}
	for node, marked := range tells {
		if marked && j.nodes[node].ranIn(step) {
			places[placeOf(node, cuts)] = true
		}
	}
	for node := range tells {
		tells[node] = tells[node] || j.nodes[node].ranIn(step) && places[placeOf(node, cuts)]
	}
}
