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

// Two of twenty are cut off, and get old disks. The mesh had ten until 2.2, and every router served the answers for 1 and for 5.
func TestASideOfOldDisksKnowsWhatTheyHold(t *testing.T) {
	all := func(end float64, count int) cases.Reply {
		return cases.Reply{Everyone: true, End: end, Covers: sequence(0, count), Scope: cases.Scope{Kind: "whole", Side: "a"}}
	}
	for _, c := range []struct {
		name         string
		taken        []float64
		wrong, right float64
	}{
		{"both are from before the growth", []float64{4, 4}, 9, 10},
		{"both are from after it", []float64{8, 8}, 10, 20},
		{"one router keeps running", []float64{4}, 10, 20},
	} {
		for _, usual := range []float64{c.wrong, c.right} {
			h := historyOf(t, cases.Case{Nodes: 10, Faults: []cases.Fault{
				{Do: cases.Join, Nodes: sequence(10, 20), At: 2.2}, {Do: cases.Cut, Nodes: []int{0, 1}, At: 8.2},
				{Do: cases.Crash, Nodes: sequence(0, len(c.taken)), At: 8.3, Until: 8.4},
			}, Replies: []cases.Reply{
				all(1, 10), all(5, 20), {End: 10, Covers: []int{0, 1}, Scope: cases.Scope{Kind: "partition", Side: "b", Usual: usual, Since: 8.5}},
			}})
			for node, r := range h.runs[len(h.runs)-len(c.taken):] {
				r.copied = &diskCopy{node, c.taken[node], 8.35}
			}
			v := judge(h)
			if found := v.findings["usual"]; len(v.right) != len(h.exchanges) || (usual == c.wrong) != (len(found) > 0) {
				t.Errorf("%s, and the side gives %v: the judge found %q", c.name, usual, found)
			}
		}
	}
}

// Each router has a copy that is taken at one moment and flashed at another. Both served 20 at 5, and as a usual count at 7.
func TestOldDisksExcuseNothingThatTheSideHasKnownSince(t *testing.T) {
	type copies [2]struct{ taken, flashed float64 }
	reply := func(end float64, count int, scope cases.Scope) cases.Reply {
		return cases.Reply{Everyone: true, End: end, Covers: sequence(0, count), Scope: scope}
	}
	whole := cases.Scope{Kind: "whole", Side: "a"}
	short := func(usual float64) cases.Scope {
		return cases.Scope{Kind: "partition", Side: "b", Usual: usual, Since: 5.5}
	}
	for _, c := range []struct {
		name         string
		copies       copies
		wrong, right float64
	}{
		{"one copy holds 20", copies{{3.5, 10.6}, {10.5, 10.6}}, 9, 20},
		{"the first heard of 20 before the second was replaced", copies{{3.5, 5.6}, {3.5, 10.6}}, 10, 20},
		{"both served 20 before the cut", copies{{3.5, 3.6}, {3.5, 3.6}}, 10, 20},
		{"both were taken under the label", copies{{10.5, 10.6}, {10.5, 10.6}}, 10, 20},
		{"20 was served only from the disks that are gone", copies{{3.5, 10.6}, {3.5, 10.6}}, 9, 10},
	} {
		for _, usual := range []float64{c.wrong, c.right} {
			faults := []cases.Fault{{Do: cases.Join, Nodes: sequence(10, 20), At: 2.2}, {Do: cases.Cut, Nodes: []int{0, 1}, At: 5.45}}
			for node, disk := range c.copies {
				faults = append(faults, cases.Fault{Do: cases.Crash, Nodes: []int{node}, At: disk.flashed, Until: disk.flashed + 0.01})
			}
			h := historyOf(t, cases.Case{Nodes: 10, Faults: faults, Replies: []cases.Reply{
				reply(1, 10, whole), reply(5, 20, whole), reply(7, 2, short(20)), reply(12, 2, short(usual)),
			}})
			for node, r := range h.runs[len(h.runs)-2:] {
				r.copied = &diskCopy{node, c.copies[node].taken, c.copies[node].flashed}
			}
			if found := judge(h).findings["usual"]; (usual == c.wrong) != (len(found) > 0) {
				t.Errorf("%s, and the side gives %v: the judge found %q", c.name, usual, found)
			}
		}
	}
}

func TestAnOperatorsWordEndsBothReasons(t *testing.T) {
	short := cases.Scope{Kind: "partition", Side: "a", Usual: 20, Since: 1.5}
	for scope, wrongAfterTheWord := range map[cases.Scope]bool{short: true, {Kind: "whole", Side: "a"}: false} {
		for _, said := range []bool{false, true} {
			h := historyOf(t, cases.Case{Nodes: 20, Faults: []cases.Fault{{Do: cases.Crash, Nodes: sequence(5, 20), At: 1.2}}, Replies: []cases.Reply{
				{Everyone: true, End: 1, Covers: sequence(0, 20), Scope: cases.Scope{Kind: "whole", Side: "a"}},
				{Everyone: true, End: 2, Covers: sequence(0, 5), Scope: short}, {End: 7, Covers: sequence(0, 5), Scope: scope},
			}})
			if said {
				h.accepted = []word{{span: instant(4)}}
			}
			if found := judge(h).findings["label"]; (len(found) > 0) != (said == wrongAfterTheWord) {
				t.Errorf("%s, with the word said %v: the judge found %q", scope.Kind, said, found)
			}
		}
	}
}

func TestAnOperatorsWordCoversNoLaterCut(t *testing.T) {
	for scope, wrong := range map[cases.Scope]bool{{Kind: "partition", Side: "b", Usual: 9, Since: 4.5}: false, {Kind: "whole", Side: "b"}: true} {
		h := historyOf(t, cases.Case{Nodes: 12, Faults: []cases.Fault{
			{Do: cases.Crash, Nodes: sequence(9, 12), At: 1.2}, {Do: cases.Cut, Nodes: []int{0, 1}, At: 4.25},
		}, Replies: []cases.Reply{
			{Everyone: true, End: 1, Covers: sequence(0, 12), Scope: cases.Scope{Kind: "whole", Side: "a"}},
			{Everyone: true, End: 4, Covers: sequence(0, 9), Scope: cases.Scope{Kind: "partition", Side: "a", Usual: 12, Since: 1.5}},
			{End: 9, Covers: []int{0, 1}, Scope: scope},
		}})
		h.accepted = []word{{span: instant(4.2)}}
		if found := judge(h).findings["label"]; (len(found) > 0) != wrong {
			t.Errorf("%s: the judge found %q", scope.Kind, found)
		}
	}
}

func try(t *testing.T, all []cases.Case) {
	checks := map[cases.Promise][]string{cases.Numbers: {"figures"}, cases.Label: {"label", "usual", "joining", "sides"}, "form": {"form"}}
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
		servers := r.Servers()
		for _, p := range e.runningAt(r.ServedAt()) {
			if slices.Contains(servers, p.node) {
				e.exchanges = append(e.exchanges, exchange{
					span: instant(r.ServedAt()), run: p, method: http.MethodGet, path: statsPath, status: http.StatusOK, body: string(body),
				})
			}
		}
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
		case cases.Leave, cases.Crash:
			if f.Do == cases.Leave {
				e.leaves = append(e.leaves, r)
			}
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
		case cases.AcceptLosses:
			e.accepted = append(e.accepted, word{instant(f.At), node})
		case cases.WrongClock:
			e.changeLine(node, func(l *line) { l.clockErrors = []float64{60} })
		default:
			t.Fatalf("the audit cannot enact %q", f.Do)
		}
	}
}
