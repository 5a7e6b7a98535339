package check

import (
	"errors"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/lab/cases"
	"tidepool.example/tidepool/internal/testenv"
)

// Eight of 13 write off the rest. Two of the eight then form a side with four of those, which may go by the size of either.
func TestAMergedSideMayGoByTheSizeOfOneThatWasWhole(t *testing.T) {
	g := NewGrader(historyOf(cases.Case{Nodes: 13, Faults: []cases.Fault{
		{Do: cases.Cut, Nodes: sequence(8, 13), At: 1.2, Until: 3.2}, {Do: cases.AcceptLosses, Nodes: []int{0}, At: 2.7},
		{Do: cases.Cut, Nodes: slices.Concat(sequence(0, 6), []int{12}), At: 3.6},
	}}))
	observe(t, g, saidBy(sequence(0, 13), 1, wholeWith(0)))
	observe(t, g, saidBy(sequence(0, 8), 2.5, shortOf(13, 1.5)))
	if observe(t, g, saidBy(sequence(0, 8), 3, wholeWith(0))); g.Report().Wrong != 0 {
		t.Fatal(g.Report().Findings)
	}
	var failure error
	if observe(t, g, saidBy(sequence(6, 12), 5, shortOf(8, 4))); g.Report().firstKind() == KindScope {
		failure = errors.New(g.Report().Findings[0].Detail)
	}
	testenv.KnownBug(t, 2343, failure)
}

// Nothing befalls eight routers whose clocks are an hour ahead.
func TestUnderWrongClocksANeedlessPartitionIsConvicted(t *testing.T) {
	convicted := func(usual float64) bool {
		g := NewGrader(historyOf(cases.Case{Nodes: 8, Faults: []cases.Fault{{Do: cases.WrongClock, Nodes: sequence(0, 8)}}}))
		before, needless := saidBy(sequence(0, 8), 62.5, wholeWith(0)), saidBy(sequence(0, 8), 63, shortOf(usual, 63))
		before.Served, needless.Served = 2.6, 3.1
		observe(t, g, before, needless)
		return g.Report().Wrong > 0
	}
	if !convicted(12) {
		t.Error("a usual count of more routers than there ever were passes")
	}
	var failure error
	if !convicted(8) {
		failure = errors.New("a complete mesh may say partition")
	}
	testenv.KnownBug(t, 2329, failure)
}
