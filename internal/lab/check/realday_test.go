package check

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

func TestRoutersBehindNATNeedAGoBetweenToBeOneSide(t *testing.T) {
	for nat, want := range map[scenario.NAT]Kind{scenario.Open: KindCoverage, scenario.PortPerPeer: ""} {
		f := newFixture(3)
		f.plan.Lines = []scenario.Line{{}, {NAT: nat}, {NAT: scenario.PortPerPeer}}
		f.Stop(0, at(1))
		alone := answerOf(3, Whole, f.records[2:])
		alone.Baseline = true
		expectKind(t, fmt.Sprint("the other survivor has NAT ", nat), f.grade(2, alone), want)
	}
}

func TestARouterThatOnlyDialsOutIsNoGoBetween(t *testing.T) {
	for until, want := range map[float64]Kind{1.9: KindCoverage, 2.5: ""} {
		f := newFixture(2)
		f.plan.Lines = []scenario.Line{{}, {NAT: scenario.PortPerPeer}}
		f.plan.Conditions = []scenario.Condition{{Kind: scenario.DoDialOutOnly, Span: scenario.Span{From: at(1), To: at(until)}}}
		alone := answerOf(3, Whole, f.records[1:])
		alone.Baseline = true
		expectKind(t, fmt.Sprint("the open router is hidden until ", until), f.grade(1, alone), want)
	}
}

func TestRoutersBehindOneDeadUplinkNeedAGoBetweenToo(t *testing.T) {
	for nat, want := range map[scenario.NAT]Kind{scenario.Open: KindCoverage, scenario.ReplyOnly: ""} {
		f, uplink := newFixture(6), scenario.Uplink{First: 4, End: 6}
		f.plan.Lines = []scenario.Line{4: {NAT: nat, Uplink: uplink}, 5: {NAT: scenario.PortPerPeer, Uplink: uplink}}
		f.plan.Drops = []scenario.Drop{{Span: scenario.Span{From: at(1), To: at(8)}, Uplink: uplink}}
		f.readLines()
		alone := answerOf(3, Whole, f.records[5:])
		alone.Baseline = true
		expectKind(t, fmt.Sprint("the other router has NAT ", nat), f.grade(5, alone), want)
	}
}

func TestARouterOutsideTheUplinkOfMostIsTheOneCutOff(t *testing.T) {
	for name, c := range map[string]struct {
		first int32
		until float64
		want  Kind
	}{
		"five of six, briefly":  {1, 3.04, ""},
		"five of six, for long": {1, 3.2, KindOtherSide},
		"two of six, briefly":   {4, 3.04, KindCoverage},
	} {
		f := newFixture(6)
		uplink := scenario.Uplink{First: c.first, End: 6}
		f.plan.File.Nodes, f.plan.Lines = 6, make([]scenario.Line, 6)
		for node := c.first; node < 6; node++ {
			f.plan.Lines[node].Uplink = uplink
		}
		f.plan.Drops = []scenario.Drop{{Span: scenario.Span{From: at(2.83), To: at(c.until)}, Uplink: uplink}}
		f.readLines()
		theirs := answerOf(3, Whole, f.records[c.first:])
		theirs.Baseline = true
		expectKind(t, name, f.grade(0, theirs), c.want)
	}
}

// realDay plays the plan's starts and stops, and makes up answers that cover every node that they may.
func realDay(tb testing.TB, nodes int) (*History, []Sighting) {
	tb.Helper()
	f, err := scenario.Load("../../../scenarios/real-day.json")
	if err != nil {
		tb.Fatal(err)
	}
	f.Nodes = nodes
	plan, err := scenario.Expand(f, time.Minute)
	if err != nil {
		tb.Fatal(err)
	}
	h := NewHistory(plan, time.Unix(0, 0))
	for node := range nodes {
		h.Start(node, at(-1.6), plan.Records[node], scenario.EmptyDisk)
	}
	for _, step := range plan.Steps {
		switch step.Do {
		case scenario.Start:
			h.Start(step.Node, step.At, plan.Records[step.Node], step.Disk)
		case scenario.Crash:
			h.Stop(step.Node, step.At)
		default:
		}
	}
	var sightings []Sighting
	for id := range int64(2*f.Epochs + 2) {
		e := newJudge(h, nil, nil).newEpoch(h.window(id))
		v := e.viewOf(e.sides[0])
		a := roughAnswer(id, exactly(v.truth().all), h.Regions)
		a.Scope.Joining = v.joiners().low
		sightings = append(sightings, promptly(a))
	}
	return h, sightings
}

// roughAnswer gives each number an interval of 0.3% on either side.
func roughAnswer(id int64, t *truth, regions []string) *Answer {
	number := func(m measure, index int) Number {
		v := t.of(figure{measure: m, index: index}).low
		return Number{Value: v, Low: 0.997 * v, High: 1.003 * v, Served: true}
	}
	category := Field{Count: number(measureCell, categoryCell), Fractions: map[string]Number{}}
	model := Model{ClassCounts: map[string]Number{}, FeatureCounts: map[string]map[string][]Number{}}
	a := &Answer{
		Epoch: Epoch{ID: id}, Scope: Scope{Kind: Whole, Side: "a"}, Count: number(measureCell, nodesCell),
		Fields: map[string]Field{categoryName: category}, Models: map[string]Model{modelName: model},
	}
	for field, name := range fieldNames {
		a.Fields[name] = Field{Count: number(measureCell, fieldCell+field), Mean: number(measureMean, field), Variance: number(measureVariance, field)}
		model.FeatureCounts[name] = map[string][]Number{}
		for i, cell := range binCells(field, len(regions)) {
			region := regions[i/bins]
			model.ClassCounts[region], category.Fractions[region] = number(measureCell, classCell(i/bins)), number(measureFraction, i/bins)
			model.FeatureCounts[name][region] = append(model.FeatureCounts[name][region], number(measureCell, cell))
		}
	}
	return a
}

// gradeRealDay has every node that may do so serve every answer. The few behind a dropped uplink serve none.
func gradeRealDay(h *History, sightings []Sighting) Report {
	g := NewGrader(h)
	var served []Sighting
	for node := range h.nodes {
		served = served[:0]
		for _, s := range sightings {
			l, w := &h.nodes[node], h.window(s.Answer.Epoch.ID)
			if l.runAt(s.First) != nil && !h.LineFails(node, instant(s.First)) && !keepsOut(w, h.singly(l.offline(h.bearing(w))), always) {
				served = append(served, s)
			}
		}
		g.Observe(node, served)
	}
	return g.Report()
}

func TestOnARealDayAMeanIsHeldToItsOwnCounts(t *testing.T) {
	h, sightings := realDay(t, 20_000)
	if r := gradeRealDay(h, sightings); r.Wrong != 0 || r.AnsweredShare < 0.999 || r.WeaklyChecked != 0 {
		t.Fatalf("%+v", r)
	}
	sightings[6].Answer.changeField("uplink_mbps", func(f *Field) {
		f.Mean = Number{Value: 1.02 * f.Mean.Value, Low: 1.02 * f.Mean.Low, High: 1.02 * f.Mean.High, Served: true}
	})
	expectKind(t, "a mean that is 2% off", gradeRealDay(h, sightings), KindInconsistent)
}

func BenchmarkRealDay(b *testing.B) {
	for _, nodes := range []int{100_000, 4_000_000} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			h, sightings := realDay(b, nodes)
			for b.Loop() {
				if r := gradeRealDay(h, sightings); r.Wrong != 0 {
					b.Fatal(r.Findings)
				}
			}
		})
	}
}

func TestAGoBetweenThatIsHiddenForAMomentStillJoinsItsSide(t *testing.T) {
	f := newFixture(2)
	f.plan.Lines = []scenario.Line{{}, {NAT: scenario.PortPerPeer}}
	f.plan.Conditions = []scenario.Condition{{Kind: scenario.DoDialOutOnly, Span: scenario.Span{From: at(2.4), To: at(2.48)}}}
	alone := answerOf(3, Whole, f.records[1:])
	alone.Baseline = true
	expectKind(t, "hidden for 0.08", f.grade(1, alone), KindCoverage)
}
