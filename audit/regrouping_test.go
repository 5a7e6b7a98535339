//go:build linux

package audit

import "testing"

// Of ten routers, 6 to 9 are cut off at 3.2, router 9 from them at 5.2, and 7 and 8 from them at 7.2 together with router 0.
func TestOnlyANewMinorityMayWaitForItsFourthID(t *testing.T) {
	h := &history{}
	for node := range 10 {
		h.runs = append(h.runs, &run{node: node, spell: spell{instant(0), never}})
	}
	for at, side := range map[float64][]int{3.2: {6, 7, 8, 9}, 5.2: {9}, 7.2: {0, 7, 8}} {
		h.cuts = append(h.cuts, &cut{spell: spell{instant(at), never}, side: sidesOf(side)})
	}
	v := &verdict{geography: newGeography(h), rightOf: map[*run][]*served{h.runs[8]: {{end: 4}}}}
	for _, c := range []struct {
		why     string
		node    int
		end     float64
		mayWait bool
	}{
		{"the third id", 6, 4.5, true},
		{"the fourth id", 6, 5, false},
		{"the majority", 1, 4.5, false},
		{"a minority that has answered", 8, 4.5, false},
		{"a minority that is cut again", 6, 6.5, true},
		{"a minority that a cut leaves as it was", 9, 8.5, false},
		{"a side that keeps half", 1, 8.5, false},
	} {
		if got := v.regrouping(h.runs[c.node], c.end); got != c.mayWait {
			t.Errorf("%s: may wait is %v", c.why, got)
		}
	}
}

// Of 200 routers, the first 40 are cut off at 3.2, and some of those from the rest at 9.2.
func TestASettledMinorityMustGoOnWithoutAFew(t *testing.T) {
	for lost, mayWait := range map[int]bool{1: false, 9: false, 10: true} {
		h, nodes := &history{}, make([]int, 200)
		for node := range nodes {
			nodes[node], h.runs = node, append(h.runs, &run{node: node, spell: spell{instant(0), never}})
		}
		h.cuts = []*cut{
			{spell: spell{instant(3.2), never}, side: sidesOf(nodes[:40])},
			{spell: spell{instant(9.2), never}, side: sidesOf(nodes[:lost])},
		}
		v := &verdict{geography: newGeography(h)}
		if got := v.regrouping(h.runs[39], 10.5); got != mayWait {
			t.Errorf("without %d of 40: may wait is %v", lost, got)
		}
	}
}
