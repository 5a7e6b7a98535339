package year

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/store"
)

// The errors of a query.
var (
	ErrNoMonth = errors.New("this router has no answers of that month")
	ErrQuery   = errors.New("there is no such report")
)

// Fetched is a month that is ready for its Report.
type Fetched struct {
	month
	months []string
}

// Fetch lends use the named month, or without a name that of the newest answer. Callers take turns, so only one month is in memory.
func (y *Year) Fetch(ctx context.Context, name string, use func(*Fetched) error) error {
	select {
	case y.reading <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-y.reading }()
	months, open := y.contents()
	id := open.Month
	if id == 0 && len(months) > 0 {
		id = months[len(months)-1]
	}
	if name != "" {
		start, err := time.Parse(tidepool.MonthLayout, name)
		if err != nil {
			return fmt.Errorf("%w: a month is written like 2027-01, not %q", ErrQuery, name)
		}
		id = monthOf(start)
	}
	fetched := &Fetched{month: open}
	for _, held := range months {
		fetched.months = append(fetched.months, held.String())
	}
	if !slices.Contains(months, id) {
		return fmt.Errorf("%w; it has %s", ErrNoMonth, cmp.Or(strings.Join(fetched.months, ", "), "none yet"))
	}
	if id != open.Month {
		fetched.month, _ = store.Load[month](y.disk, id.file())
	}
	if fetched.heading != (heading{y.mesh, id}) {
		return fmt.Errorf("the file of %s is gone, damaged or unreadable", id)
	}
	return use(fetched)
}

// contents returns the mesh's months in order, and the open one if there is one.
func (y *Year) contents() (months []monthID, open month) {
	y.mu.Lock()
	defer y.mu.Unlock()
	for _, h := range y.held {
		if h.Mesh == y.mesh {
			months = append(months, h.Month)
		}
	}
	if y.open != nil {
		open = y.open.snapshot()
		months = append(months, open.Month)
	}
	slices.Sort(months)
	return slices.Compact(months), open
}

// Report goes by all of the query but its Month.
func (m *Fetched) Report(q tidepool.ReportQuery) (tidepool.Report, error) {
	r := tidepool.Report{
		Month: m.Month.String(), Months: m.months, Series: []tidepool.Series{}, Omitted: m.Omitted,
		Whole: tidepool.Stretch{From: m.Month.start(), Until: (m.Month + 1).start(), AnsweredSeconds: m.answeredSeconds()},
	}
	for _, s := range m.Steps {
		if r.Whole.PartitionSeconds += s.PartitionSeconds; q.Steps {
			r.Steps = append(r.Steps, s.Stretch)
		}
	}
	index, categories := 0, []string(nil)
	for _, b := range m.Blocks {
		if b.By != "" && !slices.Contains(categories, b.By) {
			categories = append(categories, b.By)
		}
		for i, group := range b.Groups {
			if b.By == q.By && (q.Group == "" || group == q.Group) {
				r.Series = append(r.Series, m.series(tidepool.Series{SeriesName: b.SeriesName, Group: group}, index+i, q))
			}
		}
		index += len(b.Groups)
	}
	omitted := slices.ContainsFunc(m.Omitted, func(o tidepool.OmittedSeries) bool { return o.By == q.By })
	switch {
	case len(r.Series) > 0 || omitted && q.By != "":
		return r, nil
	case slices.Contains(categories, q.By):
		return r, fmt.Errorf("%w: in %s, %s had no value %q", ErrQuery, r.Month, q.By, q.Group)
	}
	return r, fmt.Errorf("%w: groups are by a category, and those of %s are: %s", ErrQuery, r.Month, cmp.Or(strings.Join(categories, ", "), "none"))
}

func (m *month) series(s tidepool.Series, index int, q tidepool.ReportQuery) tidepool.Series {
	var whole cell
	for _, step := range m.Steps {
		c := step.Cells.at(index)
		if whole = whole.joined(c); q.Steps {
			s.Steps = append(s.Steps, c.summary(step.AnsweredSeconds))
		}
	}
	s.Whole = whole.summary(m.answeredSeconds())
	return s
}
