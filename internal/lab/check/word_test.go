package check

import (
	"encoding/json"
	"errors"
	"testing"

	"tidepool.example/tidepool/internal/lab/cases"
	"tidepool.example/tidepool/internal/testenv"
)

// convictsAfterAWord judges an answer of a mesh of 8 that lost 3, and got the operator's word at 4.2.
func convictsAfterAWord(t *testing.T, last cases.Reply, later ...cases.Fault) bool {
	t.Helper()
	h := historyOf(cases.Case{Nodes: 8, Faults: append(later, cases.Fault{Do: cases.Crash, Nodes: []int{5, 6, 7}, At: 1.2})})
	h.AcceptLosses(0, at(4.2))
	g := NewGrader(h)
	for _, reply := range []cases.Reply{
		{End: 1, Covers: []int{0, 1, 2, 3, 4, 5, 6, 7}, Scope: cases.Scope{Kind: "whole", Side: "a"}},
		{End: 4, Covers: []int{0, 1, 2, 3, 4}, Scope: cases.Scope{Kind: "partition", Side: "a", Usual: 8, Since: 1.5}},
		last,
	} {
		var a Answer
		if body, err := reply.Body(); err != nil || json.Unmarshal(body, &a) != nil {
			t.Fatalf("%s: %v", body, err)
		}
		for _, node := range reply.Covers {
			g.Observe(node, []Sighting{{Answer: &a, First: at(reply.ServedAt()), Last: at(reply.ServedAt())}})
		}
	}
	return g.Report().Wrong > 0
}

func TestAWordCoversEarlierLossesAndNoLaterCut(t *testing.T) {
	whole := cases.Scope{Kind: "whole", Side: "a"}
	if convictsAfterAWord(t, cases.Reply{End: 9, Covers: []int{0, 1, 2, 3, 4}, Scope: whole}) {
		t.Error("the five may not say whole")
	}
	if !convictsAfterAWord(t, cases.Reply{End: 9, Covers: []int{0, 1}, Scope: whole}, cases.Fault{Do: cases.Cut, Nodes: []int{0, 1}, At: 4.25}) {
		t.Error("two that were then cut off may say whole")
	}
}

func TestALabelThatOutlastsTheWordIsConvicted(t *testing.T) {
	var failure error
	if !convictsAfterAWord(t, cases.Reply{End: 9, Covers: []int{0, 1, 2, 3, 4}, Scope: cases.Scope{Kind: "partition", Side: "a", Usual: 8, Since: 1.5}}) {
		failure = errors.New("it passes")
	}
	testenv.KnownBug(t, 78, failure)
}
