package check

import (
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/lab/cases"
)

func TestRoutersCannotGoByAnAnswerOfWhichNoWordCanHaveCome(t *testing.T) {
	two := []int{0, 1}
	history := func(name string, broken cases.Promise, faults ...cases.Fault) cases.Case {
		c := cases.Case{Nodes: 3, Faults: append(faults, cases.Fault{Do: cases.Wipe, Nodes: two, At: 1.2, Until: 1.6}), Replies: []cases.Reply{
			saidBy(sequence(0, 3), 1, wholeWith(0)), saidBy(two, 3, shortOf(3, 1.5)), saidBy(two, 3.5, shortOf(3, 1.5)), saidBy(two, 4, shortOf(3, 1.5)),
		}}
		return tried(c, name, broken, saidBy(two, 8, shortOf(3, 1.5)))
	}
	third := func(do cases.Verb, at float64) cases.Fault { return cases.Fault{Do: do, Nodes: []int{2}, At: at} }
	try(t, []cases.Case{
		history("the third fails after they come up", "", third(cases.Crash, 1.7)),
		history("the third fails before", cases.Label, third(cases.Crash, 1.4)),
		history("the third is cut off after they come up", "", third(cases.Cut, 1.7)),
		history("the third is cut off before", cases.Label, third(cases.Cut, 1.4)),
	})
}

func TestWordOfOneAnswerAllowsNoneThatAllHadForgotten(t *testing.T) {
	// Six lose three, and write them off. Much later two are wiped, and hear only from the third.
	three, two := sequence(0, 3), []int{0, 1}
	c := cases.Case{Nodes: 6, Faults: []cases.Fault{
		{Do: cases.Crash, Nodes: sequence(3, 6), At: 1.2}, {Do: cases.AcceptLosses, Nodes: []int{2}, At: 2.2},
		{Do: cases.Wipe, Nodes: two, At: 9.2, Until: 9.3}, {Do: cases.Crash, Nodes: []int{2}, At: 9.4}, {Do: cases.Join, Nodes: []int{6}, At: 9.3},
	}, Replies: []cases.Reply{saidBy(sequence(0, 6), 1, wholeWith(0)), saidBy(three, 2, shortOf(6, 1.5)), saidBy(three, 5, wholeWith(0))}}
	j := newJudge(historyOf(c), &Report{}, nil)
	for _, reply := range c.Replies {
		grp := &group{got: at(reply.ServedAt()), standing: &standing{showing: showing{end: at(reply.End)}}}
		for _, node := range reply.Covers {
			grp.members.add(node)
		}
		j.earlier = append(j.earlier, grp)
	}
	e := j.newEpoch(j.window(j.epochEndingAt(at(11))))
	if heard := j.heardOf(e.viewOf(e.sideOf(0))); len(heard) != 1 || heard[0].end != at(5) {
		t.Errorf("they may go by %d answers, where all that they can have met held the last", len(heard))
	}
}

func TestALabelMayRestOnAMisdatedAnswer(t *testing.T) {
	// All clocks are a day behind while a seventh router comes and goes, and are then set right.
	six := sequence(0, 6)
	h := historyOf(cases.Case{Nodes: 6, Faults: []cases.Fault{{Do: cases.Join, Nodes: []int{6}, At: 2.2}, {Do: cases.Crash, Nodes: []int{6}, At: 3.3}}})
	for _, node := range six {
		h.SpoilClock(node, at(1.2))
		h.MendClock(node, at(4))
	}
	misdated := saidBy(six, 3-24*60, wholeWith(1))
	misdated.Served = 3.1
	for name, c := range map[string]struct {
		between []cases.Reply
		usual   float64
		want    Kind
	}{
		"short of the seven":      {[]cases.Reply{misdated}, 7, ""},
		"short of more":           {[]cases.Reply{misdated}, 8, KindScope},
		"no answer has had seven": {nil, 7, KindMislabeled},
	} {
		g := NewGrader(h)
		for _, reply := range slices.Concat([]cases.Reply{saidBy(six, 1, wholeWith(0))}, c.between, []cases.Reply{saidBy(six, 7, shortOf(c.usual, 4))}) {
			observe(t, g, reply)
		}
		if r := g.Report(); r.firstKind() != c.want {
			t.Errorf("%s: found %v, want %q", name, r.Findings, c.want)
		}
	}
}
