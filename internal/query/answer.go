package query

import (
	"slices"
	"sort"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/rider"
)

// Answer words a table, under the heading and count of its pass. It is nil if the table is, or is for another question.
func (q *Query) Answer(f *rider.Table, heading tidepool.Heading, count tidepool.Number) *tidepool.AskAnswer {
	if f == nil || !f.Has(q.shapeFor(f.ID)) {
		return nil
	}
	a := &tidepool.AskAnswer{
		Heading: heading, Count: count, Missed: f.Missed, Unseen: int64(f.Unseen), Sampled: f.Sampled,
		MinGroup: q.minGroup, By: []string{}, Rows: []tidepool.AskRow{},
	}
	if f.TooLarge {
		a.Status = tidepool.StatusTooLarge
	}
	for _, by := range q.By {
		a.By = append(a.By, by.Name)
	}
	for _, figure := range q.Figures {
		column := tidepool.AskColumn{Name: figure.Name, Kind: string(figure.Kind)}
		if figure.Field != nil {
			column.Field = figure.Field.Name
		}
		if figure.Kind != Count {
			column.Unit = string(figure.Field.In())
		}
		a.Columns = append(a.Columns, column)
	}
	groups := slices.Clone(f.Groups)
	sort.SliceStable(groups, func(i, j int) bool {
		if a, b := groups[i].Count.Value, groups[j].Count.Value; a != b {
			return a > b
		}
		return !leftover(groups[i].Key[:len(q.By)]) && leftover(groups[j].Key[:len(q.By)])
	})
	for _, g := range groups {
		a.Rows = append(a.Rows, q.row(g))
	}
	return a
}

// leftover reports whether a group is of other or missing values. Those come last among equals.
func leftover(labels []rider.Label) bool {
	return slices.ContainsFunc(labels, func(l rider.Label) bool { return l.Text == "" && l.Place <= 0 })
}

func (q *Query) row(g rider.Group) tidepool.AskRow {
	row := tidepool.AskRow{By: map[string]*string{}, Count: g.Count, Figures: map[string]tidepool.AskFigure{}}
	for i, by := range q.By {
		row.By[by.Name] = textOf(by, g.Key[i])
	}
	for _, f := range q.Figures {
		row.Figures[f.Name] = f.in(g, q.minGroup)
	}
	return row
}

func textOf(f *mesh.Field, l rider.Label) *string {
	switch {
	case l.Text != "":
		return &l.Text
	case l.Place == rider.Other:
		return new(mesh.Other)
	case l.Place == 0 || l.Place > len(f.Values):
		return nil
	}
	return new(f.Values[l.Place-1])
}

func (f Figure) in(g rider.Group, minGroup int) tidepool.AskFigure {
	if f.Field == nil {
		return bounded(&g.Count)
	}
	c := g.Columns[f.column]
	switch none := c.Count.Served && c.Count.High == 0; {
	case none && f.Kind == Count:
	case none:
		return tidepool.AskFigure{Status: tidepool.StatusNoValues}
	case c.Few, c.Count.Served && c.Count.High < float64(minGroup):
		return tidepool.AskFigure{Status: tidepool.StatusMinGroup}
	case c.Count.Low < float64(minGroup):
		return refused
	}
	switch f.Kind {
	case Sum:
		return bounded(c.Sum)
	case Mean:
		return bounded(c.Mean)
	case Variance:
		return bounded(c.Variance)
	case TrimmedMean:
		return bounded(c.TrimmedMean)
	case Percentile:
		return bounded(new(c.Percentiles[mesh.Number(f.Amount).String()].Number()))
	case Min:
		return extreme(c.Min, c.Exact)
	case Max:
		return extreme(c.Max, c.Exact)
	case Top:
		return listed(c.Top, int(f.Amount), c.Exact)
	case Bottom:
		return listed(c.Bottom, int(f.Amount), c.Exact)
	default:
		return bounded(&c.Count)
	}
}

var refused = tidepool.AskFigure{Status: tidepool.StatusNotConverged}

func bounded(n *tidepool.Number) tidepool.AskFigure {
	if n == nil || !n.Served {
		return refused
	}
	return tidepool.AskFigure{Status: tidepool.StatusOK, Value: new(n.Value), Low: new(n.Low), High: new(n.High)}
}

func extreme(items []rider.Item, exact bool) tidepool.AskFigure {
	if len(items) == 0 {
		return refused
	}
	x := items[0].Value
	f := tidepool.AskFigure{Status: tidepool.StatusOK, Value: new(x), Exact: &exact}
	if exact {
		f.Low, f.High = new(x), new(x)
	}
	return f
}

func listed(items []rider.Item, length int, exact bool) tidepool.AskFigure {
	if len(items) == 0 {
		return refused
	}
	f := tidepool.AskFigure{Status: tidepool.StatusOK, Exact: &exact}
	for _, item := range items[:min(length, len(items))] {
		f.Values = append(f.Values, tidepool.ListedValue{Value: item.Value, Name: item.Name})
	}
	return f
}
