package swarm

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
)

// Ids in a thousand that the targets let a mesh refuse for no fault: on even lines, under heavy churn, and on uneven lines.
const (
	evenRefusals   = 1
	churnRefusals  = 10
	unevenRefusals = 30
	heavyChurn     = 0.01
)

// falseAlarm is the chance that an engine which just meets the targets is failed by one comparison.
const falseAlarm = 1e-5

// pace is how many epochs end in the length of one. An allowance of one id stands for half an epoch of them, whatever the step.
type pace int

func (p pace) idsPerHalf() float64 { return float64(max(p, 2)) / 2 }

// Refusals counts the ids of a majority that no spell of bad network touched, and those refused beyond what the faults may cost.
type Refusals struct {
	IDs         int `json:"ids"`
	Unexplained int `json:"unexplained"`
	// AllowedPerMille is the mean that the targets allow, in thousandths of an id.
	AllowedPerMille int `json:"allowed_per_mille"`
}

func (r *Refusals) add(more Refusals) {
	*r = Refusals{r.IDs + more.IDs, r.Unexplained + more.Unexplained, r.AllowedPerMille + more.AllowedPerMille}
}

func (r Refusals) allowed() float64 { return float64(r.AllowedPerMille) / 1000 }

// tooMany reports whether chance cannot explain the refusals, by the Poisson distribution's tail.
func (r Refusals) tooMany(p pace) bool {
	mean, n := r.allowed()/p.idsPerHalf(), float64(r.Unexplained)/p.idsPerHalf()
	if n <= mean {
		return false
	}
	logFactorial, _ := math.Lgamma(n + 1)
	return math.Exp(n*math.Log(mean)-mean-logFactorial)/(1-mean/(n+1)) < falseAlarm
}

// reach is the ends of the epochs that a fault can touch, in epoch lengths.
type reach struct{ first, last float64 }

// reachOf runs from the epoch whose pass is under way at a fault's start to the last that begins before sides have met again.
func reachOf(from, to float64) reach { return reach{from - 0.5, to + 1.25} }

func (r reach) has(end float64) bool { return r.first <= end && end <= r.last }

// costs lists the blows of an event, each of which may cost a majority one id, and its spells, which may cost all that they touch.
func costs(e scenario.Event, f scenario.File) (blows, spells []reach) {
	few := e.Nodes == selector("random:1") || e.Nodes == selector("random:2") || e.Nodes == selector("outliers") && len(f.Records.Outliers) <= 1
	if few && f.Nodes >= large || e.Do == scenario.DoSetRecord || e.Do == scenario.DoReplay {
		return nil, nil
	}
	for i := range max(e.Repeat, 1) {
		from := e.At + float64(i)*e.Every
		switch to := from + e.For + e.Spread + e.UpTo; {
		case e.Do == scenario.DoSetClock && e.Spread > 0: // until the time arrives after a power cut, answers bear the ids of another time
			spells = append(spells, reachOf(f.Events[0].At, to))
		case e.Spread > 0, e.Nodes.IsZero() && !isCut(e):
			spells = append(spells, reachOf(from, to))
		case isCut(e), e.Do == scenario.DoPause:
			blows = append(blows, reachOf(from, from), reachOf(to, to))
		default:
			blows = append(blows, reachOf(from, to))
		}
	}
	return blows, spells
}

// unexplainedRefusals also lists the ends of those epochs.
func unexplainedRefusals(f scenario.File, epochs []check.EpochGrade, p pace) (r Refusals, ends []float64) {
	var blows, spells []reach
	for _, e := range f.Events {
		b, s := costs(e, f)
		blows, spells = append(blows, slices.Repeat(b, int(p.idsPerHalf()))...), append(spells, s...)
	}
	slices.SortFunc(blows, func(a, b reach) int { return cmp.Compare(a.last, b.last) })
	for _, e := range epochs {
		touches := func(r reach) bool { return r.has(e.End) }
		majority := slices.IndexFunc(e.Sides, func(s check.SideGrade) bool { return 2*s.Eligible > max(e.Eligible, f.Nodes) })
		if majority < 0 || slices.ContainsFunc(spells, touches) {
			continue
		}
		if r.IDs++; !e.Sides[majority].Refused() {
			continue
		}
		if i := slices.IndexFunc(blows, touches); i >= 0 {
			blows = slices.Delete(blows, i, i+1)
		} else {
			ends = append(ends, e.End)
		}
	}
	rate := evenRefusals
	if f.Uneven() {
		rate = unevenRefusals
	} else if f.Churn.Leave >= heavyChurn {
		rate = churnRefusals
	}
	return Refusals{r.IDs, len(ends), r.IDs * rate}, ends
}

// slowMinority looks at each cut that no other fault disturbs: a side that is a region or 5% must have answered by its fourth id,
// which is the last that ends within two epochs.
func slowMinority(f scenario.File, epochs []check.EpochGrade, p pace) string {
	ids := 2 * p.idsPerHalf()
	for i, cut := range f.Events {
		fourth := math.Floor(ids*cut.At)/ids + 2
		at := slices.IndexFunc(epochs, func(e check.EpochGrade) bool { return math.Abs(e.End-fourth) < 0.5/ids })
		if !isCut(cut) || cut.Repeat > 1 || cut.At+cut.For < fourth+0.5 || at < int(ids) || disturbed(f, i, fourth) {
			continue
		}
		for _, side := range epochs[at].Sides {
			answered := func(s check.SideGrade) bool { return s.Place == side.Place && !s.Refused() }
			earlier := slices.ContainsFunc(epochs[at-int(ids):at], func(e check.EpochGrade) bool { return slices.ContainsFunc(e.Sides, answered) })
			if bound := 20*side.Eligible >= f.Nodes || cut.Nodes.IsRegion(); bound && side.Refused() && !earlier {
				return fmt.Sprintf("%d of a side of %d answered the epoch that ends at %v, the fourth since the cut at %v", side.Answered, side.Eligible, fourth, cut.At)
			}
		}
	}
	return ""
}

// disturbed reports whether any event but one can touch an epoch or the three before it.
func disturbed(f scenario.File, but int, end float64) bool {
	return slices.ContainsFunc(slices.Concat(f.Events[:but], f.Events[but+1:]), func(e scenario.Event) bool {
		r := reachOf(e.At, lastMoment(e))
		return r.first <= end && r.last >= end-1.5
	})
}

// lastMoment is when an event is over.
func lastMoment(e scenario.Event) float64 {
	return round(e.At + e.For + e.Spread + e.UpTo + float64(max(e.Repeat-1, 0))*e.Every)
}
