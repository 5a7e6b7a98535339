//go:build linux

package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// outlook is what a side must and may go by when it gives an answer.
type outlook struct {
	// bound is the past that asks the least of it, and free holds those that it may take a label from.
	bound past
	free  []past
	// guessed is set while its label goes back to when it had never been counted.
	guessed bool
	// borrowed is set if its usual count and since are those of a side that it has merged with.
	borrowed bool
}

// usualTolerance is how far usual_count may lie outside the interval that it was taken from, as after a power cut.
const usualTolerance = 0.01

// maxPasts is how many of the sides that have merged are followed, the largest first.
const maxPasts = 8

func (v *verdict) outlookOf(s *served) *outlook {
	if o := v.outlooks[attempt{s.view, s.answer}]; o != nil {
		return o
	}
	f, o, scope := v.forebearsOf(s), &outlook{}, s.answer.Scope
	boundBy := func(forebear *served) past {
		if forebear == nil {
			return v.leadingTo(nil, s)
		}
		return v.leadingTo(v.outlookOf(forebear).bound, s)
	}
	asked := func(forebear *served) []float64 {
		p := boundBy(forebear)
		return []float64{leastUsual(v.demands(p, s.first)), largest(p)}
	}
	followed := slices.MinFunc(f.binding, func(a, b *served) int { return slices.Compare(asked(a), asked(b)) })
	o.bound = boundBy(followed)
	for _, forebear := range f.allowing {
		if forebear == nil {
			o.free, o.guessed = append(o.free, boundBy(nil)), true
			continue
		}
		before := v.outlookOf(forebear)
		o.guessed = o.guessed || before.guessed && forebear.answer.Scope.Kind == "partition"
		for _, p := range before.free {
			o.free = append(o.free, v.leadingTo(p, s))
		}
	}
	slices.SortStableFunc(o.free, func(a, b past) int { return cmp.Compare(largest(b), largest(a)) })
	o.free = o.free[:min(len(o.free), maxPasts)]
	o.borrowed = slices.ContainsFunc(f.all, func(other *served) bool {
		if other == followed && !v.outlookOf(other).borrowed {
			return false
		}
		theirs, reasons := other.answer.Scope, v.demands(boundBy(other), s.first)
		return theirs.Kind == "partition" && theirs.UsualCount == scope.UsualCount && theirs.Since.Equal(scope.Since) ||
			other != followed && (theirs.Kind == "partition" || slices.Contains(f.binding, other)) && len(reasons) > 0 && v.whyNotUsual(s, reasons, reasons) == ""
	})
	v.outlooks[attempt{s.view, s.answer}] = o
	return o
}

func largest(p past) (most float64) {
	for _, c := range p {
		most = max(most, c.most+c.joining())
	}
	return most
}

func leastUsual(reasons []reason) float64 {
	if len(reasons) == 0 {
		return 0
	}
	return slices.MinFunc(reasons, func(a, b reason) int { return cmp.Compare(a.usual, b.usual) }).usual
}

// checkLabel applies the rules for scope.kind, scope.usual_count, scope.since and scope.joining.
func (v *verdict) checkLabel(s *served) {
	scope := s.answer.Scope
	if scope.Side == "" || scope.Kind != "whole" && scope.Kind != "partition" {
		v.convict("label", s, "its scope is %+v", scope)
		return
	}
	if least, most := v.joiners(s.view); math.Max(least-scope.Joining, scope.Joining-most) > statedBy(s).most/100 {
		v.convict("joining", s, "it says that %v are joining, not from %v to %v", scope.Joining, least, most)
	}
	o := v.outlookOf(s)
	demanded := v.demands(o.bound, s.first)
	if scope.Kind == "whole" {
		if len(demanded) > 0 {
			v.convict("label", s, "it says whole, but has been short of %v since %v", demanded[0].usual, demanded[0].to)
		}
		if count := s.answer.figures["/count"]; scope.UsualCount != 0 && (scope.UsualCount < math.Floor(count.low) || scope.UsualCount > math.Ceil(count.high)) {
			v.convict("usual", s, "it says whole with a usual count of %v", scope.UsualCount)
		}
		return
	}
	allowed, most := v.leeway(s, o)
	why := v.whyNotUsual(s, demanded, allowed)
	switch {
	case len(allowed) == 0:
		v.convict("label", s, "it says partition, but has had no fall or shortfall for two epochs")
	case scope.UsualCount <= 0 || scope.UsualCount > (1+usualTolerance)*most:
		v.convict("usual", s, "its usual count is %v, and no side has had over %v since it fell short", scope.UsualCount, most)
	case why != "" && !o.borrowed:
		v.convict("usual", s, "%s", why)
	}
}

// leeway lists the reasons that an answer may have for its label, and the most that it may compare itself with.
func (v *verdict) leeway(s *served, o *outlook) (allowed []reason, most float64) {
	for _, p := range o.free {
		if o.guessed { // it may go by the routers that it had heard of
			first := p[0]
			heard := headcount{view: v.viewOf(first.view.node, first.end()-1), most: v.startedBy(first.end() + 0.5), hearsay: true}
			p = append(past{heard}, p...)
		}
		reasons := v.allowances(p, max(s.end, s.lastNewest))
		allowed, most = append(allowed, reasons...), max(most, v.mostUnder(p, reasons))
	}
	if o.guessed && len(allowed) > 0 {
		allowed = append(allowed, reason{span: span{math.Inf(-1), s.end}})
	}
	// Word of a count may have reached a side that never served it.
	for end := s.end; end > s.end-longestGap; end -= 0.5 {
		most = max(most, float64(len(v.runningAt(end))))
	}
	return allowed, most
}

// mostUnder is the most that a past can compare itself with. What it counted before its label began has faded.
func (v *verdict) mostUnder(p past, reasons []reason) (most float64) {
	began := p.lastWhole() - 1
	for _, r := range reasons {
		began = min(began, r.from)
	}
	for _, c := range p {
		most = max(most, (c.most+c.joining())*math.Pow(0.9, v.hours(max(began-c.end(), 0))))
	}
	return math.Ceil(most)
}

// startedBy counts the routers that had ever run by a moment.
func (v *verdict) startedBy(at float64) float64 {
	nodes := map[int]bool{}
	for _, r := range v.runs {
		if r.began.from <= at {
			nodes[r.node] = true
		}
	}
	return float64(len(nodes))
}

// whyNotUsual examines what a partition compares itself with, and since when.
func (v *verdict) whyNotUsual(s *served, demanded, allowed []reason) string {
	scope, least := s.answer.Scope, cmp.Or(leastUsual(demanded), leastUsual(allowed))
	if scope.UsualCount < (1-usualTolerance)*least {
		return fmt.Sprintf("its usual count is %v, not at least %v", scope.UsualCount, least)
	}
	since := v.moment(scope.Since) - (v.endOf(s.answer.Epoch.ID) - s.end)
	tooSoon := !slices.ContainsFunc(allowed, func(r reason) bool { return r.from-1 <= since })
	tooLate := since > s.end+0.5 || len(demanded) > 0 && !slices.ContainsFunc(demanded, func(r reason) bool { return since <= r.to+0.5 })
	if tooSoon || tooLate {
		return fmt.Sprintf("it has been short since %.3f, when the count did not fall", since)
	}
	return ""
}

// joiners bounds the routers that were connected to a side for an epoch's last E/4, but had started too late to be counted.
func (g *geography) joiners(view viewpoint) (least, most float64) {
	last := span{view.end - shortAbsence - edgeBlur, view.end + jointBlur}
	scattered := !slices.ContainsFunc(g.candidatesOf(view), func(c candidate) bool { return !c.optional })
	for _, r := range g.runs {
		tried := span{max(r.began.to, view.end-shortAbsence), view.end + 0.5}
		cutOff := slices.ContainsFunc(g.apart(r.node, view.node, tried), func(c *cut) bool { return c.surely().contains(tried) })
		if r.began.to < view.end-1-edgeBlur || !r.possibly().touches(span{view.end - shortAbsence, tried.to}) || cutOff {
			continue
		}
		if most++; r.began.from > view.end-1+edgeBlur && !scattered && g.undisturbed(r, view.node, last) && !g.poorFor(r.node, view.end) {
			least++
		}
	}
	return least, most
}

// checkSides looks for one side id on both sides of a cut.
func (v *verdict) checkSides() {
	type name struct {
		end  float64
		side string
	}
	bearers := map[name]map[int]bool{}
	for _, s := range v.right {
		n := name{s.end, s.answer.Scope.Side}
		if bearers[n] == nil {
			bearers[n] = map[int]bool{}
		}
		bearers[n][s.view.node] = true
		for other := range bearers[n] {
			if v.surelyApart(s.view.node, other, epochEnding(s.end)) {
				v.convict("sides", s, "a side across a cut has the same id")
			}
		}
	}
}
