package check

import (
	"fmt"
	"maps"
	"slices"
)

// maxFindings is how many wrong answers a report explains.
const maxFindings = 6

// refusedShare is the part of the eligible nodes that must lack an answer for an epoch to count as refused.
const refusedShare = 0.01

// Report grades every answer observed. Call it once.
func (g *Grader) Report() Report {
	r := &g.report
	j := judge{History: g.history, report: r, attendance: takeAttendance(g.history)}
	for _, id := range slices.Sorted(maps.Keys(g.byEpoch)) {
		j.gradeEpoch(id, g.byEpoch[id])
	}
	eligible, answered := 0, 0
	r.RefusedEpochs = []int64{}
	for i := range r.Epochs {
		grade := &r.Epochs[i]
		grade.tally(g.byEpoch[grade.ID])
		eligible, answered = eligible+grade.Eligible, answered+grade.Answered
		if float64(grade.Eligible-grade.Answered) > refusedShare*float64(grade.Eligible) {
			r.RefusedEpochs = append(r.RefusedEpochs, grade.ID)
		}
	}
	r.EpochsChecked, r.AnsweredShare, r.FullShare = len(r.Epochs), 1, 1
	if eligible > 0 {
		r.AnsweredShare, r.FullShare = float64(answered)/float64(eligible), float64(g.fullPairs)/float64(eligible)
	}
	r.AgeP50Seconds, r.AgeP99Seconds = g.ages.quantileSeconds(0.5), g.ages.quantileSeconds(0.99)
	r.ServedP50Seconds, r.ServedP99Seconds = g.delays.quantileSeconds(0.5), g.delays.quantileSeconds(0.99)
	return *r
}

func (grade *EpochGrade) tally(groups []*group) {
	for _, grp := range groups {
		if grp.wrong {
			grade.Wrong += grp.nodes
		}
		if grp.answer.Scope.Kind == Partition {
			grade.Partition += grp.nodes
		}
	}
}

// judge grades groups of answers, one epoch at a time.
type judge struct {
	*History
	report     *Report
	attendance attendance
}

func (j *judge) gradeEpoch(id int64, groups []*group) {
	e := newEpoch(j.History, id)
	bySide := map[string]*group{}
	for _, grp := range groups {
		if j.offClock(grp.node, grp.seen.From) {
			continue
		}
		j.report.AnswersChecked += grp.nodes
		kind, detail := j.gradeGroup(e, grp)
		if other := bySide[grp.answer.Scope.Side]; kind == "" && other != nil && e.divides(grp, other) {
			kind, detail = KindSameSide, fmt.Sprintf("node %d, across the cut, also calls its side %q", other.node, grp.answer.Scope.Side)
		}
		if kind != "" {
			j.convict(e, grp, kind, detail)
		} else if grp.answer.Scope.Kind != "" {
			bySide[grp.answer.Scope.Side] = grp
		}
	}
}

func (e *epoch) divides(a, b *group) bool {
	return e.apartness(e.sides.of(a.node), e.sides.of(b.node), max(a.started, b.started)).surely > e.shortAbsence()
}

func (j *judge) convict(e *epoch, grp *group, kind Kind, detail string) {
	r := j.report
	grp.wrong = true
	r.Wrong += grp.nodes
	if r.WrongByKind == nil {
		r.WrongByKind = map[Kind]int{}
	}
	r.WrongByKind[kind] += grp.nodes
	if len(r.Findings) < maxFindings {
		detail += "; served by " + e.describe(grp.node)
		r.Findings = append(r.Findings, Finding{kind, grp.answer.Epoch.ID, j.lengths(e.To), grp.node, grp.nodes, detail})
	}
}

// gradeGroup returns the first rule that an answer breaks, if any.
func (j *judge) gradeGroup(e *epoch, grp *group) (Kind, string) {
	if kind, detail := j.untimely(grp.answer, grp.seen); kind != "" {
		return kind, detail
	}
	if !grp.answer.Count.Served {
		return KindTolerance, "it was served without a count"
	}
	figures := figuresOf(grp.answer, j.Regions)
	for _, f := range figures {
		if f.Served && !f.withinTolerance() {
			return KindTolerance, fmt.Sprintf("%s is %v", f.name(j.Regions), f.Number)
		}
	}
	views := e.viewsFor(grp.node, grp.started)
	var kind Kind
	var detail string
	for _, view := range views {
		if t, fits := e.fit(view, figures); fits {
			j.report.WorstError.note(figures, t)
			if kind, detail = j.gradeLabel(e, view, grp); kind == "" {
				return "", ""
			}
		}
	}
	if kind != "" {
		return kind, detail
	}
	return j.explainMiss(e, views[0], figures)
}

// fit finds the truth of one side that an answer agrees with.
func (e *epoch) fit(view *side, figures []figure) (t *truth, fits bool) {
	if view.expected == nil {
		view.expected = e.expect(e.seenFrom(view))
		view.envelope = view.expected.envelope()
	}
	if _, missed := view.envelope.firstMiss(figures); missed || len(view.expected.choices) == 0 {
		return view.envelope, !missed
	}
	s, result := view.expected.findSubset(figures)
	if result == subsetFound {
		return s.found, true
	}
	return view.envelope, result == gaveUp
}

func (j *judge) explainMiss(e *epoch, view *side, figures []figure) (Kind, string) {
	j.report.WorstError.note(figures, view.envelope)
	kind, detail := KindInconsistent, "no set of whole nodes gives all of its numbers"
	if m, missed := view.envelope.firstMiss(figures); missed {
		kind, detail = m.kind, fmt.Sprintf("%s is %v, but the truth is %v", m.name(j.Regions), m.Number, m.truth)
	}
	if len(j.report.Findings) < maxFindings {
		detail += e.blame(view, figures)
	}
	return kind, detail
}

func (j *judge) gradeLabel(e *epoch, view *side, grp *group) (Kind, string) {
	switch kind := grp.answer.Scope.Kind; kind {
	case "":
	case Partition:
		if j.mustBeWhole(&j.attendance, grp.seen.To) {
			return KindMislabeled, fmt.Sprintf("it still says partition at %.4g, with no cut or outage in the last two epochs", j.lengths(grp.seen.To))
		}
	case Whole:
		coversAll := grp.answer.Count.Low >= float64(view.envelope.most.cells[nodesCell])
		if view.shortfall[coversAll] == nil {
			view.shortfall[coversAll] = e.findShortfall(view, &j.attendance, coversAll)
		}
		if why := e.whyPartition(view.shortfall[coversAll], grp.answer.Count); why != "" {
			return KindUnlabeled, why
		}
	default:
		return KindMislabeled, fmt.Sprintf("its scope is %q", kind)
	}
	return "", ""
}
