package check

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// follows reports whether a node's answers are needed in the order in which it served them.
func (h *History) follows(node int) bool {
	return len(h.nodes[node].runs) > 1 || h.gaveWord(node) || len(h.badClocks[node]) > 0
}

// undatedLabel holds an answer whose id dates nothing to the one that each of its routers served before, by the true time between them.
func (j *judge) undatedLabel(grp *group, v *view) verdict {
	scope := grp.answer.Scope
	if most := max(float64(len(j.nodes)), j.peakSince(always.From)); scope.UsualCount > (1+usualTolerance)*math.Ceil(most) {
		return verdict{kind: KindScope, detail: fmt.Sprintf("its usual count is %v, but no side has ever had over %v routers", scope.UsualCount, most), view: v}
	}
	if scope.Kind != Whole || slices.ContainsFunc(j.words, func(word deed) bool { return word.at <= grp.got }) {
		return verdict{}
	}
	least, count := math.Inf(1), math.Floor(grp.answer.Count.High+1e-6)
	for node := range grp.members.all {
		if j.follows(node) {
			least = min(least, j.sizeKnownTo(node, grp, count))
		}
	}
	if math.IsInf(least, 1) || !below(count, least, shortShare) {
		return verdict{}
	}
	return verdict{kind: KindUnlabeled, detail: fmt.Sprintf("it says whole, but counts %v where its routers knew of at least %v", count, least), view: v}
}

// sizeKnownTo is the least recent most that a node can have brought to a group's answer of some count.
func (j *judge) sizeKnownTo(node int, grp *group, count float64) float64 {
	servings, runs := j.servings[node], j.nodes[node].runs
	now := slices.IndexFunc(servings, func(s serving) bool { return s.group == grp })
	at, least := servings[now].at, math.Inf(1)
	for _, s := range slices.Backward(j.upToHalfBefore(node, servings[:now], servings[now])) {
		size := math.Ceil(s.answer.Count.Low - 1e-6)
		if count <= size { // or those that it was short of may have come
			size = max(size, s.answer.Scope.UsualCount-1) // which was rounded up
		}
		if older := j.halvesBetween(s, servings[now]); s.answer.Scope.Kind == Whole && 0 < older && older < 2 && !isFall(size, count) {
			return 0 // it is too young for a recent most
		}
		left := j.leavesBefore(at) - j.leavesBefore(s.at-j.Epoch)
		least = min(least, math.Ceil(size*math.Pow(keptPerHour, (at-s.at+j.Epoch).Hours()))-float64(left))
		later := slices.IndexFunc(runs, func(r run) bool { return r.From > s.at })
		if later < 0 || runs[later].From > at {
			return least
		}
		if slices.ContainsFunc(runs[later:], func(r run) bool { return !r.ownDisk && r.From <= at }) {
			return 0
		}
		if s.at <= j.savedBy(runs[later-1]) {
			return least
		}
	}
	return 0
}

// halvesBetween is how many half epochs one answer's id is older than another's.
func (h *History) halvesBetween(earlier, later serving) float64 {
	return inHalves(int(later.answer.Epoch.ID-earlier.answer.Epoch.ID), h.idsPerEpoch())
}

// upToHalfBefore goes back over one process's whole answers to the largest of the last half epoch, so that a short step cannot part one fall into small ones.
func (h *History) upToHalfBefore(node int, past []serving, now serving) []serving {
	largest := past
	for len(past) > 1 {
		earlier, last := past[len(past)-2], past[len(past)-1]
		inOrder := h.halvesBetween(earlier, last) > 0 && h.halvesBetween(last, now) > 0
		whole := earlier.answer.Scope.Kind == Whole && last.answer.Scope.Kind == Whole
		if !inOrder || !whole || h.halvesBetween(earlier, now) > 1 || h.nodes[node].runAt(earlier.at) != h.nodes[node].runAt(now.at) {
			break
		}
		if past = past[:len(past)-1]; earlier.answer.Count.Low >= largest[len(largest)-1].answer.Count.Low {
			largest = past
		}
	}
	return largest
}

// findMisdated lists the groups that were served at another time than their ids say. A side remembers its size, whatever the id.
func (j *judge) findMisdated(byEpoch map[int64][]*group) {
	for _, id := range slices.Sorted(maps.Keys(byEpoch)) {
		for _, grp := range byEpoch[id] {
			if len(j.badClocks) > 0 && (j.untimely(j.window(id), grp.seen) != "" || id < j.epochEndingAt(j.firstEnd())) {
				j.peaks[grp.got] = max(j.peaks[grp.got], grp.answer.Count.High+grp.answer.Scope.Joining)
				j.misdated = append(j.misdated, grp)
			}
		}
	}
}

// misdatedLeeway is what a view is allowed by the misdated answers that its routers have served since a standing, if any.
func (j *judge) misdatedLeeway(parent *standing, now showing, v *view) (l leeway) {
	for _, grp := range j.misdated {
		if grp.got > v.To+v.Epoch/2 || parent != nil && grp.got < parent.end || !grp.members.any(v.inTouchWith) {
			continue
		}
		after := leeway{past: showings{showingOf(grp.answer, min(grp.got, v.To-v.Epoch))}}.after(v, now)
		if after.label != nil {
			after.label.since = always.From
		}
		l.merge(after)
	}
	return l
}
