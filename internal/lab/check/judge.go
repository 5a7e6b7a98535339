package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// maxFindings is how many wrong answers a report explains.
const maxFindings = 6

// judge grades groups of answers, one epoch after the other.
type judge struct {
	*History
	report *Report
	// last is the epoch before the one being graded, and standings are those of its sides.
	last      *epoch
	standings map[*side]standing
	// counted holds, by the end of an epoch, the least that its largest side can have counted. No side has held more than peak.
	counted map[time.Duration]float64
	peak    float64
	// undated is the last epoch that was made for answers whose ids date nothing.
	undated *epoch
	misses  misses
}

func newJudge(h *History, r *Report) *judge {
	return &judge{History: h, report: r, counted: map[time.Duration]float64{}}
}

// firstEnd is the end of the first epoch whose count bears on labels.
func (h *History) firstEnd() time.Duration { return -2 * h.Epoch }

func (j *judge) gradeAll(byEpoch map[int64][]*group) {
	first, last := j.epochEndingAt(j.firstEnd()), j.epochEndingAt(j.firstEnd())-1
	for id, groups := range byEpoch {
		if slices.ContainsFunc(groups, func(g *group) bool { return j.untimely(j.window(id), g.seen) != KindEarly }) {
			last = max(last, id)
		}
	}
	for id := first; id <= last; id++ {
		j.gradeEpoch(newEpoch(j.History, j.window(id)), byEpoch[id])
	}
	for _, id := range slices.Sorted(maps.Keys(byEpoch)) {
		if id >= first && id <= last {
			continue
		}
		for _, grp := range byEpoch[id] {
			j.settle(grp, cmp.Or(j.gradeTiming(grp), verdict{kind: KindCoverage, detail: "its epoch is from before the run"}))
		}
	}
	j.report.ErrorP50, j.report.ErrorP99 = j.misses.quantile(0.5), j.misses.quantile(0.99)
}

// verdict is the first rule that an answer breaks, if any, and the view that it was held to.
type verdict struct {
	kind   Kind
	detail string
	view   *view
	fit    fit
}

// stated sums up the right answers of one side.
type stated struct {
	count   interval
	labeled bool
}

// named is the last right answer that bore a side's name.
type named struct {
	group *group
	view  *view
}

func (j *judge) gradeEpoch(e *epoch, groups []*group) {
	before := j.inherit(e)
	for _, s := range e.sides {
		j.peak = max(j.peak, e.viewOf(s).truth().cells[nodesCell].high)
	}
	answers, names := map[*side]stated{}, map[string]named{}
	for _, grp := range groups {
		v := j.gradeGroup(e, grp, before)
		scope := grp.answer.Scope
		if other, taken := names[scope.Side]; v.kind == "" && taken && other.view.excludes(v.view) && !e.oneSide(other.group, grp) {
			v.kind, v.detail = KindSameSide, fmt.Sprintf("node %d, across the cut, also calls its side %q", other.view.member(), scope.Side)
		}
		if j.settle(grp, v); v.kind != "" || grp.answer.Baseline {
			continue
		}
		if names[scope.Side] = (named{grp, v.view}); v.view.reach == wholeSide {
			all, some := answers[v.view.side]
			if !some {
				all.count = v.fit.count
			}
			all.count = interval{min(all.count.low, v.fit.count.low), max(all.count.high, v.fit.count.high)}
			answers[v.view.side] = stated{all.count, all.labeled || scope.Kind == Partition}
		}
	}
	j.advance(e, before, answers)
}

// oneSide reports whether two right answers may be those of one side. Two routers whose short cuts
// overlap are long apart from each other, yet both may serve the answer of the mesh that lies between them.
func (e *epoch) oneSide(a, b *group) bool {
	fitting := func(grp *group) []*view {
		figures := figuresOf(grp.answer, e.Regions)
		return slices.DeleteFunc(e.viewsFor(grp.node, grp.got), func(v *view) bool { return v.fit(grp.answer, figures).kind != "" })
	}
	ofB := fitting(b)
	return slices.ContainsFunc(fitting(a), func(v *view) bool {
		return slices.ContainsFunc(ofB, func(w *view) bool { return !v.excludes(w) })
	})
}

// inherit gives each side of an epoch the standing of the side that held most of its nodes in the last.
func (j *judge) inherit(e *epoch) map[*side]standing {
	standings := map[*side]standing{}
	for _, s := range e.sides {
		switch {
		case j.last == nil:
			standings[s] = standing{answeredAt: always.To}
		case len(j.last.sides) == 1:
			standings[s] = j.standings[j.last.sides[0]]
		default:
			held := map[*side]int{}
			for _, node := range s.nodes {
				if held[j.last.sideOf[node]]++; j.last.runThrough(int(node)) != nil {
					held[j.last.sideOf[node]] += len(s.nodes)
				}
			}
			standings[s] = j.standings[slices.MaxFunc(j.last.sides, func(a, b *side) int { return cmp.Compare(held[a], held[b]) })]
		}
	}
	return standings
}

// advance moves each side's standing past an epoch.
func (j *judge) advance(e *epoch, standings map[*side]standing, answers map[*side]stated) {
	for _, s := range e.sides {
		said, answered := answers[s]
		if !answered {
			said.count = s.view.truth().cells[nodesCell]
		}
		next := standings[s].after(s.view, said.count, answered)
		if answered && !said.labeled {
			next.dip = nil
		}
		standings[s] = next
		j.counted[e.To] = max(j.counted[e.To], next.recent[0].low)
	}
	j.last, j.standings = e, standings
}

func (j *judge) gradeTiming(grp *group) verdict {
	kind := j.untimely(j.window(grp.answer.Epoch.ID), grp.seen)
	if kind == "" {
		return verdict{}
	}
	return verdict{kind: kind, detail: fmt.Sprintf("it was served from %.4f to %.4f", j.lengths(grp.seen.From), j.lengths(grp.seen.To))}
}

// gradeForm applies the rules that need no history.
func gradeForm(a *Answer, figures []figure, regions []string) verdict {
	if !a.Count.Served {
		return verdict{kind: KindTolerance, detail: "it was served without a count"}
	}
	for _, f := range figures {
		if f.Served && !f.withinTolerance() {
			return verdict{kind: KindTolerance, detail: fmt.Sprintf("%s is %v", f.name(regions), f.Number)}
		}
	}
	if lack := a.Scope.malformed(); lack != "" && !a.Baseline {
		return verdict{kind: KindScope, detail: lack}
	}
	return verdict{}
}

func (j *judge) gradeGroup(e *epoch, grp *group, standings map[*side]standing) verdict {
	a, figures := grp.answer, figuresOf(grp.answer, j.Regions)
	if v := cmp.Or(j.gradeTiming(grp), gradeForm(a, figures, j.Regions)); v.kind != "" {
		return v
	}
	var nearest, mislabeled verdict
	for _, view := range e.viewsFor(grp.node, grp.got) {
		f := view.fit(a, figures)
		v := verdict{f.kind, f.detail, view, f}
		if f.kind != "" {
			if nearest.view == nil || f.distance(a.Count) < nearest.fit.distance(a.Count) {
				nearest = v
			}
			continue
		}
		if v.kind, v.detail = j.gradeLabel(grp, view, f.count, standings[view.side]); v.kind == "" {
			return v
		}
		mislabeled = cmp.Or(mislabeled, v)
	}
	return cmp.Or(mislabeled, e.blameSide(grp, figures), nearest)
}

// distance is how far a count lies from those that were possible.
func (f fit) distance(count Number) float64 {
	possible := f.truth.cells[nodesCell]
	return max(possible.low-count.Value, count.Value-possible.high, 0)
}

// blameSide convicts a node that served the right answer of another side.
func (e *epoch) blameSide(grp *group, figures []figure) verdict {
	for _, s := range e.sides {
		if v := e.viewOf(s); v.bars(grp.node, grp.got) && v.fit(grp.answer, figures).kind == "" {
			return verdict{kind: KindOtherSide, detail: fmt.Sprintf("it is right for a side of %d that this node was cut off from, so it had to answer for its own or refuse", s.size)}
		}
	}
	return verdict{}
}

func (j *judge) gradeLabel(grp *group, v *view, count interval, before standing) (Kind, string) {
	scope := grp.answer.Scope
	switch {
	case grp.answer.Baseline:
		return "", ""
	case scope.UsualCount > (1+CountTolerance)*j.peak:
		return KindScope, fmt.Sprintf("its usual count is %v, but no side has had over %v nodes", scope.UsualCount, j.peak)
	case v.reach == wholeSide:
		return before.after(v, count, true).grade(v, scope, grp.seen.To)
	}
	return j.gradeIsland(scope, v, count)
}

// gradeIsland holds routers whose line or uplink failed to the rules for a minority. They may have missed any of the mesh's counts.
func (j *judge) gradeIsland(scope Scope, v *view, count interval) (Kind, string) {
	half := j.Epoch / 2
	last := v.since.Truncate(half) - half
	usual := j.counted[last]
	if 2*count.high >= usual || !v.remembers(v.since-2*j.Epoch) {
		return "", ""
	}
	if scope.Kind == Whole {
		return KindUnlabeled, fmt.Sprintf("it says whole, but counts %v of the %v from before its line failed at %.4g", count, usual, j.lengths(v.since))
	}
	for end := j.firstEnd(); end <= v.since; end += half {
		usual = min(usual, cmp.Or(j.counted[end], usual))
	}
	if scope.UsualCount < (1-CountTolerance)*usual {
		return KindScope, fmt.Sprintf("its usual count is %v, but the mesh never counted under %v before its line failed at %.4g", scope.UsualCount, usual, j.lengths(v.since))
	}
	return "", ""
}

// settle enters a verdict in the report.
func (j *judge) settle(grp *group, v verdict) {
	r, figures := j.report, figuresOf(grp.answer, j.Regions)
	if v.kind != "" && len(j.badClocks) > 0 {
		v = j.gradeUndated(grp, figures, v)
	}
	if r.AnswersChecked += grp.nodes; v.view != nil {
		r.WorstError.raise(v.fit.errors)
		j.misses.add(v.fit.errors, grp.nodes)
	}
	if v.kind == "" {
		if v.fit.weak {
			r.WeaklyChecked += grp.nodes
		}
		return
	}
	grp.wrong = true
	r.Wrong += grp.nodes
	if r.WrongByKind == nil {
		r.WrongByKind = map[Kind]int{}
	}
	// The first finding of each kind is explained in any case.
	if len(r.Findings) < maxFindings || r.WrongByKind[v.kind] == 0 {
		if v.fit.kind != "" {
			v.detail += v.view.blame(figures, j.witnessOf(grp.answer))
		}
		w := j.window(grp.answer.Epoch.ID)
		r.Findings = append(r.Findings, Finding{v.kind, grp.answer.Epoch.ID, j.lengths(w.To), grp.node, grp.nodes, v.detail + "; served by " + j.describe(grp.node, w)})
	}
	r.WrongByKind[v.kind] += grp.nodes
}

// gradeUndated gives an answer a second hearing if wrong clocks may have ruled mesh time on its side. Its id then dates
// nothing, so its numbers are held to an epoch that ended at any time in the length before it appeared.
func (j *judge) gradeUndated(grp *group, figures []figure, first verdict) verdict {
	half := j.Epoch / 2
	end := (grp.got - j.firstEnd()).Truncate(half) + j.firstEnd() - half/2
	if j.undated == nil || j.undated.To != end {
		j.undated = newEpoch(j.History, window{span{From: end - j.Epoch, To: end}, j.edgeBlur() + 3*half/2})
	}
	for _, view := range j.undated.viewsFor(grp.node, grp.got) {
		if !view.outvoted() {
			continue
		}
		f := view.fit(grp.answer, figures)
		v := cmp.Or(gradeForm(grp.answer, figures, j.Regions), verdict{f.kind, f.detail, view, f})
		if v.kind == "" {
			return v
		}
		if first.view == nil {
			first = v
		}
	}
	return first
}
