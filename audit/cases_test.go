//go:build linux

package audit

import (
	"cmp"
	"net/http"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/lab/cases"
)

// TestTheJudgeAgreesWithTheTable holds this judge to the same cases as the lab's checker.
func TestTheJudgeAgreesWithTheTable(t *testing.T) {
	try(t, cases.All())
}

// TestAPoorLineMayMissOnlyLaterCounts is not in the table, since the lab's checker excuses a poor line nothing.
func TestAPoorLineMayMissOnlyLaterCounts(t *testing.T) {
	alone := func(name string, usual float64, broken cases.Promise, more ...cases.Fault) cases.Case {
		faults := []cases.Fault{{Do: cases.Unanswered, Nodes: []int{0}, At: 2.2}, {Do: cases.Join, Nodes: sequence(50, 100), At: 2.2}}
		return cases.Case{Name: name, Nodes: 50, Faults: append(faults, more...), Broken: broken, Replies: []cases.Reply{
			{End: 2, Covers: sequence(0, 50), Scope: cases.Scope{Kind: "whole", Side: "a"}},
			{By: 1, End: 4, Covers: sequence(1, 100), Scope: cases.Scope{Kind: "whole", Side: "a"}},
			{End: 6, Covers: []int{0}, Scope: cases.Scope{Kind: "partition", Side: "b", Usual: usual, Since: 5.5}},
		}}
	}
	cut := cases.Fault{Do: cases.Cut, Nodes: []int{0}, At: 5.2}
	restart := cases.Fault{Do: cases.Crash, Nodes: []int{0}, At: 2.7, Until: 2.8}
	try(t, []cases.Case{
		alone("the count that it served", 50, ""), alone("less than it served", 45, cases.Label),
		alone("cut off, the count that it served", 50, "", cut), alone("cut off, less than it served", 45, cases.Label, cut),
		alone("restarted, the count that it served", 50, "", restart, cut), alone("restarted, less than it served", 45, cases.Label, restart, cut),
	})
}

func TestAnOutnumberedSideComparesItselfWithMoreThanItCounts(t *testing.T) {
	comparing := func(name string, usual float64, broken cases.Promise) cases.Case {
		return cases.Case{Name: name, Nodes: 4, Broken: broken, Faults: []cases.Fault{
			{Do: cases.Cut, Nodes: []int{0, 1}, At: 1.2}, {Do: cases.Cut, Nodes: []int{2}, At: 1.2, Until: 2.2}, {Do: cases.Cut, Nodes: []int{3}, At: 5.2},
		}, Replies: []cases.Reply{
			{By: 2, End: 4.5, Covers: []int{2, 3}, Scope: cases.Scope{Kind: "whole", Side: "a"}},
			{By: 2, End: 7, Covers: []int{2}, Scope: cases.Scope{Kind: "partition", Side: "b", Usual: usual, Since: 5.5}},
		}}
	}
	try(t, []cases.Case{comparing("the two that it was", 2, ""), comparing("itself", 1, cases.Label)})
}

func TestABlurredReturnThatNobodyAnsweredEndsNoFall(t *testing.T) {
	short := func(usual float64) cases.Scope {
		return cases.Scope{Kind: "partition", Side: "a", Usual: usual, Since: 1.5}
	}
	cutAgain := func(name string, lost int, scope cases.Scope, broken cases.Promise) cases.Case {
		return cases.Case{Name: name, Nodes: 100, Broken: broken, Faults: []cases.Fault{
			{Do: cases.Cut, Nodes: sequence(0, 30), At: 1.2, Until: 2.9}, {Do: cases.Cut, Nodes: sequence(0, lost), At: 4.2},
		}, Replies: []cases.Reply{
			{By: 99, End: 3, Covers: sequence(30, 100), Scope: short(100)}, {By: 99, End: 6, Covers: sequence(lost, 100), Scope: scope},
		}}
	}
	try(t, []cases.Case{
		cutAgain("70 of 100", 30, short(100), ""), cutAgain("70 are whole", 30, cases.Scope{Kind: "whole", Side: "a"}, cases.Label),
		cutAgain("20 of 100", 80, short(100), ""), cutAgain("20 of 70", 80, short(70), cases.Label),
	})
}

func TestOldDisksExcuseTheUsualCountOnlyIfTheSideHasNoOther(t *testing.T) {
	for _, c := range []struct {
		name           string
		copies         int
		flashed, usual float64
		wrong          bool
	}{
		{"both, and the count that they hold", 2, 5.3, 10, false},
		{"both, and less than they hold", 2, 5.3, 9, true},
		{"one of the two", 1, 5.3, 10, true},
		{"both, before the growth was counted", 2, 2.3, 10, true},
	} {
		h := historyOf(t, cases.Case{Nodes: 10, Faults: []cases.Fault{
			{Do: cases.Join, Nodes: sequence(10, 20), At: 2.2}, {Do: cases.Cut, Nodes: []int{0, 1}, At: 5.2},
			{Do: cases.Crash, Nodes: []int{0, 1}, At: c.flashed, Until: c.flashed + 0.1},
		}, Replies: []cases.Reply{
			{By: 9, End: 5, Covers: sequence(0, 20), Scope: cases.Scope{Kind: "whole", Side: "a"}},
			{End: 7, Covers: []int{0, 1}, Scope: cases.Scope{Kind: "partition", Side: "b", Usual: c.usual, Since: 5.5}},
		}})
		for _, r := range h.runs[len(h.runs)-c.copies:] {
			r.copied = &diskCopy{r.node, 2.1, c.flashed}
		}
		if found := judge(h).findings["usual"]; c.wrong != (len(found) > 0) {
			t.Errorf("%s: the judge found %q", c.name, found)
		}
	}
}

func TestOldDisksExcuseNothingThatTheSideHasKnownSince(t *testing.T) {
	type copies [2]struct{ taken, flashed float64 }
	short := func(by int, end, usual float64) cases.Reply {
		return cases.Reply{By: by, End: end, Covers: []int{0, 1}, Scope: cases.Scope{Kind: "partition", Side: "b", Usual: usual, Since: 5.5}}
	}
	whole := func(by int) cases.Reply {
		return cases.Reply{By: by, End: 5, Covers: sequence(0, 20), Scope: cases.Scope{Kind: "whole", Side: "a"}}
	}
	for _, c := range []struct {
		name         string
		copies       copies
		served       []cases.Reply
		wrong, right float64
	}{
		{"one copy holds 20", copies{{2.1, 5.6}, {5.2, 5.6}}, []cases.Reply{whole(1)}, 10, 20},
		{"the first served 20 before the second was replaced", copies{{2.1, 5.6}, {2.1, 8.6}}, []cases.Reply{short(0, 7, 20)}, 10, 20},
		{"both served 20 before the cut", copies{{2.1, 5.01}, {2.1, 5.01}}, []cases.Reply{whole(0), whole(1)}, 10, 20},
		{"both were taken under the label", copies{{8.5, 8.6}, {8.5, 8.6}}, []cases.Reply{short(0, 7, 20), short(1, 7, 20)}, 3, 20},
		{"20 was served only from the disks that are gone", copies{{2.1, 8.6}, {2.1, 8.6}}, []cases.Reply{short(0, 7, 20), short(1, 7, 20)}, 9, 10},
	} {
		for _, usual := range []float64{c.wrong, c.right} {
			faults := []cases.Fault{{Do: cases.Join, Nodes: sequence(10, 20), At: 2.2}, {Do: cases.Cut, Nodes: []int{0, 1}, At: 5.45}}
			for node, disk := range c.copies {
				faults = append(faults, cases.Fault{Do: cases.Crash, Nodes: []int{node}, At: disk.flashed, Until: disk.flashed + 0.01})
			}
			h := historyOf(t, cases.Case{Nodes: 10, Faults: faults, Replies: slices.Concat([]cases.Reply{whole(9)}, c.served, []cases.Reply{short(0, 11, usual)})})
			for node, r := range h.runs[len(h.runs)-2:] {
				r.copied = &diskCopy{node, c.copies[node].taken, c.copies[node].flashed}
			}
			v := judge(h)
			if found := v.findings["usual"]; len(v.right) != len(h.exchanges) || (usual == c.wrong) != (len(found) > 0) {
				t.Errorf("%s, and the side gives %v: the judge found %q", c.name, usual, found)
			}
		}
	}
}

func try(t *testing.T, all []cases.Case) {
	checks := map[cases.Promise][]string{cases.Numbers: {"figures"}, cases.Label: {"label", "usual", "sides"}, "form": {"form"}}
	for _, c := range all {
		t.Run(c.Name, func(t *testing.T) {
			found := judge(historyOf(t, c)).findings
			for promise, names := range checks {
				var findings []string
				for _, name := range names {
					findings = append(findings, found[name]...)
				}
				if broken := promise == c.Broken; broken != (len(findings) > 0) {
					t.Errorf("the promise %q is broken: %v, but the judge found %q", promise, broken, findings)
				}
			}
		})
	}
}

// enactment writes a case as the history that the audit would have recorded.
type enactment struct {
	history
	latest map[int]*run
}

func historyOf(t *testing.T, c cases.Case) *history {
	q := firstQuestions()
	q.numbers = map[string]numberField{"uplink_mbps": {0, 1e7, nil}, "loss": {0, 1, nil}}
	q.categories["region"] = cases.Regions()
	e := &enactment{history{origin: cases.Time(0), length: cases.Epoch, lines: map[int]line{}, revisions: []revision{{questions: q}}}, map[int]*run{}}
	e.reached = func(node int, _ span) []int {
		i := slices.IndexFunc(c.Faults, func(f cases.Fault) bool { return f.Reached != nil && slices.Contains(f.Nodes, node) })
		if i < 0 {
			return sequence(0, c.Nodes)
		}
		return c.Faults[i].Reached
	}
	e.replied = func(node int, s span) bool {
		return !slices.ContainsFunc(c.Faults, func(f cases.Fault) bool {
			return f.Do == cases.Unanswered && slices.Contains(f.Nodes, node) && span{f.At, cmp.Or(f.Until, never.to)}.contains(s)
		})
	}
	for node := range c.Nodes {
		e.start(node, cases.Founded, cases.Founded)
	}
	for _, f := range c.Faults {
		e.enact(t, f)
	}
	for _, r := range c.Replies {
		body, err := r.Body()
		must(t, err)
		by := slices.IndexFunc(e.runs, func(p *run) bool { return p.node == r.By && p.possibly().contains(instant(r.ServedAt())) })
		e.exchanges = append(e.exchanges, exchange{
			span: instant(r.ServedAt()), run: e.runs[by], method: http.MethodGet, path: statsPath, status: http.StatusOK, body: string(body),
		})
	}
	return &e.history
}

func (e *enactment) start(node int, at, remembers float64) {
	r := cases.RecordOf(node)
	held := &heldRecord{instant(at), record{"uplink_mbps": r.UplinkMbps, "loss": r.Loss, "region": cases.Regions()[r.Region]}}
	e.latest[node] = &run{spell: spell{instant(at), never}, node: node, remembers: remembers, records: []*heldRecord{held}}
	e.runs = append(e.runs, e.latest[node])
}

func (e *enactment) enact(t *testing.T, f cases.Fault) {
	during := span{f.At, cmp.Or(f.Until, never.to)}
	if f.Do == cases.Cut || f.Do == cases.DropUplink {
		e.cuts = append(e.cuts, &cut{spell: exactly(during), side: sidesOf(f.Nodes)})
		return
	}
	for _, node := range f.Nodes {
		switch r := e.latest[node]; f.Do {
		case cases.Crash, cases.Leave:
			if r.ended = instant(f.At); f.Until != 0 {
				e.start(node, f.Until, r.remembers)
			}
		case cases.Wipe:
			r.ended = instant(f.At)
			e.start(node, f.Until, f.Until)
		case cases.Join:
			e.start(node, f.At, f.At)
		case cases.Pause:
			r.pauses = append(r.pauses, exactly(during))
		case cases.Blackout:
			e.cuts = append(e.cuts, &cut{exactly(during), sidesOf([]int{node}), true})
		case cases.PoorLine, cases.Unanswered:
			e.changeLine(node, func(l *line) { l.poor = append(l.poor, during) })
		case cases.OtherQuestions: // the audit keeps such a router out of its history
			e.runs = slices.DeleteFunc(e.runs, func(other *run) bool { return other == r })
		case cases.WrongClock:
			e.changeLine(node, func(l *line) { l.clockErrors = []float64{60} })
		default:
			t.Fatalf("the audit cannot enact %q", f.Do)
		}
	}
}
