package check

import "testing"

// joinersBehindACut has the first nodes cut off from one more, which then fails. A joiner starts on its side, and two more follow.
func joinersBehindACut(first int, othersJoin float64) *fixture {
	f := newFixture(first + 1)
	f.cut(first, 3.1, 3.6)
	f.Stop(first, at(3.2))
	f.join(3.55)
	f.join(othersJoin)
	f.join(othersJoin)
	return f
}

func TestThoseWhoJoinAfterACutMakeNeitherSideLarger(t *testing.T) {
	servedByTheJoiner := func(othersJoin float64) Report {
		f := joinersBehindACut(2, othersJoin)
		return f.grade(3, answerOf(4, Partition, f.records[:2]))
	}
	expectKind(t, "they join after the heal", servedByTheJoiner(3.9), "")
	expectKind(t, "they join before it", servedByTheJoiner(3.56), KindCoverage)
}

// A short cut takes node 0 after all have joined.
func TestThoseWhoJoinBeforeASecondCutAreOnNoSideOfTheFirst(t *testing.T) {
	servedByTheJoiner := func(othersJoin float64) Report {
		f := joinersBehindACut(3, othersJoin)
		f.cut(1, 3.95, 3.96)
		return f.grade(4, answerOf(4, Partition, f.records[:3]))
	}
	expectKind(t, "they join after the heal", servedByTheJoiner(3.9), "")
	expectKind(t, "they join before it", servedByTheJoiner(3.56), KindCoverage)
}

// Nodes 0 and 1 are cut off from node 2, from 3.7 on. Three joiners start on its side.
func TestThoseWhoJoinWithinTheBlurOfTheEndMakeNeitherSideLarger(t *testing.T) {
	joining := func(joined, healed float64) *fixture {
		f := newFixture(3)
		f.cut(2, 3.7, healed)
		for range 3 {
			f.join(joined)
		}
		return f
	}
	f := joining(3.97, 3.99)
	ofTheTwo := answerOf(4, Whole, f.records[:2])
	expectKind(t, "a joiner that started within the blur", f.grade(3, ofTheTwo), "")
	expectKind(t, "one that started before it", joining(3.96, 3.99).grade(3, ofTheTwo), KindCoverage)
	expectKind(t, "one that stays cut off", joining(3.97, 4.3).grade(3, ofTheTwo), KindCoverage)
	expectKind(t, "the member that ran through the cut", f.grade(2, ofTheTwo), KindCoverage)
	expectKind(t, "a part of the two", f.grade(3, answerOf(4, Partition, f.records[:1])), KindCoverage)
}
