package year

import (
	"slices"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

const day = 24 * time.Hour

// monthID counts months from the year 0.
type monthID int

func monthOf(t time.Time) monthID { return monthID(12*t.UTC().Year() + int(t.UTC().Month()) - 1) }

func (id monthID) start() time.Time {
	return time.Date(int(id)/12, time.Month(id%12)+1, 1, 0, 0, 0, 0, time.UTC)
}

func (id monthID) String() string { return id.start().Format(tidepool.MonthLayout) }

// file is shared with the month that is store.Months earlier.
func (id monthID) file() store.File { return store.MonthFile(int(id) % store.Months) }

// heading is what tells the files of two months apart.
type heading struct {
	Mesh  string  `json:"mesh"`
	Month monthID `json:"month"`
}

// month is the content of a file.
type month struct {
	heading
	layout
	Steps []step `json:"steps"`
	// Last is the end of the newest answer. No earlier one is added, so a clock that goes back counts no time twice.
	Last   time.Time    `json:"last"`
	Budget store.Budget `json:"budget,omitzero"`
}

type step struct {
	tidepool.Stretch
	Cells cells `json:"cells"`
}

func (m *month) answeredSeconds() (total float64) {
	for _, s := range m.Steps {
		total += s.AnsweredSeconds
	}
	return total
}

// openMonth is a month that takes answers.
type openMonth struct {
	month
	// newest stands for the last step's Cells, at full precision.
	newest []cell
	// asked are the questions that the layout has last been extended for.
	asked *mesh.Questions
	// unsaved is the answered time since the last write.
	unsaved time.Duration
}

func opened(m month) *openMonth {
	o := &openMonth{month: m}
	o.reopenLastStep()
	return o
}

func (o *openMonth) reopenLastStep() {
	series, _ := o.size()
	o.newest = make([]cell, series)
	for i := 0; i < series && len(o.Steps) > 0; i++ {
		o.newest[i] = o.Steps[len(o.Steps)-1].Cells.at(i)
	}
}

// add lets an answer stand for the time since the one before, up to longest.
func (o *openMonth) add(answer *tidepool.Answer, q *mesh.Questions, longest time.Duration) {
	end := answer.Epoch.End
	weight := min(end.Sub(o.Last), longest)
	if weight <= 0 {
		return
	}
	if q != o.asked {
		o.extend(q)
		series, _ := o.size()
		o.asked, o.newest = q, append(o.newest, make([]cell, series-len(o.newest))...)
	}
	if len(o.Steps) == 0 || !end.Before(o.Steps[len(o.Steps)-1].Until) {
		o.beginStep(end.Truncate(day).UTC())
	}
	o.Last, o.unsaved = end, o.unsaved+weight
	s := &o.Steps[len(o.Steps)-1]
	if s.AnsweredSeconds += weight.Seconds(); answer.Scope.Kind == tidepool.ScopePartition {
		s.PartitionSeconds += weight.Seconds()
	}
	i := 0
	for _, b := range o.Blocks {
		for _, group := range b.Groups {
			o.newest[i] = o.newest[i].joined(cellOf(b.in(answer, q, group), weight.Seconds()))
			i++
		}
	}
}

// beginStep spreads the room that is left over the days that are left. If series were added until there is none, the last step goes on.
func (o *openMonth) beginStep(from time.Time) {
	o.Steps = o.steps()
	room, end := cellsBytes, (o.Month + 1).start()
	for _, s := range o.Steps {
		room -= len(s.Cells)
	}
	steps, days := room/(cellBytes*len(o.newest)), int(end.Sub(from)/day)
	if steps <= 0 && len(o.Steps) > 0 {
		o.Steps[len(o.Steps)-1].Until = end
		return
	}
	length := (days + steps - 1) / max(1, steps)
	o.Steps = append(o.Steps, step{Stretch: tidepool.Stretch{From: from, Until: from.AddDate(0, 0, length)}})
	clear(o.newest)
}

// steps returns a copy whose last is up to date.
func (o *openMonth) steps() []step {
	steps := slices.Clone(o.Steps)
	if len(steps) > 0 {
		raw := make(cells, 0, cellBytes*len(o.newest))
		for _, c := range o.newest {
			raw = c.appendTo(raw)
		}
		steps[len(steps)-1].Cells = raw
	}
	return steps
}

// snapshot shares nothing that add changes.
func (o *openMonth) snapshot() month {
	m := o.month
	m.Steps, m.Omitted = o.steps(), slices.Clone(o.Omitted)
	return m
}

// rewind drops the steps that a clock has dated after the true present.
func (o *openMonth) rewind(present time.Time) {
	o.Steps = slices.DeleteFunc(o.steps(), func(s step) bool { return s.From.After(present) })
	o.Last = time.Time{}
	o.reopenLastStep()
}
