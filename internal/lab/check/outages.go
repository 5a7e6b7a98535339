package check

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// What an outage may cost.
const (
	// outageMeshSize is the least mesh for which that is promised.
	outageMeshSize = 1000
	// mostLostRunning is for how many half epochs in a row a side of over half may lose its ids.
	mostLostRunning = 2
	// minorityDue is in epoch lengths after a cut. The last id that ends within it is a minority's "fourth", the first that it is held to.
	minorityDue = 2
)

// Outages counts the ids that each side lost to crashes, restarts, cuts and heals: those that under 99% of it served. It adds up over runs.
// Losses are in half epochs, so with a step of an eighth of the epoch an id counts as a quarter.
type Outages struct {
	// Faults counts the crashes, waves of restarts, cuts and heals.
	Faults int `json:"faults"`
	// MajorityLost counts the ids that a side of over half lost from the first fault on, and MostRunning is the most of them in a row.
	MajorityLost float64 `json:"majority_lost"`
	MostRunning  float64 `json:"majority_lost_running"`
	// Minorities counts the regions, and the sides of 5% or more, that were cut off until their fourth id at least.
	Minorities int `json:"minorities"`
	// MinorityLost counts the ids that those lost from the fourth until the heal.
	MinorityLost float64 `json:"minority_lost"`
}

// Add takes in another run.
func (o *Outages) Add(run Outages) {
	*o = Outages{
		o.Faults + run.Faults, o.MajorityLost + run.MajorityLost, max(o.MostRunning, run.MostRunning),
		o.Minorities + run.Minorities, o.MinorityLost + run.MinorityLost,
	}
}

// Verdict is nil if no outage silenced the rest. The promise is one of means, so judge the sum of several seeds.
func (o Outages) Verdict() error {
	var errs []error
	if o.MajorityLost > float64(o.Faults)+rounding {
		errs = append(errs, fmt.Errorf("the majority lost %.4g ids to %d faults", o.MajorityLost, o.Faults))
	}
	if o.MostRunning > mostLostRunning {
		errs = append(errs, fmt.Errorf("the majority lost %.4g ids running", o.MostRunning))
	}
	if o.MinorityLost > float64(o.Minorities)+rounding {
		errs = append(errs, fmt.Errorf("%d minorities lost %.4g ids from their fourth", o.Minorities, o.MinorityLost))
	}
	return errors.Join(errs...)
}

func (o Outages) String() string {
	return fmt.Sprintf("%.4g by the majority to %d faults, at most %.4g running; %.4g by %d minorities, from their fourth",
		o.MajorityLost, o.Faults, o.MostRunning, o.MinorityLost, o.Minorities)
}

// PromisesThroughOutages reports whether Outages.Verdict binds a scenario: a large mesh on uneven lines, whose only events are outages.
func PromisesThroughOutages(f scenario.File) bool {
	other := func(e scenario.Event) bool { return !isOutage(e) && e.Do != scenario.DoHeal }
	return f.Nodes >= outageMeshSize && f.Uneven() && !slices.ContainsFunc(f.Events, other)
}

func isOutage(e scenario.Event) bool {
	return slices.Contains([]scenario.Verb{scenario.DoPartition, scenario.DoPartitionOneWay, scenario.DoKill, scenario.DoRestart, scenario.DoRestartPolitely}, e.Do)
}

// heals counts the moments within the graded epochs at which a planned cut ends.
func (h *History) heals() int {
	moments := map[time.Duration]bool{}
	for _, c := range h.plan.Cuts {
		if c.To < time.Duration(h.Epochs)*h.Epoch {
			moments[c.To] = true
		}
	}
	return len(moments)
}

// Lost reports whether under 99% of the side served the id.
func (s SideGrade) Lost() bool {
	return float64(s.Eligible-s.Answered) > refusedShare*float64(s.Eligible)
}

// minority names one side of one cut.
type minority struct {
	cut  *scenario.Cut
	side int32
}

func (g *Grader) gradeOutages() (o Outages) {
	h, first := g.history, scenario.Forever
	o.Faults = h.heals()
	for _, e := range h.plan.File.Events {
		if isOutage(e) {
			o.Faults, first = o.Faults+max(e.Repeat, 1), min(first, h.plan.Time(e.At))
		}
	}
	minorities := map[minority]bool{}
	var majorityLost, running, mostRunning, minorityLost int
	for i, grade := range g.report.Epochs {
		end := h.window(grade.ID).To
		if end+h.Epoch/2 < first {
			continue
		}
		if slices.ContainsFunc(grade.Sides, func(s SideGrade) bool { return 2*s.Eligible > grade.Eligible && s.Lost() }) {
			running++
			majorityLost, mostRunning = majorityLost+1, max(mostRunning, running)
		} else {
			running = 0
		}
		for m, side := range h.minoritiesDue(grade, g.cuts[i], end) {
			if minorities[m] = true; side.Lost() {
				minorityLost++
			}
		}
	}
	ids := h.idsPerEpoch()
	o.MajorityLost, o.MostRunning = inHalves(majorityLost, ids), inHalves(mostRunning, ids)
	o.Minorities, o.MinorityLost = len(minorities), inHalves(minorityLost, ids)
	return o
}

// minoritiesDue grades the minorities that an epoch's answer is promised to.
func (h *History) minoritiesDue(grade EpochGrade, cuts []cut, end time.Duration) map[minority]SideGrade {
	sides, due := map[minority]SideGrade{}, map[minority]SideGrade{}
	for _, c := range cuts {
		if !c.certain || end+h.step() <= c.From+minorityDue*h.Epoch || c.To <= h.AfterEnd(end).To {
			continue
		}
		for _, s := range grade.Sides {
			m := minority{c.Cut, c.SideOf(s.member)}
			sides[m] = SideGrade{Eligible: sides[m].Eligible + s.Eligible, Answered: sides[m].Answered + s.Answered}
		}
	}
	for m, s := range sides {
		region, sizeable := m.cut.Region && m.side == 0, float64(s.Eligible) >= scatteredShare*float64(grade.Eligible)
		if 2*s.Eligible <= grade.Eligible && (region || sizeable) {
			due[m] = s
		}
	}
	return due
}
