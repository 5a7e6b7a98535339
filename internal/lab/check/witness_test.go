package check

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// crowd is a mesh with too many blurred nodes for the search. Every other one of those is held.
func crowd() (f *fixture, held []int) {
	const sure, open = 200, 4 * maxChoices
	f = newFixture(sure + open)
	f.Witnessed = true
	for node := range f.records {
		if node >= sure {
			f.Stop(node, at(3.01))
		}
		if node < sure || node%4 < 2 {
			held = append(held, node)
		}
	}
	return f, held
}

func (f *fixture) answerFor(nodes []int) *Answer {
	var records []scenario.Record
	for _, node := range nodes {
		records = append(records, f.records[node])
	}
	return answerOf(3, Whole, records)
}

func TestAWitnessMakesTheCheckExact(t *testing.T) {
	f, held := crowd()
	f.NoteHeld(6, "a", held[:100])
	f.NoteHeld(6, "a", held[50:])
	if r := f.grade(0, f.answerFor(held)); r.Wrong != 0 || r.WeaklyChecked != 0 {
		t.Errorf("%d weakly checked: %v", r.WeaklyChecked, r.Findings)
	}
	off := func(f *Field) { f.Mean = exact(f.Mean.Value + 1e-7) }
	expectKind(t, "a mean that no set gives", f.grade(0, f.answerFor(held).changeField("uplink_mbps", off)), KindInconsistent)
}

func TestAWitnessNeitherConvictsNorExcuses(t *testing.T) {
	f, held := crowd()
	f.NoteHeld(6, "a", slices.Delete(slices.Clone(held), 7, 8))
	expectKind(t, "the witness lacks a sure node that the numbers have", f.grade(0, f.answerFor(held)), "")
	expectKind(t, "the witness has a blurred node that the numbers lack", f.grade(0, f.answerFor(held[:len(held)-1])), "")

	f = newFixture(40)
	f.Witnessed = true
	f.Stop(11, at(2.5))
	held = slices.DeleteFunc(rand.New(rand.NewPCG(1, 1)).Perm(40), func(node int) bool { return node == 23 })
	f.NoteHeld(6, "a", held)
	r := f.grade(0, f.answerFor(held))
	for _, want := range []string{"holds 1 that had to be out, and lacks 1 that", "extra node 11 (ran -5.000 to 2.500): no process", "missing node 23 "} {
		if len(r.Findings) != 1 || !strings.Contains(r.Findings[0].Detail, want) {
			t.Errorf("got %v, want it to say %q", r.Findings, want)
		}
	}
}

func TestManyRecordsMayChangeInTheBlur(t *testing.T) {
	f, rng := newFixture(2000), rand.New(rand.NewPCG(1, 1))
	f.Witnessed = true
	counted := newCensus(len(f.Regions))
	for node, old := range f.records {
		changed := old
		changed.UplinkMbps *= 3
		f.SetRecord(node, at(3), changed)
		f.NoteHeld(6, "a", []int{node})
		counted.add([]scenario.Record{old, changed}[rng.IntN(2)])
	}
	if r := f.grade(0, roughAnswer(6, exactly(counted), f.Regions)); r.Wrong != 0 || r.WeaklyChecked != 0 {
		t.Errorf("%d weakly checked: %v", r.WeaklyChecked, r.Findings)
	}
}

func TestANodeSetHoldsWhatWasAdded(t *testing.T) {
	for _, size := range []int{3, listedNodes, listedNodes + 1, 3000} {
		var s nodeSet
		nodes := rand.New(rand.NewPCG(1, 1)).Perm(5000)
		for _, node := range slices.Repeat(nodes[:size], 2) {
			s.add(node)
		}
		if !slices.Equal(slices.Sorted(s.all), slices.Sorted(slices.Values(nodes[:size]))) || !s.has(nodes[0]) || s.has(nodes[size]) {
			t.Errorf("a set of %d nodes holds others", size)
		}
	}
}

// The swapped set has a blurred router in place of a sure one of the same cells, so its counts show nothing.
func TestNoWitnessHidesOneWrongRouter(t *testing.T) {
	for _, size := range []int{24, 3 * (maxChoices + 2)} {
		open := size / 3
		crashed, sure, spare := size-2, size-4, size-6
		f := newFixture(size)
		f.Witnessed = true
		f.Stop(crashed, at(2.96))
		var right []int
		for node := range size {
			if node < open || node == spare {
				f.Stop(node, at(3.01))
			}
			if node != crashed && node != spare && (node >= open || node%4 < 2) {
				right = append(right, node)
			}
		}
		lacking := slices.DeleteFunc(slices.Clone(right), func(node int) bool { return node == sure })
		for name, covered := range map[string][]int{
			"right": right, "lacking": lacking, "extra": append(slices.Clone(right), crashed), "swapped": append(slices.Clone(lacking), spare),
		} {
			a := f.answerFor(covered)
			for witness, held := range map[string][]int{"honest": covered, "lawful": right, "full": rand.New(rand.NewPCG(1, 1)).Perm(size), "empty": nil} {
				if name == "right" && (witness == "full" || witness == "empty") && open > maxChoices {
					continue // a witness that far out can get a right answer convicted
				}
				f.held = nil
				f.NoteHeld(6, "a", held)
				if r := f.grade(size-1, a); (r.Wrong == 0) != (name == "right") || r.WeaklyChecked > 0 {
					t.Errorf("%d routers, %s answer, %s witness: %d wrong, %d weakly checked", size, name, witness, r.Wrong, r.WeaklyChecked)
				}
			}
		}
	}
}

// Real processes name no witness, and a starved machine blurs more of them than any search can settle.
func TestALargeRunWithoutAWitnessGetsTheFullCheck(t *testing.T) {
	const nodes, crashed = 5000, 100
	f := newFixture(nodes)
	for node := range nodes / 2 {
		f.Hamper(node, span{From: at(2.5), To: at(3)})
	}
	for node := range crashed {
		f.Stop(node, at(2.99+0.02*float64(node%2)))
	}
	var early []int
	for node := 0; node < crashed; node += 2 {
		early = append(early, node)
	}
	rounded := func(without ...int) *Answer {
		a := answerOf(3, Whole, f.without(without...))
		for _, name := range fieldNames {
			a.changeField(name, func(f *Field) {
				for _, n := range []*Number{&f.Mean, &f.Variance} {
					n.Low, n.High = n.Value*(1-1e-4), n.Value*(1+1e-4)
				}
			})
		}
		return a
	}
	for name, without := range map[string][]int{"as is likely": early, "with a few otherwise": append(slices.Clone(early[3:]), 1, 3, 700, 1801)} {
		if r := f.grade(nodes-1, rounded(without...)); r.Wrong != 0 || r.WeaklyChecked != 0 {
			t.Errorf("%s: %d weakly checked: %v", name, r.WeaklyChecked, r.Findings)
		}
	}
	// No blurred router has as much uplink as these, but their bins hide them.
	if r := f.grade(crashed, rounded(append(early, sequence(nodes-20, nodes)...)...)); r.Wrong+r.WeaklyChecked != 1 {
		t.Errorf("an answer that lacks sure routers passed the full check: %+v", r)
	}
}
