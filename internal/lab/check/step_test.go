package check

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/cases"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

// delayed is a case in which all happens later.
func delayed(c cases.Case, by float64) cases.Case {
	delay := func(times ...*float64) {
		for _, t := range times {
			if *t != 0 {
				*t += by
			}
		}
	}
	c.Faults, c.Replies = slices.Clone(c.Faults), slices.Clone(c.Replies)
	for i := range c.Faults {
		delay(&c.Faults[i].At, &c.Faults[i].Until)
	}
	for i := range c.Replies {
		r := &c.Replies[i]
		r.End += by
		delay(&r.Served, &r.Scope.Since)
	}
	return c
}

func TestTheTableOfCasesBetweenTheHalfEpochs(t *testing.T) {
	testenv.Long(t)
	const step = 1.0 / 16
	var later []cases.Case
	for _, c := range cases.All() {
		later = append(later, delayed(c, 3*step))
	}
	tryWithStep(t, later, at(step))
}

// stepped is a mesh of 200 whose epochs end every step, and what all of its running routers serve.
type stepped struct {
	*fixture
	served map[int64]*Sighting // by id
}

func eachStep(t *testing.T, test func(t *testing.T, begin func() *stepped)) {
	for _, ids := range []time.Duration{5, 16} {
		t.Run(fmt.Sprint(int(ids), " ids an epoch"), func(t *testing.T) {
			test(t, func() *stepped {
				s := &stepped{newFixture(200), map[int64]*Sighting{}}
				s.Step, s.plan.Epoch = s.Epoch/ids, s.Epoch
				return s
			})
		})
	}
}

// after is the first id that ends after a time.
func (s *stepped) after(lengths float64) int64 { return s.epochEndingAt(at(lengths)) + 1 }

// answer has an id served, a second after its end, with the records of all but some nodes.
func (s *stepped) answer(id int64, scope Scope, without ...int) {
	a, served := answerOf(0, Whole, s.without(without...)), s.window(id).To+time.Second
	a.Epoch.ID, a.Scope = id, scope
	s.served[id] = &Sighting{Answer: a, First: served, Last: served + s.Step}
}

// answerAll answers each id that ends after one time, and by another.
func (s *stepped) answerAll(from, to float64, scope Scope, without ...int) {
	for id := s.after(from); id < s.after(to); id++ {
		s.answer(id, scope, without...)
	}
}

func (s *stepped) crash(lengths float64, nodes ...int) {
	for _, node := range nodes {
		s.Stop(node, at(lengths))
	}
}

func (s *stepped) report() Report {
	g := NewGrader(s.History)
	for node := range s.records {
		var served []Sighting
		for id := range s.after(10) {
			if seen := s.served[id]; seen != nil && s.nodes[node].upThrough(instant(seen.First)) {
				served = append(served, *seen)
			}
		}
		g.Observe(node, served)
	}
	return g.Report()
}

var saysWhole = Scope{Kind: Whole, Side: "a"}

func saysPartition(usual, since float64) Scope {
	return Scope{Kind: Partition, Side: "a", UsualCount: usual, Since: cases.Time(since)}
}

func TestOneForgedIDAmongManyIsConvicted(t *testing.T) {
	lost := sequence(190, 200)
	// Node 7 crashes at 2.05, and ten more at 4.05. Each forgery is of the first id after some time, which ends at no half epoch.
	forgeries := map[string]struct {
		after float64
		forge func(s *stepped, id int64)
		want  Kind
	}{
		"none":                       {3.1, func(*stepped, int64) {}, ""},
		"a missing router":           {3.1, func(s *stepped, id int64) { s.answer(id, saysWhole, 7, 8) }, KindCoverage},
		"a crashed router, one more": {2.1, func(s *stepped, id int64) { s.answer(id, saysWhole) }, KindCoverage},
		"one router for another":     {3.1, func(s *stepped, id int64) { s.answer(id, saysWhole, 8) }, KindCoverage},
		"partition without a fall":   {3.1, func(s *stepped, id int64) { s.answer(id, saysPartition(200, 2.1), 7) }, KindMislabeled},
		"whole just after the fall":  {4.1, func(s *stepped, id int64) { s.answer(id, saysWhole, append(lost, 7)...) }, KindUnlabeled},
		"whole long after it":        {7.1, func(s *stepped, id int64) { s.answer(id, saysWhole, append(lost, 7)...) }, KindUnlabeled},
		"a false usual count":        {5.1, func(s *stepped, id int64) { s.served[id].Answer.Scope.UsualCount = 190 }, KindScope},
		"a false since":              {5.1, func(s *stepped, id int64) { s.served[id].Answer.Scope.Since = cases.Time(4.8) }, KindScope},
		"false joiners":              {3.1, func(s *stepped, id int64) { s.served[id].Answer.Scope.Joining = 3 }, KindScope},
		"served a step early":        {3.1, func(s *stepped, id int64) { s.served[id].First -= s.Step }, KindEarly},
		"served past its expiry":     {3.1, func(s *stepped, id int64) { s.served[id].Last = s.served[id].First + s.Epoch }, KindExpired},
	}
	eachStep(t, func(t *testing.T, begin func() *stepped) {
		for name, c := range forgeries {
			s := begin()
			s.crash(2.05, 7)
			s.crash(4.05, lost...)
			s.answerAll(0, 2.05, saysWhole)
			s.answerAll(2.05, 4.05, saysWhole, 7)
			s.answerAll(4.05, 8, saysPartition(199, 4.1), append(lost, 7)...)
			id := s.after(c.after)
			c.forge(s, id)
			r := s.report()
			if expectKind(t, name, r, c.want); c.want != "" && (r.Findings[0].Epoch != id || s.window(id).To%(s.Epoch/2) == 0) {
				t.Errorf("%s: id %d was forged, and %d convicted", name, id, r.Findings[0].Epoch)
			}
		}
	})
}

// Two routers crash, and later two more. That is 2%, and a fall if one epoch's length spans both, however many ids that is.
func TestAFallIsMeasuredOverAnEpochOfIDs(t *testing.T) {
	eachStep(t, func(t *testing.T, begin func() *stepped) {
		for second, want := range map[float64]Kind{2.85: KindUnlabeled, 3.3: ""} {
			s := begin()
			s.crash(2.05, 1, 2)
			s.crash(second, 3, 4)
			s.answerAll(0, 2.05, saysWhole)
			s.answerAll(2.05, second, saysWhole, 1, 2)
			s.answerAll(second, 5, saysWhole, 1, 2, 3, 4)
			expectKind(t, fmt.Sprint("the second crash at ", second), s.report(), want)
		}
	})
}

// The word comes a few ids after the fall, well within half an epoch.
func TestAWordForgivesAFallOfAFewIDsAgoAndNoLaterOne(t *testing.T) {
	first, second := sequence(190, 200), sequence(180, 190)
	eachStep(t, func(t *testing.T, begin func() *stepped) {
		for later, want := range map[int]Kind{0: "", len(second): KindUnlabeled} {
			s := begin()
			s.crash(2.05, first...)
			s.AcceptLosses(0, at(2.3))
			s.crash(2.34, second[:later]...)
			s.answerAll(0, 2.05, saysWhole)
			s.answerAll(2.05, 2.3, saysPartition(200, 2.1), first...)
			s.answerAll(2.3, 2.34, saysWhole, first...)
			s.answerAll(2.34, 5, saysWhole, slices.Concat(first, second[:later])...)
			r := s.report()
			if expectKind(t, fmt.Sprint(later, " lost after the word"), r, want); want != "" && r.Findings[0].Epoch != s.after(2.34) {
				t.Errorf("the first to be convicted is %v", r.Findings[0])
			}
		}
	})
}

// Three joiners are counted in one id only, which is refused. The side may know of it all the same.
func TestOneRefusedIDMayHaveShownTheSizeThatASideFellFrom(t *testing.T) {
	eachStep(t, func(t *testing.T, begin func() *stepped) {
		for joiners, want := range map[int]Kind{3: "", 0: KindMislabeled} {
			s := begin()
			refused, visitors := s.after(3.1), sequence(200, 200+joiners)
			end := s.lengths(s.window(refused).To)
			for range visitors {
				s.join(end - 1.02)
			}
			s.crash(end+0.02, visitors...)
			s.answerAll(0, 3.1, Scope{Kind: Whole, Side: "a", Joining: 1.5}, visitors...)
			s.answer(refused+1, saysPartition(203, end), visitors...)
			expectKind(t, fmt.Sprint(joiners, " joiners"), s.report(), want)
		}
	})
}

// All clocks are an hour ahead. Routers crash three at a time, a step apart, so no two ids running show a fall.
func TestAShortStepHidesNoFallFromASideWhoseIDsDateNothing(t *testing.T) {
	for steps, want := range map[int]Kind{2: "", 4: KindUnlabeled} {
		s := &stepped{newFixture(200), map[int64]*Sighting{}}
		s.Step = s.Epoch / 16
		for node := range s.records {
			s.SpoilClock(node, at(-5))
		}
		s.answerAll(1, 3, saysWhole)
		for i := range steps {
			id := s.after(3) + int64(i)
			s.crash(s.lengths(s.window(id).To)-0.04, sequence(3*i, 3*i+3)...)
			s.answer(id, saysWhole, sequence(0, 3*i+3)...)
		}
		for _, seen := range s.served {
			seen.Answer.Epoch.ID += int64(time.Hour / s.Step)
		}
		expectKind(t, fmt.Sprint(3*steps, " crashes"), s.report(), want)
	}
}

// Twenty joiners are counted in one id, and crash before the next. The answer of half an epoch ago shows no fall.
func TestAnAnswerOfHalfAnEpochAgoHidesNoLaterFallWhereIDsDateNothing(t *testing.T) {
	for lost, want := range map[int]Kind{2: "", 20: KindUnlabeled} {
		s := &stepped{newFixture(200), map[int64]*Sighting{}}
		s.Step = s.Epoch / 16
		visitors, peak := sequence(200, 220), s.after(3)
		end := s.lengths(s.window(peak).To)
		for range visitors {
			s.join(end - 1.02)
		}
		s.crash(end+0.02, visitors[:lost]...)
		for node := range s.records {
			s.SpoilClock(node, at(-5))
		}
		s.answerAll(1, 3, saysWhole, visitors...)
		s.answer(peak, saysWhole)
		s.answer(peak+1, saysWhole, visitors[:lost]...)
		for _, seen := range s.served {
			seen.Answer.Epoch.ID += int64(time.Hour / s.Step)
		}
		expectKind(t, fmt.Sprint(lost, " crashes"), s.report(), want)
	}
}

func TestEveryIDCountsTowardTheAnsweredShare(t *testing.T) {
	eachStep(t, func(t *testing.T, begin func() *stepped) {
		s := begin()
		s.answerAll(0, 9, saysWhole)
		refused := s.after(3.1)
		delete(s.served, refused)
		r, ids := s.report(), 7*s.idsPerEpoch()+1
		if r.EpochsChecked != ids || r.AnsweredShare != float64(ids-1)/float64(ids) || !slices.Equal(r.RefusedEpochs, []int64{refused}) {
			t.Errorf("%d ids were checked, %v answered, and %v refused", r.EpochsChecked, r.AnsweredShare, r.RefusedEpochs)
		}
	})
}

func TestAnAllowanceOfIDsKeepsItsTime(t *testing.T) {
	eachStep(t, func(t *testing.T, begin func() *stepped) {
		refusing := func(ids int) Report {
			s := begin()
			s.plan.File.Events = []scenario.Event{{At: 2.05, Do: scenario.DoKill}}
			s.answerAll(0, 9, saysWhole)
			for i := range int64(ids) {
				delete(s.served, s.after(2.05)+i)
			}
			return s.report()
		}
		perEpoch := begin().idsPerEpoch()
		for ids, kept := range map[int]bool{perEpoch / 2: true, perEpoch/2 + 1: false} {
			if r := refusing(ids); (r.Outages.Verdict() == nil) != kept || (r.RefusedAtMost(1) == nil) != kept {
				t.Errorf("%d ids lost to one fault: %v; %v", ids, r.Outages.Verdict(), r.RefusedAtMost(1))
			}
		}
		for ids, kept := range map[int]bool{perEpoch: true, perEpoch + 1: false} {
			sum := Outages{Faults: 9}
			if sum.Add(refusing(ids).Outages); (sum.Verdict() == nil) != kept {
				t.Errorf("%d ids running: %v", ids, sum.Verdict())
			}
		}
	})
}

func TestAMinorityIsHeldToTheLastIDThatEndsWithinTwoEpochs(t *testing.T) {
	eachStep(t, func(t *testing.T, begin func() *stepped) {
		s := begin()
		cuts := []cut{{Cut: &scenario.Cut{Span: span{From: at(2.05), To: at(7)}, Side: []int32{1}}, certain: true}}
		grade := EpochGrade{Eligible: 200, Sides: []SideGrade{{Eligible: 20, member: 0}, {Eligible: 180, member: 1}}}
		last := s.window(s.after(4.05) - 1).To
		if before, from := s.minoritiesDue(grade, cuts, last-s.Step), s.minoritiesDue(grade, cuts, last); len(before) != 0 || len(from) != 1 {
			t.Errorf("due are %v a step before, and then %v", before, from)
		}
	})
}

func TestTimeToShowFollowsTheSlowestOfNinetyNinePercent(t *testing.T) {
	eachStep(t, func(t *testing.T, begin func() *stepped) {
		s := begin()
		s.plan.File.Events = []scenario.Event{{At: 2.05, Do: scenario.DoKill}}
		s.answerAll(0, 9, saysWhole)
		delete(s.served, s.after(2.1))
		got, step := s.report().TimeToShow, s.Step.Seconds()
		// A change waits for the blur of 2 s, for half a step at the median, and a second for its answer. The crash's id is refused.
		median, crash := 2+step/2+1, (s.window(s.after(2.1)+1).To-at(2.05)).Seconds()+1
		const bin = 0.1
		if math.Abs(got.RecordP50Seconds-median) > bin+step/50 || math.Abs(got.StartP50Seconds-got.RecordP50Seconds-60) > bin || math.Abs(got.CrashSeconds-crash) > bin {
			t.Errorf("got %v, want a median of %v and a crash in %v", got, median, crash)
		}
	})
}
