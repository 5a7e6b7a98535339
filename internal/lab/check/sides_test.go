package check

import "testing"

// Nodes 0 and 1 are cut off from node 2, which then fails. Node 3 starts on its side, and two more follow.
func TestThoseWhoJoinAfterACutMakeNeitherSideLarger(t *testing.T) {
	servedByTheJoiner := func(othersJoin float64) Report {
		f := newFixture(3)
		f.cut(2, 3.1, 3.6)
		f.Stop(2, at(3.2))
		f.join(3.55)
		f.join(othersJoin)
		f.join(othersJoin)
		return f.grade(3, answerOf(4, Partition, f.records[:2]))
	}
	expectKind(t, "they join after the heal", servedByTheJoiner(3.9), "")
	expectKind(t, "they join before it", servedByTheJoiner(3.56), KindCoverage)
}
