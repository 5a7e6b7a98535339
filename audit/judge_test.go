//go:build linux

package audit

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
)

const statsPath, recordPath = "/v1/stats", "/v1/record"

// served is one process serving one answer, however often it was asked.
type served struct {
	run    *run
	answer *answer
	// end is that of its epoch, by the audit's clock.
	end float64
	// first is when it was first heard, and lastNewest when it was last asked for and given as the newest.
	first, lastNewest float64
	view              viewpoint
	weak, wrong       bool
}

// sighting is a reply to a request for the newest answer.
type sighting struct {
	span
	*answer
}

type (
	runAnswer struct {
		run    *run
		answer *answer
	}
	runEpoch struct {
		run *run
		id  int64
	}
	puzzleKey struct {
		view      viewpoint
		questions *questions
	}
	shareKey struct {
		record    *heldRecord
		questions *questions
	}
	attempt struct {
		view   viewpoint
		answer *answer
	}
)

// verdict is what the judge made of a history.
type verdict struct {
	*geography
	// findings holds each broken promise once for each process and reply, by the name of the check.
	findings map[string][]string
	answers  map[runAnswer]*served
	// right lists the answers of the audited program whose numbers hold, in the order heard.
	right   []*served
	rightOf map[*run][]*served
	heard   map[*run][]sighting
	// first is the answer with which each process first served each epoch.
	first map[runEpoch]*served

	parsed     map[string]*answer
	shares     map[shareKey]share
	puzzles    map[puzzleKey]*puzzle
	explained  map[attempt]explanation
	outlooks   map[attempt]*outlook
	reported   map[string]bool
	replacedIn memo[[3]viewpoint, float64]
	leftIn     memo[[2]viewpoint, float64]
}

func judge(h *history) *verdict {
	v := judgeEachReply(h)
	for _, s := range v.right {
		v.checkLabel(s)
	}
	v.checkSides()
	v.checkOrder()
	return v
}

func judgeEachReply(h *history) *verdict {
	v := &verdict{
		geography: newGeography(h), findings: map[string][]string{}, answers: map[runAnswer]*served{}, heard: map[*run][]sighting{},
		first: map[runEpoch]*served{}, rightOf: map[*run][]*served{}, parsed: map[string]*answer{}, shares: map[shareKey]share{},
		puzzles: map[puzzleKey]*puzzle{}, explained: map[attempt]explanation{}, outlooks: map[attempt]*outlook{}, reported: map[string]bool{},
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
	return v
}

// find notes a broken promise, unless it goes by the clock and wrong clocks may lately have ruled the node's side.
func (v *verdict) find(check string, r *run, at float64, format string, args ...any) (noted bool) {
	misled := func(ago float64) bool { return len(v.rulingClocks(r.node, at-ago)) > 0 }
	if slices.Contains([]string{"expiry", "age", "on-time", "newest", "by-id"}, check) && slices.ContainsFunc([]float64{0, 1, 2}, misled) {
		return false
	}
	text := fmt.Sprintf(format, args...)
	if key := fmt.Sprintf("%s %p %s", check, r, text); !v.reported[key] {
		v.reported[key] = true
		v.findings[check] = append(v.findings[check], fmt.Sprintf("node %d at %.3f: %s", r.node, at, text))
	}
	return true
}

func (v *verdict) convict(check string, s *served, format string, args ...any) {
	if v.find(check, s.run, s.first, "the epoch ending at %v (%s): %s", s.end, s.answer.summary(), fmt.Sprintf(format, args...)) {
		s.wrong = true
	}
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
	same := func(h *heldRecord) bool { return maps.Equal(common(h.record), common(got)) }
	if err != nil || x.status != http.StatusOK || !slices.ContainsFunc(held, same) {
		v.find("record", x.run, x.to, "its record is %d %s, not %v", x.status, x.body, held[0].record)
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
	refusal := x.status == http.StatusServiceUnavailable && a.Status == "not_converged" && a.Reason != "" && len(a.figures) == 0 && x.retryAfter != ""
	ok := x.status == http.StatusOK && a.Status == "ok" && !a.figures["/count"].refused && a.Revision >= 0 && a.Revision < len(v.revisions)
	switch {
	case !ok && !refusal || !v.namesItsEpoch(x, a):
		v.find("form", x.run, x.to, "%s gave %d, Retry-After %q and %.300s", x.path, x.status, x.retryAfter, x.body)
	case ok:
		v.checkAnswer(x, a)
	}
}

func (v *verdict) namesItsEpoch(x exchange, a *answer) bool {
	return a.Epoch.End.UnixNano() == a.Epoch.ID*int64(v.length/2) && a.Epoch.End.Sub(a.Epoch.Start) == v.length &&
		(x.path == statsPath || x.path == fmt.Sprint(statsPath, "?epoch=", a.Epoch.ID))
}

func (v *verdict) checkAnswer(x exchange, a *answer) {
	s := v.answers[runAnswer{x.run, a}]
	if s == nil {
		s = &served{run: x.run, answer: a, end: v.trueEnd(x, a), first: x.to, lastNewest: math.Inf(-1)}
		v.answers[runAnswer{x.run, a}] = s
		v.checkCoverage(s)
		v.checkFresh(s)
		v.checkRevision(s)
	}
	if v.first[runEpoch{x.run, a.Epoch.ID}] == nil {
		v.first[runEpoch{x.run, a.Epoch.ID}] = s
	}
	v.checkAge(x, s)
	if x.path == statsPath {
		// With coverage this is promise 4. Mesh time is an estimate, so an expiry is timed as loosely as any edge.
		if s.lastNewest = x.from; x.from > s.end+1+edgeBlur {
			v.convict("expiry", s, "it was served after it expired")
		}
	}
}

// rulingClocks lists the errors of the clocks on a node's side, if at least half of them are wrong.
func (g *geography) rulingClocks(node int, at float64) (errors []float64) {
	side, wrong := 0, 0
	for _, r := range g.runningAt(at) {
		if len(g.apart(r.node, node, instant(at))) == 0 {
			side, wrong = side+1, wrong+min(1, len(g.lines[r.node].clockErrors))
			errors = append(errors, g.lines[r.node].clockErrors...)
		}
	}
	if 2*wrong < side {
		return nil
	}
	return errors
}

// trueEnd lets an id follow wrong clocks that rule the node's side.
func (v *verdict) trueEnd(x exchange, a *answer) float64 {
	end := v.endOf(a.Epoch.ID)
	if math.Abs(end-x.to) < keptEpochs {
		return end
	}
	for _, off := range v.rulingClocks(x.run.node, x.to) {
		if math.Abs(end-off-x.to) < keptEpochs {
			return end - off
		}
	}
	return end
}

func (v *verdict) checkCoverage(s *served) {
	var whys []string
	for _, view := range v.viewsOf(s) {
		e := v.explain(s.answer, view)
		if e.why != "" {
			whys = append(whys, fmt.Sprintf("for the side of node %d, %s", view.node, e.why))
			continue
		}
		if s.view, s.weak = view, e.weak; !s.run.legacy {
			v.right, v.rightOf[s.run] = append(v.right, s), append(v.rightOf[s.run], s)
		}
		v.checkCover(s)
		return
	}
	v.convict("figures", s, "%s", strings.Join(whys, " | "))
}

// explain saves the search when many nodes serve the same text.
func (v *verdict) explain(a *answer, view viewpoint) explanation {
	e, done := v.explained[attempt{view, a}]
	if done {
		return e
	}
	q := v.revisions[a.Revision].questions
	key := puzzleKey{view, q}
	if v.puzzles[key] == nil {
		v.puzzles[key] = newPuzzle(q, v.candidatesOf(view), func(held *heldRecord) share {
			if v.shares[shareKey{held, q}] == nil {
				v.shares[shareKey{held, q}] = q.shareOf(held.record)
			}
			return v.shares[shareKey{held, q}]
		})
	}
	if e.why = a.looseFigure(); e.why == "" {
		e = v.puzzles[key].explain(a)
	}
	v.explained[attempt{view, a}] = e
	return e
}

// checkFresh catches an answer from the future, and one that a restarted node can only have had from its disk.
func (v *verdict) checkFresh(s *served) {
	if s.first < s.end-edgeBlur {
		v.convict("expiry", s, "it was served before its end")
	}
	if !v.couldHaveHeard(s.run, s.end, s.first) {
		v.convict("afresh", s, "no chain of running processes leads here from that epoch")
	}
}

// couldHaveHeard reports whether word could have passed, in memory alone, from an epoch's end to a process by some moment.
func (g *geography) couldHaveHeard(r *run, end, by float64) bool {
	reached := []*run{r}
	for i := 0; i < len(reached); i++ {
		p := reached[i]
		if p.began.from <= end+edgeBlur {
			return true
		}
		for _, other := range g.runs {
			both := span{max(p.began.from, other.began.from), min(p.ended.to, other.ended.to, by)}
			parts := func(c *cut) bool { return c.surely().contains(both) }
			if both.from <= both.to && !slices.Contains(reached, other) && !slices.ContainsFunc(g.apart(p.node, other.node, both), parts) {
				reached = append(reached, other)
			}
		}
	}
	return false
}

func (v *verdict) checkRevision(s *served) {
	id := s.answer.Epoch.ID
	if id < v.revisions[s.answer.Revision].fromEpoch {
		v.convict("revision", s, "revision %d applies too early", s.answer.Revision)
	}
	for number, rev := range v.revisions {
		if s.answer.Revision < number && id >= rev.fromEpoch && v.knows(s.run.node, rev, s.end) {
			v.convict("revision", s, "it has revision %d, not %d", s.answer.Revision, number)
		}
	}
}
