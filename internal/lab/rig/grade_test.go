package rig

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/badnet"
	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/mesh"
)

// staged is a run of 40 nodes on 4 machines whose histories are made up. Its times are in epoch lengths.
type staged struct {
	*play
	histories []*History
	// joining is what a partition's answers say of that, by the end of their epoch.
	joining map[float64]float64
}

func stage(events string) *staged { return stageWith(events, Setup{Step: time.Minute / 2}) }

func stageWith(events string, setup Setup) *staged {
	setup.Scenario, setup.Epoch, setup.Machines, setup.Start = scenarioOf(40, 8, events), time.Minute, 4, time.Unix(1_800_000_000, 0)
	p := must(newPlay(setup))
	s := &staged{play: p}
	scripts := p.scripts(func(int) bool { return true })
	for machine := range p.Machines {
		h := &History{Setup: p.Setup, Machine: machine, Until: p.plan.Length(), Finished: true}
		for node := machine; node < len(p.plan.Records); node += p.Machines {
			h.Nodes = append(h.Nodes, nodeLog{Played: 1, Events: []event{{At: millisOf(scripts[node][0].At), Joining: 1}}})
		}
		s.histories = append(s.histories, h)
	}
	return s
}

// serve has some machines serve an answer that covers them, but for some nodes, for the epochs that end from first to last.
func (s *staged) serve(first, last float64, kind string, machines []int, without ...int) {
	var records []scenario.Record
	for node, r := range s.plan.Records {
		if slices.Contains(machines, s.machineOf(node)) && !slices.Contains(without, node) {
			records = append(records, r)
		}
	}
	step := s.schedule().Step
	for end := first; end <= last; end += s.lengths(step) {
		answer := answerOf(vectorOf(records), 0.25)
		answer.Epoch.ID = s.origin.Add(s.plan.Time(end)).UnixNano() / int64(step)
		answer.Scope = check.Scope{Kind: kind, Side: fmt.Sprint(machines)}
		if kind == check.Partition {
			answer.Scope.UsualCount, answer.Scope.Since = float64(len(s.plan.Records)), s.origin.Add(s.plan.Time(min(first, 3.5)))
			answer.Scope.Joining = s.joining[end]
		}
		for _, machine := range machines {
			h, tick := s.histories[machine], int(end*ticksPerEpoch)
			place := h.Answers.add(answer)
			for local := range h.Nodes {
				h.Nodes[local].Sightings.note(sighting{Answer: place, First: tick + 13, Last: tick + 12})
			}
		}
	}
}

func (s *staged) fault(from, until float64, what string) string {
	return fmt.Sprintln(s.origin.Add(s.plan.Time(from)).Unix(), s.origin.Add(s.plan.Time(until)).Unix(), what)
}

func (s *staged) grade(log string) (*Summary, error) {
	var histories []*History
	for _, h := range s.histories {
		if h != nil {
			histories = append(histories, reloaded(h))
		}
	}
	return Grade(histories, must(ParseFaults(log, s.Machines)), 0)
}

func (s *staged) expect(t *testing.T, log string, wrong int) *Summary {
	t.Helper()
	summary := must(s.grade(log))
	if verdict := summary.Verdict(); summary.Wrong != wrong || (verdict == nil) != (wrong == 0) {
		t.Errorf("%d wrong answers, want %d: %v", summary.Wrong, wrong, verdict)
	}
	return summary
}

var all, three = []int{0, 1, 2, 3}, []int{0, 1, 2}

func TestOneMissingNodeMakesEveryAnswerOfItsEpochWrong(t *testing.T) {
	s := stage(``)
	s.serve(0, 8, check.Whole, all)
	if got := s.expect(t, ``, 0); got.AnswersChecked != 17*40 || got.CalmShare != 1 {
		t.Errorf("checked %d answers with a share of %v", got.AnswersChecked, got.CalmShare)
	}
	s.serve(8.5, 8.5, check.Whole, all, 13)
	s.expect(t, ``, 40)
}

func TestEveryIDOfAShortStepIsGraded(t *testing.T) {
	s := stageWith(``, Setup{Engine: mesh.Seats, Step: time.Minute / 8})
	s.serve(0, 8, check.Whole, all)
	if got := s.expect(t, ``, 0); got.AnswersChecked != 65*40 || got.EpochsChecked != 57 || got.CalmShare != 1 {
		t.Errorf("checked %d answers in %d epochs, with a share of %v", got.AnswersChecked, got.EpochsChecked, got.CalmShare)
	}
	s.serve(8.125, 8.125, check.Whole, all, 13)
	s.expect(t, ``, 40)
}

func TestARunThatFailsOverAStalledNetworkIsVoidAndStillFails(t *testing.T) {
	for strain, void := range map[badnet.Strain]bool{{Lag: 2 * time.Second}: false, {Lag: 3 * time.Second}: true, {Overflow: 1}: true} {
		s := stage(``)
		s.histories[0].Strain = strain
		s.serve(0, 8, check.Whole, all)
		s.expect(t, ``, 0)
		s.serve(8.5, 8.5, check.Whole, all, 13)
		if verdict := s.expect(t, ``, 40).Verdict(); strings.Contains(fmt.Sprint(verdict), "void") != void || !strings.Contains(fmt.Sprint(verdict), "wrong") {
			t.Errorf("with %+v: %v", strain, verdict)
		}
	}
}

func TestAStarvedNodeMayBeMissingOnlyFromTheEpochsThatItWasStarvedIn(t *testing.T) {
	for until, wrong := range map[float64]int{7.4: 40, 7.9: 0} {
		s := stage(``)
		s.serve(0, 8, check.Whole, all)
		s.serve(8.5, 8.5, check.Whole, all, 13)
		s.histories[s.machineOf(13)].Nodes[s.localOf(13)].Starved = []scenario.Span{{From: s.plan.Time(until - 0.5), To: s.plan.Time(until)}}
		if got := s.expect(t, ``, wrong); got.Starved != 1 {
			t.Errorf("the report owns to %d excuses, want 1", got.Starved)
		}
	}
}

func TestDestroyedMachineFollowsThePlanUntilItsWindow(t *testing.T) {
	for lastCounted, wrong := range map[float64]int{3.5: 30, 4: 0, 4.5: 0, 5: 30} {
		s := stage(`{"at": 2.2, "do": "kill", "nodes": 7}`)
		s.serve(0, 2, check.Whole, all)
		s.serve(2.5, lastCounted, check.Whole, all, 7)
		s.serve(lastCounted+0.5, 8, check.Partition, three)
		s.histories[3] = nil
		if got := s.expect(t, s.fault(4.3, 4.7, "destroy 3"), wrong); got.MachinesWatched != 3 {
			t.Errorf("%d machines were watched", got.MachinesWatched)
		}
	}
}

func TestPowerLossTakesNodesOutUntilTheyResume(t *testing.T) {
	for firstBack, wrong := range map[float64]int{4: 40, 4.5: 0, 5: 30} {
		s := stage(``)
		h := s.histories[3]
		h.Resumed = []time.Duration{s.plan.Time(3.3)}
		for local := range h.Nodes {
			h.Nodes[local].Events = append(h.Nodes[local].Events, event{At: millisOf(h.Resumed[0]), Joining: 1})
		}
		s.joining = map[float64]float64{4: float64(len(h.Nodes))}
		s.serve(0, 3, check.Whole, all)
		s.serve(3.5, firstBack-0.5, check.Partition, three)
		s.serve(firstBack, 8, check.Whole, all)
		s.expect(t, s.fault(3.2, 3.4, "power_loss 3"), wrong)
	}
}

func TestPausedMachineIsOutOfTheEpochsThatItSleptIn(t *testing.T) {
	for firstBack, wrong := range map[float64]int{4: 40, 4.5: 0} {
		s := stage(``)
		s.serve(0, 2, check.Whole, all)
		s.serve(2.5, firstBack-0.5, check.Partition, three)
		s.serve(firstBack, 8, check.Whole, all)
		s.expect(t, s.fault(2.2, 2.3, "pause 3")+s.fault(3.3, 3.4, "resume 3"), wrong)
	}
}

func TestSidesOfAPartitionMustAnswerForThemselves(t *testing.T) {
	for minority, wrong := range map[string]int{check.Partition: 0, check.Whole: 3 * 10} {
		s := stage(``)
		s.serve(0, 2, check.Whole, all)
		s.serve(4, 5, check.Partition, three)
		s.serve(4, 5, minority, []int{3})
		s.serve(7, 8, check.Whole, all)
		if got := s.expect(t, s.fault(2.2, 2.7, "partition 0-2")+s.fault(5.6, 5.7, "heal"), wrong); got.AnsweredShare >= got.CalmShare {
			t.Errorf("the share is %v in all and %v outside the faults", got.AnsweredShare, got.CalmShare)
		}
	}
}

func TestHistoriesAndFaultLogMustExplainEachOther(t *testing.T) {
	for want, spoil := range map[string]func(s *staged) (log string){
		"machine 2 has no history":    func(s *staged) string { s.histories[2] = nil; return "" },
		"machine 2 stops at":          func(s *staged) string { s.histories[2].Finished = false; return "" },
		"machine 2 resumed at":        func(s *staged) string { s.histories[2].Resumed = []time.Duration{0}; return "" },
		"machine 2 still ran at":      func(s *staged) string { return s.fault(1, 2, "destroy 2") },
		"machine 2 has two histories": func(s *staged) string { s.histories[3] = s.histories[2]; return "" },
		"are from different runs":     func(s *staged) string { s.histories[2].Setup.Ramp++; return "" },
		"does not fit its scenario":   func(s *staged) string { s.histories[2].Nodes[0].Events[0].Step = 5; return "" },
	} {
		s := stage(``)
		if _, err := s.grade(spoil(s)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestEachFaultIsChargedItsIDs(t *testing.T) {
	s := stage(``)
	s.serve(0, 2, check.Whole, all)
	s.serve(3, 5, check.Partition, three)
	s.serve(3.5, 5, check.Partition, []int{3})
	s.serve(6.5, 8, check.Whole, all)
	got := must(s.grade(s.fault(2.6, 2.7, "partition 0-2") + s.fault(5.6, 5.7, "heal"))).Costs
	if want := []Cost{{Partition, 2.6, 1, 2}, {Heal, 5.6, 2, 0}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
