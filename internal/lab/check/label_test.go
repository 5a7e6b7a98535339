package check

import (
	"math"
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
)

func TestEachSideServesItsOwnLabeledAnswer(t *testing.T) {
	f := newFixture(200)
	f.cut(4, 1, 5)
	expectKind(t, "the minority", f.grade(0, answerOf(3, Partition, f.records[:4])), "")
	expectKind(t, "the majority", f.grade(9, answerOf(3, Partition, f.records[4:])), "")
	expectKind(t, "the other side's answer", f.grade(0, answerOf(3, Partition, f.records[4:])), KindCoverage)
	expectKind(t, "part of the minority", f.grade(0, answerOf(3, Partition, f.records[:3])), KindCoverage)
	expectKind(t, "an unlabeled minority", f.grade(0, answerOf(3, Whole, f.records[:4])), KindUnlabeled)
	expectKind(t, "an unlabeled majority that lacks 2%", f.grade(9, answerOf(3, Whole, f.records[4:])), KindUnlabeled)
	expectKind(t, "both sides, for the epoch of the heal", f.grade(9, answerOf(5.5, Whole, f.records)), KindCoverage)
	expectKind(t, "the label soon after the heal", f.grade(9, answerOf(7, Partition, f.records)), "")
	expectKind(t, "the label long after the heal", f.grade(9, answerOf(7.5, Partition, f.records)), KindMislabeled)

	g := NewGrader(f.History)
	g.Observe(0, []Sighting{promptly(answerOf(3, Partition, f.records[:4]))})
	g.Observe(9, []Sighting{promptly(answerOf(3, Partition, f.records[4:]))})
	expectKind(t, "one side id for both", g.Report(), KindSameSide)
}

func TestAMajorityThatLacksLittleMaySayWhole(t *testing.T) {
	f := newFixture(200)
	f.cut(3, 1, 5)
	expectKind(t, "1.5% cut off", f.grade(9, answerOf(3, Whole, f.records[3:])), "")
}

func TestAShortCutBlursOnlyTheSmallerSide(t *testing.T) {
	f := newFixture(20)
	f.cut(2, 2.3, 2.4)
	expectKind(t, "the majority's answer on the minority", f.grade(0, answerOf(3, Whole, f.records[2:])), "")
	expectKind(t, "a majority that lacks one of its own", f.grade(9, answerOf(3, Whole, f.without(5))), KindCoverage)
}

func TestARestartedNodeIsCutOffOnlyWhileItRuns(t *testing.T) {
	restarted := func(cutEnds float64) *fixture {
		f := newFixture(20)
		f.cut(3, 2.1, cutEnds)
		f.Stop(0, at(2.11))
		f.Start(0, at(2.8), f.records[0], scenario.OwnDisk)
		return f
	}
	f := restarted(2.9)
	majority := answerOf(3, Partition, f.records[3:])
	expectKind(t, "the majority's answer after the tail of a cut", f.grade(0, majority), "")
	expectKind(t, "the same while the cut goes on", restarted(5).grade(0, majority), KindCoverage)

	g := NewGrader(f.History)
	g.Observe(0, []Sighting{promptly(majority)})
	g.Observe(1, []Sighting{promptly(majority)})
	expectKind(t, "the same on a neighbour that ran through the cut", g.Report(), KindCoverage)
}

func TestOnlyASmallScatteredMinorityOfALargeMeshMaySplit(t *testing.T) {
	f := newFixture(1000)
	f.cut(40, 1, 5)
	expectKind(t, "4% of 1,000", f.grade(0, answerOf(3, Partition, f.records[:10])), "")
	f.Cuts[0].Region = true
	expectKind(t, "a region", f.grade(0, answerOf(3, Partition, f.records[:10])), KindCoverage)
}

func TestALossIsMeasuredAgainstMembersAndNotAgainstJoiners(t *testing.T) {
	// Two of five are cut off while the last two are down, or have yet to join.
	lacking := func(members, side int) Report {
		f := newFixture(members)
		f.Stop(3, at(0.9))
		f.Stop(4, at(0.9))
		f.cut(2, 1, 5)
		for len(f.records) < 5 {
			f.records = append(f.records, f.records[0])
		}
		f.Cuts[0].Side = []int32{0, 0, 1, int32(side), int32(side)}
		f.Start(3, at(1.2), f.records[3], scenario.OwnDisk)
		f.Start(4, at(1.2), f.records[4], scenario.OwnDisk)
		return f.grade(2, answerOf(3, Whole, f.records[2:3+2*side]))
	}
	expectKind(t, "three members of five", lacking(5, 1), "")
	expectKind(t, "one member of five", lacking(5, 0), KindUnlabeled)
	expectKind(t, "one member of three, with two joiners", lacking(3, 1), KindUnlabeled)
}

func TestASecondCutDoesNotHoldAStrangerAgainstASide(t *testing.T) {
	// Two of nine are cut off from 1, and a third with them. A second cut along the same line begins at 4.
	whole := func(joined, firstHeals float64) Report {
		f := newFixture(2)
		f.join(joined)
		for range 6 {
			f.join(-5)
		}
		f.cut(3, 1, firstHeals)
		f.cut(3, 4, 8)
		return f.grade(8, answerOf(6, Whole, f.records[3:]))
	}
	expectKind(t, "it joined behind the first cut", whole(1.5, 8), "")
	expectKind(t, "the second cut outlasts the first", whole(1.5, 4.2), "")
	expectKind(t, "it joined just before the first cut", whole(0.8, 8), "")
	expectKind(t, "it had time to meet the others", whole(0.7, 8), KindUnlabeled)
	expectKind(t, "it was there before", whole(-5, 8), KindUnlabeled)
	expectKind(t, "the sides met in between", whole(1.5, 3.7), KindUnlabeled)
}

func TestALossDuringGrowth(t *testing.T) {
	// A mesh of 120 triples at one moment, and three crash at others.
	grade := func(kind string, growth float64, crashes ...float64) Report {
		f := newFixture(120)
		for node := 120; node < 360; node++ {
			f.records = append(f.records, f.records[node%120])
			f.Start(node, at(growth), f.records[node], scenario.EmptyDisk)
		}
		for node, when := range crashes {
			f.Stop(node, at(when))
		}
		return f.grade(9, answerOf(5, kind, f.records[3:]))
	}
	expectKind(t, "2.5% before the growth, unlabeled", grade(Whole, 1.3, 1.1, 1.2, 1.2), KindUnlabeled)
	expectKind(t, "never 2% at any moment, unlabeled", grade(Whole, 1.15, 1.1, 1.2, 1.2), "")
	expectKind(t, "just after the growth, labeled", grade(Partition, 1.1, 1.2, 1.2, 1.2), "")
	expectKind(t, "a pass after the growth, labeled", grade(Partition, 0.6, 1.2, 1.2, 1.2), KindMislabeled)
}

func TestAnOutageIsLabeledAndChurnIsNot(t *testing.T) {
	f := newFixture(200)
	f.Stop(0, at(1.2))
	expectKind(t, "one crash", f.grade(9, answerOf(3, Partition, f.records[1:])), KindMislabeled)
	for node := range 4 {
		f.Stop(node, at(1.2))
	}
	expectKind(t, "2% lost, unlabeled", f.grade(9, answerOf(6, Whole, f.records[4:])), KindUnlabeled)
	expectKind(t, "2% lost, labeled", f.grade(9, answerOf(6, Partition, f.records[4:])), "")
	for node := range 4 {
		f.Start(node, at(6.5), f.records[node], scenario.OwnDisk)
	}
	expectKind(t, "two epochs after they are back", f.grade(9, answerOf(9, Partition, f.records)), KindMislabeled)
}

func TestARouterWithNeitherItsDiskNorItsAddressLooksLikeALossAndAJoiner(t *testing.T) {
	var also func(f *fixture, node int)
	labeledLater := func(disk scenario.Disk, moves ...float64) Report {
		f := newFixture(4)
		for node := range 2 {
			f.Stop(node, at(2.2))
			f.Start(node, at(2.4), f.records[node], disk)
			for _, when := range moves {
				f.Move(node, at(when))
			}
			if also != nil {
				also(f, node)
			}
		}
		return f.grade(3, answerOf(7, Partition, f.records))
	}
	expectKind(t, "both changed at once", labeledLater(scenario.EmptyDisk, 2.3), "")
	expectKind(t, "the address stayed", labeledLater(scenario.EmptyDisk), KindMislabeled)
	expectKind(t, "the disk stayed", labeledLater(scenario.OwnDisk, 2.3), KindMislabeled)
	expectKind(t, "the move came an epoch before", labeledLater(scenario.EmptyDisk, 1.1), KindMislabeled)
	expectKind(t, "the move came an epoch after", labeledLater(scenario.EmptyDisk, 3.5), KindMislabeled)
	expectKind(t, "the move came just after", labeledLater(scenario.EmptyDisk, 2.6), "")
	expectKind(t, "peers saw the move first", labeledLater(scenario.EmptyDisk, 1.9), KindMislabeled)
	expectKind(t, "peers saw the restart first", labeledLater(scenario.EmptyDisk, 2.7), KindMislabeled)
	expectKind(t, "a copy of another's disk", labeledLater(scenario.ImageDisk, 2.3), "")
	also = func(f *fixture, node int) { f.CopiedAt(node, 0) }
	expectKind(t, "an old copy of its own", labeledLater(scenario.ImageDisk, 2.3), KindMislabeled)
	also = func(f *fixture, _ int) { f.cut(2, 2.3, 2.8) }
	expectKind(t, "a cut hid the restart", labeledLater(scenario.EmptyDisk, 2.7), "")
}

// steady has a node serve every epoch up to the end of the run, but for some.
func (f *fixture) steady(refused ...float64) (sightings []Sighting) {
	skip := map[float64]bool{}
	for _, end := range refused {
		skip[end] = true
	}
	for end := 0.0; end <= 8.5; end += 0.5 {
		if !skip[end] {
			sightings = append(sightings, promptly(answerOf(end, Whole, f.records)))
		}
	}
	return sightings
}

func TestAgeAndAnsweredShare(t *testing.T) {
	f := newFixture(2)
	grade := func(sightings []Sighting) Report {
		g := NewGrader(f.History)
		g.Observe(0, sightings)
		return g.Report()
	}
	// Served 6 s after each end, and 30 s apart: the age is uniform from 6 to 36 s.
	r := grade(f.steady())
	if r.AnsweredShare != 1 || r.FullShare != 1 || r.EpochsChecked != 15 || math.Abs(r.AgeP50Seconds-21) > 0.1 || math.Abs(r.AgeP99Seconds-35.7) > 0.1 {
		t.Errorf("with every epoch answered: %+v", r)
	}
	// One refusal lets it grow to 66 s; the top 1% of 480 s is 4.8 s of that.
	r = grade(f.steady(4))
	if r.AnsweredShare != 14.0/15 || len(r.RefusedEpochs) != 1 || math.Abs(r.AgeP99Seconds-61.2) > 0.1 {
		t.Errorf("with one epoch refused: %+v", r)
	}
	f.Calm = at(3)
	if r = grade(f.steady(3.5, 4)); r.Unrecovered != 0 {
		t.Errorf("an answer within two epochs of the calm: %v", r.Findings)
	}
	if r = grade(f.steady(3.5, 4, 4.5)); r.Unrecovered != 1 || r.Verdict(scenario.File{}) == nil {
		t.Errorf("no answer within two epochs of the calm: %+v", r)
	}
}

func TestMembersThatComeBackAcrossACutWeighAgainstASide(t *testing.T) {
	// Node 0 is cut off from nodes 1 and 2 while four more are down. Two of those come back on its side.
	whole := func(backAcross int) Report {
		f := newFixture(7)
		f.cut(3, 1, 5)
		f.Cuts[0].Side = []int32{1, 0, 0, 1, 1, 0, 0}
		for node := 3; node < 7; node++ {
			if f.Leave(node, at(0.9)); node < 5+backAcross {
				f.Start(node, at(1.2), f.records[node], scenario.OwnDisk)
			}
		}
		return f.grade(0, answerOf(3, Whole, f.without(1, 2, 5, 6)))
	}
	expectKind(t, "three of five", whole(0), "")
	expectKind(t, "three of seven", whole(2), KindUnlabeled)
}

func TestACutThatIsOverDoesNotDivideMembersThatCameBack(t *testing.T) {
	// Node 0 is cut off from nodes 1 and 2 while two more are down. They come back on its side, one behind a cut that ends before the epoch.
	f := newFixture(5)
	f.cut(3, 1, 5)
	f.Cuts[0].Side = []int32{1, 0, 0, 1, 1}
	f.cut(3, 1.1, 1.9)
	f.Cuts[1].Side = []int32{0, 0, 0, 0, 1}
	for node := 3; node < 5; node++ {
		f.Leave(node, at(0.9))
		f.Start(node, at(1.2), f.records[node], scenario.OwnDisk)
	}
	expectKind(t, "three of five", f.grade(0, answerOf(3, Whole, f.without(1, 2))), "")
}

func TestAMemberThatCameBackAcrossACutWeighsForASideThatCountsIt(t *testing.T) {
	// Node 0 is cut off from nodes 1 and 2 while two more are down. They come back on its side, one behind a cut that lasts into the epoch.
	healing := func(healed float64) *fixture {
		f := newFixture(5)
		f.cut(3, 1, 5)
		f.Cuts[0].Side = []int32{1, 0, 0, 1, 1}
		f.cut(3, 1.1, healed)
		f.Cuts[1].Side = []int32{0, 0, 0, 0, 1}
		for node := 3; node < 5; node++ {
			f.Leave(node, at(0.9))
			f.Start(node, at(1.2), f.records[node], scenario.OwnDisk)
		}
		return f
	}
	f := healing(2.24)
	three, two := answerOf(3, Whole, f.without(1, 2)), answerOf(3, Whole, f.without(1, 2, 4))
	expectKind(t, "three of five", f.grade(0, three), "")
	expectKind(t, "two of five", f.grade(0, two), KindUnlabeled)
	expectKind(t, "three, after too long a cut", healing(2.26).grade(0, three), KindCoverage)
	expectKind(t, "two, after too long a cut", healing(2.26).grade(0, two), KindUnlabeled)

	g := NewGrader(f.History)
	g.Observe(0, []Sighting{promptly(three)})
	g.Observe(3, []Sighting{promptly(two)})
	expectKind(t, "two of five, where a neighbour counts three", g.Report(), KindUnlabeled)
}
