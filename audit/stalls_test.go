//go:build linux

package audit

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/lab/cases"
)

// leaningOnStalls objects to a run that passes only because the machine stalled. A stall pauses every router,
// so by the promises any may be out and none need answer. Such a run shows no fault, but is no evidence either.
func (v *verdict) leaningOnStalls(uneven bool) (objections []string) {
	if len(v.stalls) == 0 {
		return nil
	}
	steady := judgeEachReply(v.clone())
	if found := steady.findings["figures"]; len(found) > len(v.findings["figures"]) {
		objections = append(objections, fmt.Sprintf("only a stall excuses the figures of %d answers: %s", len(found)-len(v.findings["figures"]), found[0]))
	}
	calm, left := 0, 0
	for _, end := range v.attendedEnds() {
		if steady.calm(end, uneven) {
			calm++
		}
		if v.calm(end, uneven) {
			left++
		}
	}
	if 2*left < calm {
		objections = append(objections, fmt.Sprintf("stalls have left %d of %d calm ids; run again on a quieter machine", left, calm))
	}
	return objections
}

func TestARunMayNotPassByItsStallsAlone(t *testing.T) {
	for _, c := range []struct {
		name               string
		stall              span
		counted, objection int
	}{
		{"a stall that cost nothing", span{2.6, 2.7}, 10, 0},
		{"a router is left out in a stall", span{2.6, 2.7}, 9, 1},
		{"a stall through most of the run", span{1, 7}, 10, 1},
	} {
		h := historyOf(t, cases.Case{Nodes: 10, Faults: []cases.Fault{{Do: cases.Crash, Nodes: sequence(0, 10), At: 10}}, Replies: []cases.Reply{
			{End: 3, Covers: sequence(0, c.counted), Scope: cases.Scope{Kind: "whole", Side: "a"}},
		}})
		h.stalls = []span{c.stall}
		v := judge(h)
		if got := v.leaningOnStalls(false); len(v.findings["figures"]) > 0 || len(got) != c.objection {
			t.Errorf("%s: the judge finds %q, and objects %q", c.name, v.findings, got)
		}
	}
}
