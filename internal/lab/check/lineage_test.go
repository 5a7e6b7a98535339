package check

import (
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/lab/cases"
)

func sequence(first, end int) (nodes []int) {
	for node := first; node < end; node++ {
		nodes = append(nodes, node)
	}
	return nodes
}

// saidBy is a reply that all the nodes it covers have served.
func saidBy(nodes []int, end float64, scope cases.Scope) cases.Reply {
	return cases.Reply{Everyone: true, End: end, Covers: nodes, Scope: scope}
}

// tried puts a last reply on trial.
func tried(c cases.Case, name string, broken cases.Promise, last cases.Reply) cases.Case {
	last.Everyone, last.By = false, slices.Max(last.Covers)
	c.Name, c.Broken, c.Replies = name, broken, append(slices.Clone(c.Replies), last)
	return c
}

func wholeWith(joining float64) cases.Scope {
	return cases.Scope{Kind: Whole, Side: "a", Joining: joining}
}

func shortOf(usual, since float64) cases.Scope {
	return cases.Scope{Kind: Partition, Side: "a", Usual: usual, Since: since}
}

func TestASideKnowsItsAnswerThoughMostOfItsRoutersDidNotServeIt(t *testing.T) {
	// Only one router serves the answer that has twenty as joining.
	wave := cases.Case{Nodes: 10, Replies: []cases.Reply{saidBy(sequence(0, 10), 1, wholeWith(0))}, Faults: []cases.Fault{
		{Do: cases.Join, Nodes: sequence(10, 30), At: 1.2}, {Do: cases.Crash, Nodes: sequence(0, 2), At: 1.2}, {Do: cases.Crash, Nodes: sequence(27, 30), At: 2.2},
	}}
	grown := shortOf(10, 1.5)
	grown.Joining = 20
	wave.Replies = append(wave.Replies, cases.Reply{By: 9, End: 2, Covers: sequence(2, 10), Scope: grown}, saidBy(sequence(2, 27), 2.5, wholeWith(0)))

	// The others refuse while one router answers for itself, and that answer is not theirs.
	alone := shortOf(1000, 1.5)
	alone.Side = "b"
	back := cases.Case{
		Nodes: 1000, Faults: []cases.Fault{{Do: cases.Cut, Nodes: []int{0}, At: 1.2, Until: 2.2}},
		Replies: []cases.Reply{saidBy(sequence(0, 1000), 1, wholeWith(0)), saidBy([]int{0}, 2, alone)},
	}
	try(t, []cases.Case{
		tried(wave, "short of the count and the joining", "", saidBy(sequence(2, 27), 3, shortOf(28, 3))),
		tried(wave, "short of more", cases.Label, saidBy(sequence(2, 27), 3, shortOf(40, 3))),
		tried(back, "labeled by a side that it was cut off from", cases.Label, saidBy(sequence(0, 1000), 3.5, shortOf(1000, 1.5))),
	})
}

func TestRoutersWithoutAnAnswerOfTheirOwnMayGoByOneThatTheyHaveHeardOf(t *testing.T) {
	// Two wiped routers come up while the third, which knows of three, still runs.
	faults := []cases.Fault{{Do: cases.Wipe, Nodes: []int{0, 1}, At: 1.2, Until: 1.3}, {Do: cases.Crash, Nodes: []int{2}, At: 1.4}}
	two := []int{0, 1}
	told := cases.Case{Nodes: 3, Faults: faults, Replies: []cases.Reply{saidBy(sequence(0, 3), 1, wholeWith(0))}}
	labeled := told
	labeled.Replies = append(slices.Clone(told.Replies), saidBy(two, 3, shortOf(3, 1.5)), saidBy(two, 3.5, shortOf(3, 1.5)), saidBy(two, 4, shortOf(3, 1.5)))
	untold := cases.Case{Nodes: 3, Faults: faults, Replies: labeled.Replies[1:]}
	// These two have disks of their own, on which the shortfall has faded.
	faded := cases.Case{Nodes: 3, Faults: []cases.Fault{faults[1], {Do: cases.Crash, Nodes: two, At: 400, Until: 400.1}}, Replies: []cases.Reply{
		told.Replies[0], saidBy(two, 2, shortOf(3, 1.5)), saidBy(two, 395, wholeWith(0)), saidBy(two, 402, shortOf(3, 401)),
	}}
	try(t, []cases.Case{
		tried(labeled, "a shortfall from an answer that was served", "", saidBy(two, 8, shortOf(3, 1.5))),
		tried(untold, "no answer has had three", cases.Label, saidBy(two, 8, shortOf(3, 1.5))),
		tried(faded, "their own disks know better", cases.Label, saidBy(two, 406, shortOf(3, 401))),
	})
}

func TestAfterAPowerCutASideNeedKnowOnlyTheLeastThatItsDisksMayHold(t *testing.T) {
	// One of three leaves politely, and is back as a joiner in the last answer before all lose power.
	history := func(powerCut float64) cases.Case {
		return cases.Case{Nodes: 3, Faults: []cases.Fault{
			{Do: cases.Leave, Nodes: []int{2}, At: 1.2}, {Do: cases.Join, Nodes: []int{3}, At: 5.6},
			{Do: cases.Crash, Nodes: []int{0, 1, 3}, At: powerCut, Until: 8.4}, {Do: cases.Crash, Nodes: []int{3}, At: 9.7},
		}, Replies: []cases.Reply{
			saidBy([]int{0, 1, 2}, 1, wholeWith(0)), saidBy([]int{0, 1}, 2, wholeWith(0)), saidBy([]int{0, 1}, 6, wholeWith(1)), saidBy([]int{0, 1, 3}, 9.5, wholeWith(0)),
		}}
	}
	try(t, []cases.Case{
		tried(history(6.2), "the joiner may not have been saved", "", saidBy([]int{0, 1}, 10, wholeWith(0))),
		tried(history(8.2), "the joiner was saved", cases.Label, saidBy([]int{0, 1}, 10, wholeWith(0))),
	})
}

func TestAShortfallAfterRefusalsHidesNoWipeDuringThem(t *testing.T) {
	// Router 0 comes back last, so the first answer after the wipe is one short of the recent most, and shows no fall.
	history := func(wiped int) cases.Case {
		first := shortOf(6, 1.5)
		first.Joining = 1
		return cases.Case{Nodes: 5, Faults: []cases.Fault{
			{Do: cases.Join, Nodes: []int{5}, At: 0.6},
			{Do: cases.Wipe, Nodes: []int{0}, At: 1.2, Until: 2.2}, {Do: cases.Wipe, Nodes: sequence(1, wiped), At: 1.2, Until: 1.3},
		}, Replies: []cases.Reply{
			saidBy(sequence(0, 5), 1, wholeWith(1)), saidBy(sequence(1, 6), 3, first), saidBy(sequence(0, 6), 3.5, shortOf(6, 1.5)),
		}}
	}
	try(t, []cases.Case{
		tried(history(4), "four of six were wiped", "", saidBy(sequence(0, 6), 7, shortOf(6, 1.5))),
		tried(history(2), "two of six were wiped", cases.Label, saidBy(sequence(0, 6), 7, shortOf(6, 1.5))),
	})
}

func TestASideIsNotBoundByItsOwnPastThoughItsDutySkippedThat(t *testing.T) {
	answer := func(end, count float64, parent, lead *standing) *standing {
		return &standing{showing: showing{end: at(end), count: interval{count, count}}, parent: parent, lead: lead}
	}
	// A router that was cut off brings the first answer to the third, and one that refused the last two still has the second.
	first := answer(1.5, 23, nil, nil)
	second := answer(2.5, 23, first, first)
	third := answer(3, 31, first, second)
	last, otherSide := answer(3.5, 22, third, third), answer(2.5, 23, first, first)
	otherSide.scope.Side = "b"
	h := heritage{lead: last, all: []*standing{last, second, otherSide}}
	if binding := h.binding(last.count); !slices.Equal(binding, []*standing{last, otherSide}) {
		t.Errorf("%d answers bind it, where only its last and the other side's do", len(binding))
	}
}

func TestARouterThatCameBeforeASlowFallToUnderHalfIsNotNewToIt(t *testing.T) {
	// Eleven dwindle to five of their own and router 11. That then goes too, and six new ones come.
	history := func(back float64) cases.Case {
		c := cases.Case{Nodes: 11, Replies: []cases.Reply{saidBy(sequence(0, 11), 1, wholeWith(0))}, Faults: []cases.Fault{
			{Do: cases.Crash, Nodes: []int{0, 1}, At: 1.2}, {Do: cases.Join, Nodes: []int{11}, At: 2.9},
			{Do: cases.Crash, Nodes: []int{2, 3}, At: 4.2}, {Do: cases.Crash, Nodes: []int{4, 5}, At: 6.2},
			{Do: cases.Crash, Nodes: []int{11}, At: 8.2, Until: back}, {Do: cases.Join, Nodes: sequence(12, 18), At: 9.9},
		}}
		for i, nodes := range [][]int{sequence(2, 11), sequence(2, 12), sequence(4, 12), sequence(6, 12)} {
			c.Replies = append(c.Replies, saidBy(nodes, float64(2+2*i), shortOf(11, 1.5)))
		}
		c.Replies = append(c.Replies, saidBy(sequence(6, 11), 9, shortOf(11, 1.5)))
		return c
	}
	try(t, []cases.Case{
		tried(history(9.9), "it is back", "", saidBy(sequence(6, 18), 12, wholeWith(0))),
		tried(history(0), "it stays away", cases.Label, saidBy(slices.Concat(sequence(6, 11), sequence(12, 18)), 12, wholeWith(0))),
	})
}
