package check

import (
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// excused reports whether node 0 passes with these sightings, when the faults were over at 5.
func (f *fixture) excused(sightings ...Sighting) bool {
	f.Calm = at(5)
	g := NewGrader(f.History)
	g.Observe(0, sightings)
	return g.Report().Unrecovered == 0
}

// In each case node 0 of three serves nothing.
func TestOnlyAMoverThatNoOneCanFindMayKeepRefusing(t *testing.T) {
	const never = -1.0
	for name, c := range map[string]struct {
		moves, stops [3]float64
		cutUntil     float64 // of node 0, from time 0
		want         bool
	}{
		"a lone survivor":                      {[3]float64{never, never, never}, [3]float64{never, 1, 1}, 0, false},
		"a lone survivor that then moves":      {[3]float64{2, never, never}, [3]float64{never, 1, 1}, 0, true},
		"one whose move all had time to learn": {[3]float64{2, never, never}, [3]float64{never, 3.1, 3.1}, 0, false},
		"one whose move a peer may have lost":  {[3]float64{2, never, never}, [3]float64{never, 3.1, 2.9}, 0, true},
		"all move at once":                     {[3]float64{2, 2, 2}, [3]float64{never, never, never}, 0, true},
		"one stays where it was":               {[3]float64{4.9, 4.9, never}, [3]float64{never, never, never}, 0, false},
		"it stays where it was itself":         {[3]float64{never, 2, 2}, [3]float64{never, never, never}, 0, false},
		"a peer moves an epoch later":          {[3]float64{2, 3.1, never}, [3]float64{never, never, 3.05}, 0, false},
		"a peer moved an epoch earlier":        {[3]float64{3.1, 2, never}, [3]float64{never, never, 3.05}, 0, false},
		"one that was lost knows neither":      {[3]float64{2, 3.1, never}, [3]float64{never, never, 1}, 0, true},
		"a peer moves too soon after":          {[3]float64{2, 2.9, never}, [3]float64{never, never, 2.95}, 0, true},
		"a cut hides the earlier move":         {[3]float64{2, 3.1, never}, [3]float64{never, never, 3.05}, 4, true},
		"a third lives to introduce two":       {[3]float64{2, 2, never}, [3]float64{never, never, 3.1}, 0, false},
		"the third dies too soon":              {[3]float64{2, 2, never}, [3]float64{never, never, 2.9}, 0, true},
	} {
		f := newFixture(3)
		for node := range 3 {
			if c.moves[node] != never {
				f.Move(node, at(c.moves[node]))
			}
			if c.stops[node] != never {
				f.Stop(node, at(c.stops[node]))
			}
		}
		if c.cutUntil > 0 {
			f.cut(1, 0, c.cutUntil)
		}
		if got := f.excused(); got != c.want {
			t.Errorf("%s: excused is %v, want %v", name, got, c.want)
		}
	}
}

// Nodes 1 and 2 are the first members. Node 0 joins at 2 and serves nothing.
func TestAJoinerMayKeepRefusingOnlyIfAMemberCannotKnowIt(t *testing.T) {
	stop := func(first, second float64) func(*fixture) {
		return func(f *fixture) { f.Stop(1, at(first)); f.Stop(2, at(second)) }
	}
	for name, c := range map[string]struct {
		faults func(*fixture)
		want   bool
	}{
		"both had time to learn of it": {stop(2.3, 2.3), false},
		"one failed too soon after":    {stop(2.2, 4), true},
		"one had failed before":        {stop(1, 4), true},
		"the other still runs":         {func(f *fixture) { f.Stop(1, at(1)) }, false},
		"one was cut off meanwhile":    {func(f *fixture) { f.cut(2, 1, 4); stop(3, 3)(f) }, true},
		"one came back to learn of it": {func(f *fixture) {
			f.Stop(1, at(1))
			f.Start(1, at(3), f.records[1], scenario.OwnDisk)
			stop(3.4, 3.4)(f)
		}, false},
		"a later joiner failed at once": {func(f *fixture) { f.join(3); f.Stop(3, at(3.01)); stop(4, 4)(f) }, false},
	} {
		f := newFixture(0)
		f.join(2)
		f.join(-5)
		f.join(-5)
		if c.faults(f); f.excused() != c.want {
			t.Errorf("%s: excused is %v, want %v", name, !c.want, c.want)
		}
	}
}

// Nodes 0 and 1 join on either side of a cut, behind which nodes 2 and 3 each meet one of them and fail.
func TestJoinersThatAreKnownBetweenThemMustRecover(t *testing.T) {
	for lastStops, want := range map[float64]bool{2.9: true, 4: false} {
		f := newFixture(0)
		for _, joined := range []float64{1.5, 1.5, -5, -5, -5} {
			f.join(joined)
		}
		f.cut(4, 1, 3)
		f.Cuts[0].Side = []int32{0, 1, 0, 1}
		f.Stop(2, at(2))
		f.Stop(3, at(2))
		if f.Stop(4, at(lastStops)); f.excused() != want {
			t.Errorf("the one that can introduce them fails at %v: excused is %v", lastStops, !want)
		}
	}
}

func TestAWipedSurvivorMayKeepRefusingOnlyIfNobodyHadTimeToRemindIt(t *testing.T) {
	for name, c := range map[string]struct {
		disk      scenario.Disk
		peerStops float64
		want      bool
	}{
		"its peer fails at once":        {scenario.EmptyDisk, 2.1, true},
		"its peer fails an epoch later": {scenario.EmptyDisk, 3.1, false},
		"its peer had time to tell it":  {scenario.EmptyDisk, 2.3, false},
		"it has an old disk":            {scenario.ImageDisk, 2.1, false},
	} {
		f := newFixture(2)
		f.Stop(0, at(1))
		f.Start(0, at(2), f.records[0], c.disk)
		if f.Stop(1, at(c.peerStops)); f.excused() != c.want {
			t.Errorf("%s: excused is %v, want %v", name, !c.want, c.want)
		}
	}
}

func TestMemoryOfTheMeshIsHandedOn(t *testing.T) {
	wipe := func(f *fixture, node int, when float64) {
		f.Stop(node, at(when-0.1))
		f.Start(node, at(when), f.records[node], scenario.EmptyDisk)
	}
	f := newFixture(2)
	wipe(f, 1, 1)
	wipe(f, 0, 3)
	if f.Stop(1, at(4.5)); f.excused() {
		t.Error("excused, though a router that was wiped earlier had learnt the members again")
	}
	f = newFixture(1)
	f.join(1)
	wipe(f, 0, 3)
	if f.Stop(1, at(4.5)); f.excused() {
		t.Error("excused, though a joiner had learnt the members")
	}
}

func TestWrongClocksExcuseTheIDButNotTheAnswer(t *testing.T) {
	spoiled := func(clocks int) *fixture {
		f := newFixture(4)
		for node := range clocks {
			f.SpoilClock(node, at(1))
		}
		return f
	}
	offBy := func(lengths, served float64) Sighting {
		return Sighting{Answer: answerOf(6.5+lengths, Whole, newFixture(4).records), First: at(served), Last: at(served)}
	}
	incomplete := offBy(-60, 6.6)
	incomplete.Answer.changeField("loss", func(f *Field) { f.Mean = Number{} })
	for name, c := range map[string]struct {
		clocks    int
		sightings []Sighting
		want      bool
	}{
		"half of the clocks are behind": {2, []Sighting{offBy(-60, 6.6)}, true},
		"half of the clocks are ahead":  {2, []Sighting{offBy(60, 6.6)}, true},
		"fewer than half are wrong":     {1, []Sighting{offBy(-60, 6.6)}, false},
		"no answer":                     {2, nil, false},
		"an answer over an epoch old":   {2, []Sighting{offBy(-60, 5.9)}, false},
		"an answer after the deadline":  {2, []Sighting{offBy(-60, 7.1)}, false},
		"an answer without a mean":      {2, []Sighting{incomplete}, false},
	} {
		if got := spoiled(c.clocks).excused(c.sightings...); got != c.want {
			t.Errorf("%s: excused is %v, want %v", name, got, c.want)
		}
	}
}

// Node 0 moves and goes down. When it is back, all that run have time to learn each other's addresses before node 1 moves.
func TestARouterThatWasReplacedDoesNotKnowItsSuccessor(t *testing.T) {
	for name, c := range map[string]struct {
		disk      scenario.Disk
		lastMoves bool
		want      bool
	}{
		"it kept its disk":          {scenario.OwnDisk, true, false},
		"it was wiped":              {scenario.EmptyDisk, true, true},
		"an old address still runs": {scenario.EmptyDisk, false, false},
	} {
		f := newFixture(3)
		f.Move(0, at(0.5))
		f.Stop(0, at(0.55))
		f.Start(0, at(1.4), f.records[0], c.disk)
		if f.Move(2, at(1.2)); c.lastMoves {
			f.Move(1, at(2.9))
		}
		if got := f.excused(); got != c.want {
			t.Errorf("%s: excused is %v, want %v", name, got, c.want)
		}
	}
}

// Of three clocks, that of node 1 is wrong. Node 0 answers at 6.
func TestOnlyAClockThatCouldBeAskedBreaksATie(t *testing.T) {
	down := func(until float64) func(*fixture) {
		return func(f *fixture) { f.Stop(2, at(2)); f.Start(2, at(until), f.records[2], scenario.OwnDisk) }
	}
	hamper := func(nodes ...int) func(*fixture) {
		return func(f *fixture) {
			for _, node := range nodes {
				f.Hamper(node, span{From: at(5), To: at(7)})
			}
		}
	}
	for name, c := range map[string]struct {
		faults func(*fixture)
		want   bool
	}{
		"the third has only just started": {down(5.9), true},
		"the third has had time to meet":  {down(5.7), false},
		"the third is frozen":             {func(f *fixture) { f.Pause(2, at(5)); f.Resume(2, at(7)) }, true},
		"the third has not got through":   {hamper(2), true},
		"the node itself is starved":      {hamper(0), false},
		"all are starved":                 {hamper(0, 1, 2), false},
	} {
		f := newFixture(3)
		f.SpoilClock(1, at(1))
		if c.faults(f); f.offClock(0, at(6)) != c.want {
			t.Errorf("%s: excused is %v, want %v", name, !c.want, c.want)
		}
	}
}
