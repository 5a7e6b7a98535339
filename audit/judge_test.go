//go:build linux

package audit

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
)

const statsPath, recordPath = "/v1/stats", "/v1/record"

// served is one process serving one answer, however often it was asked.
type served struct {
	run    *run
	answer *answer
}

// verdict is what the judge made of a history.
type verdict struct {
	*history
	// findings holds each broken promise once for each process and reply, by the name of the check.
	findings map[string][]string
	answers  map[served]reading // nil for one that no reading explains
	wrong    map[served]bool
	// adopted holds the side that a process speaks for in an epoch that began before it did.
	adopted map[served]int
	heard   map[*run][]sighting
	// first is when each process had first served each epoch.
	first map[runEpoch]float64
	owed  int // pairs of a calm epoch and a node

	parsed    map[string]*answer
	explained map[string]explanation
	reported  map[string]bool
}

type runEpoch struct {
	run *run
	id  int64
}

type explanation struct {
	covered reading
	why     string
}

// sighting is a reply to a request for the newest answer.
type sighting struct {
	span
	*answer
}

func judge(h *history) *verdict {
	v := &verdict{
		history: h, findings: map[string][]string{}, answers: map[served]reading{}, wrong: map[served]bool{},
		heard: map[*run][]sighting{}, parsed: map[string]*answer{}, explained: map[string]explanation{}, reported: map[string]bool{},
		first: map[runEpoch]float64{}, adopted: map[served]int{},
	}
	for _, x := range h.exchanges {
		for _, p := range x.run.pauses {
			if p.surely().contains(instant(x.from)) {
				x.from = p.ended.from // a frozen process cannot have replied sooner
			}
		}
		switch {
		case x.method != http.MethodGet:
		case x.path == recordPath:
			v.checkRecord(x)
		case strings.HasPrefix(x.path, statsPath):
			v.checkStats(x)
		}
	}
	v.checkSides()
	v.checkOneIDForEachSide()
	v.checkAnswered()
	v.checkOrder()
	return v
}

func (v *verdict) find(check string, r *run, at float64, format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	if key := fmt.Sprintf("%s %p %s", check, r, text); !v.reported[key] {
		v.reported[key] = true
		v.findings[check] = append(v.findings[check], fmt.Sprintf("node %d at %.3f: %s", r.node, at, text))
	}
}

func (v *verdict) convict(check string, s served, at float64, format string, args ...any) {
	v.wrong[s] = true
	v.find(check, s.run, at, "the epoch ending at %v (%s): %s", v.epoch(s.answer.Epoch.ID).to, s.answer.summary(), fmt.Sprintf(format, args...))
}

// checkRecord compares the fields that every revision allows.
func (v *verdict) checkRecord(x exchange) {
	common := func(r record) record {
		for _, rev := range v.revisions {
			r = rev.allowed(r)
		}
		return r
	}
	var got record
	err := json.Unmarshal([]byte(x.body), &got)
	held := x.run.recordsIn(x.span)
	if err != nil || x.status != http.StatusOK || !slices.ContainsFunc(held, func(r record) bool { return maps.Equal(common(r), common(got)) }) {
		v.find("record", x.run, x.to, "its record is %d %s, not one of %v", x.status, x.body, held)
	}
}

func (v *verdict) checkStats(x exchange) {
	newest := x.path == statsPath
	if x.status != http.StatusOK && !newest {
		v.checkRemembered(x)
	}
	if x.status == http.StatusNotFound && !newest {
		return
	}
	a := v.parsed[x.body]
	if a == nil {
		var err error
		if a, err = parseAnswer(x.body); err != nil {
			v.find("form", x.run, x.to, "%v in %q", err, x.body)
			return
		}
		v.parsed[x.body] = a
	}
	if newest {
		v.heard[x.run] = append(v.heard[x.run], sighting{x.span, a})
	}
	if x.status == http.StatusServiceUnavailable && a.Status == "not_converged" && a.Reason != "" && len(a.figures) == 0 {
		if x.retryAfter == "" || !v.namesItsEpoch(x, a) {
			v.find("form", x.run, x.to, "%s was refused with Retry-After %q and %.300s", x.path, x.retryAfter, x.body)
		}
		return
	}
	if !v.wellFormed(x, a) {
		v.find("form", x.run, x.to, "%s gave %d %.300s", x.path, x.status, x.body)
		return
	}
	s := served{x.run, a}
	if _, judged := v.answers[s]; !judged {
		v.answers[s] = v.checkCoverage(s, x.to)
		v.checkFresh(s, x.span)
		v.checkRevision(s, x.to)
	}
	if _, before := v.first[runEpoch{x.run, a.Epoch.ID}]; !before {
		v.first[runEpoch{x.run, a.Epoch.ID}] = x.to
	}
	v.checkAge(x, a)
	if newest {
		v.checkNewest(s, x.span)
	}
}

func (v *verdict) wellFormed(x exchange, a *answer) bool {
	return x.status == http.StatusOK && a.Status == "ok" && !a.figures["/count"].refused && v.namesItsEpoch(x, a) &&
		(a.Scope.Kind == "whole" || a.Scope.Kind == "partition") && a.Scope.Side != "" &&
		a.Revision >= 0 && a.Revision < len(v.revisions)
}

func (v *verdict) namesItsEpoch(x exchange, a *answer) bool {
	return a.Epoch.End.UnixNano() == a.Epoch.ID*int64(v.length/2) && a.Epoch.End.Sub(a.Epoch.Start) == v.length &&
		(x.path == statsPath || x.path == fmt.Sprint(statsPath, "?epoch=", a.Epoch.ID))
}

func (v *verdict) checkCoverage(s served, at float64) reading {
	epoch, whys := v.epoch(s.answer.Epoch.ID), []string{}
	for _, view := range v.views(s.run, epoch, at) {
		e := v.explainOnce(s.answer, v.candidates(epoch, view))
		if e.why != "" {
			whys = append(whys, fmt.Sprintf("for the side of node %d, %s", view, e.why))
			continue
		}
		if reason := v.whyPartition(epoch, view, e.covered, at); reason != "" && s.answer.Scope.Kind == "whole" {
			v.convict("unlabeled", s, at, "it says whole, but %s", reason)
		}
		if s.run.began.from > epoch.from {
			v.adopted[s] = view
		}
		return e.covered
	}
	v.convict("figures", s, at, "%s", strings.Join(whys, " | "))
	return nil
}

// explainOnce saves the search when many nodes serve the same text.
func (v *verdict) explainOnce(a *answer, candidates []candidate) explanation {
	key := fmt.Appendf(nil, "%p", a)
	for _, c := range candidates {
		key = fmt.Appendf(key, "%p%t", c.run, c.optional)
	}
	e, done := v.explained[string(key)]
	if !done {
		e.covered, e.why = explain(a, v.revisions[a.Revision].questions, candidates)
		v.explained[string(key)] = e
	}
	return e
}

// checkFresh catches an answer from the future, and one that a restarted node can only have had from its disk.
func (v *verdict) checkFresh(s served, asked span) {
	epoch := v.epoch(s.answer.Epoch.ID)
	if asked.to < epoch.to-edgeBlur {
		v.convict("expiry", s, asked.to, "it was served before its end")
	}
	for _, c := range v.cuts {
		alone := !slices.ContainsFunc(v.runs, func(r *run) bool { return r.node != s.run.node && !c.divides(r.node, s.run.node) })
		if alone && c.surely().contains(span{s.run.began.from, asked.to}) && epoch.from+edgeBlur < s.run.began.from {
			v.convict("afresh", s, asked.to, "the process has reached no one since it started")
		}
	}
	if !v.couldHaveHeard(s.run, epoch.to, asked.to) {
		v.convict("afresh", s, asked.to, "no chain of running processes leads here from that epoch")
	}
}

// couldHaveHeard reports whether word could have passed, in memory alone, from an epoch's end to a process by some moment.
func (h *history) couldHaveHeard(r *run, end, by float64) bool {
	reached := []*run{r}
	for i := 0; i < len(reached); i++ {
		p := reached[i]
		if p.began.from <= end+edgeBlur {
			return true
		}
		for _, other := range h.runs {
			both := span{max(p.began.from, other.began.from), min(p.ended.to, other.ended.to, by)}
			parts := func(c *cut) bool { return c.divides(p.node, other.node) && c.surely().contains(both) }
			if both.from <= both.to && !slices.Contains(reached, other) && !slices.ContainsFunc(h.cuts, parts) {
				reached = append(reached, other)
			}
		}
	}
	return false
}

// checkRevision holds a node to a revision once it has been in reach of it for two epochs.
func (v *verdict) checkRevision(s served, at float64) {
	id, end := s.answer.Epoch.ID, v.epoch(s.answer.Epoch.ID).to
	if id < v.revisions[s.answer.Revision].fromEpoch {
		v.convict("revision", s, at, "revision %d applies too early", s.answer.Revision)
	}
	for number, rev := range v.revisions {
		known := rev.submitted.to < end-2 && len(v.apart(s.run.node, rev.node, span{end - 2, at})) == 0
		if known && id >= rev.fromEpoch && s.answer.Revision < number {
			v.convict("revision", s, at, "it has revision %d, not %d", s.answer.Revision, number)
		}
	}
}

// checkNewest applies the promises that go by the clock.
func (v *verdict) checkNewest(s served, asked span) {
	// Mesh time is an estimate of the median clock, so an expiry is timed as loosely as any edge.
	if asked.from > v.epoch(s.answer.Epoch.ID).to+1+edgeBlur {
		v.convict("expiry", s, asked.from, "it was served after it expired")
	}
	if s.answer.Scope.Kind == "partition" && v.mustBeWhole(asked) {
		v.convict("whole", s, asked.from, "it says partition, with no cut or outage for two epochs")
	} else if s.answer.Scope.Kind == "partition" && v.missesFew(s.run.node, asked) {
		v.convict("few-missing", s, asked.from, "it says partition, but is a majority that has missed under three nodes or 2%% for two epochs")
	}
	covered := v.answers[s]
	if covered == nil {
		return
	}
	view, adopted := v.adopted[s]
	if !adopted {
		view = s.run.node
	}
	for _, r := range v.runs {
		_, in := covered[r]
		if in && r.ended.to < asked.from-2 {
			v.convict("two-epochs", s, asked.from, "node %d is still in", r.node)
		}
		if !in && v.undisturbed(r, view, span{asked.from - 2, asked.to}.widen(jointBlur)) {
			v.convict("two-epochs", s, asked.from, "node %d is not yet in", r.node)
		}
	}
}

// checkSides looks for one side id on both sides of a cut.
func (v *verdict) checkSides() {
	type key struct {
		epoch int64
		side  string
	}
	groups := map[key][]served{}
	for s := range v.answers {
		k := key{s.answer.Epoch.ID, s.answer.Scope.Side}
		groups[k] = append(groups[k], s)
	}
	for k, group := range groups {
		epoch := v.epoch(k.epoch)
		for _, s := range group {
			for _, c := range v.cuts {
				across := func(o served) bool {
					felt := span{max(c.began.to, s.run.began.to, o.run.began.to), c.ended.from}
					return c.divides(s.run.node, o.run.node) && epoch.overlap([]span{felt}) > shortAbsence
				}
				if slices.ContainsFunc(group, across) {
					v.convict("sides", s, epoch.to, "a node across the cut has the same side id")
				}
			}
		}
	}
}

// checkOneIDForEachSide compares the processes that an answer covers: those that served the epoch must agree.
func (v *verdict) checkOneIDForEachSide() {
	theirs := map[runEpoch]*answer{}
	for s := range v.answers {
		theirs[runEpoch{s.run, s.answer.Epoch.ID}] = s.answer
	}
	for s, covered := range v.answers {
		epoch := v.epoch(s.answer.Epoch.ID)
		for other := range covered {
			switch a := theirs[runEpoch{other, s.answer.Epoch.ID}]; {
			case a == nil || a == s.answer || !v.undisturbed(other, s.run.node, span{epoch.from, epoch.to + 0.5}):
			case a.Scope.Side != s.answer.Scope.Side:
				v.convict("sides", s, epoch.to, "a node on its side has another side id")
			case !v.cutChanges(span{epoch.from, epoch.to + 0.5}) && !a.sameFigures(s.answer):
				// A cut that interrupts a pass can leave neighbours with different bounds, all true.
				v.convict("sides", s, epoch.to, "a node on its side has other figures")
			}
		}
	}
}

// checkAnswered keeps refusals honest: every node owes a complete answer, from E/2 after its end
// until it expires, for each epoch in which nothing began or ended.
func (v *verdict) checkAnswered() {
	for _, r := range v.runs {
		for end := 1.0; end+1 < r.ended.from; end += 0.5 {
			stranded := r.strandedBy != nil && r.strandedBy.lingering().touches(span{end - 1, end})
			if stranded || !v.calm(r.node, end) || !v.undisturbed(r, r.node, span{end - 1, end + 1}) || v.refusesAsNewcomer(r, end) {
				continue
			}
			v.owed++
			id, due := v.epochID(end), span{end + 0.5, end + 1 - edgeBlur}
			if !v.answered(r, end) {
				v.find("answered", r, end, "no complete answer for the calm epoch ending at %v", end)
			}
			for _, s := range v.heard[r] {
				if due.contains(s.span) && (s.Status != "ok" || s.Epoch.ID < id) {
					v.find("on-time", r, s.from, "no answer E/2 after the calm epoch ending at %v: %s", end, s.Reason)
				}
			}
		}
	}
}

func (v *verdict) answered(r *run, end float64) bool {
	return slices.ContainsFunc(v.heard[r], func(s sighting) bool { return s.complete && s.Epoch.ID == v.epochID(end) })
}
