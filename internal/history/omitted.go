package history

import (
	"slices"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// Omitted lists the values of a category field whose counts there is no room for.
func Omitted(q *mesh.Questions, by string) []string {
	if f := q.Field(by); f != nil && len(f.Values) > maxColumns {
		return f.Values[maxColumns:]
	}
	return nil
}

// OmittedFigures lists the figures that there is no room for: over all routers, and then in the query's group.
func OmittedFigures(q *mesh.Questions, query tidepool.HistoryQuery) (omitted []tidepool.OmittedFigure) {
	var overall, inGroup []measure
	for _, f := range numbersOf(q) {
		overall = append(overall, meanAndSum(measure{Field: f.Name})...)
		overall = append(overall, sketchedMeasures([]*mesh.Field{f})...)
		if slices.Contains(f.By, query.By) && slices.Contains(q.Field(query.By).Values, query.Group) {
			inGroup = append(inGroup, meanAndSum(measure{Field: f.Name, By: query.By, Group: query.Group})...)
		}
	}
	kept := measuresOf(q)
	for _, f := range keptNumbers(q) {
		kept = append(kept, measure{Field: f.Name}) // a point holds these apart from its figures
	}
	for _, m := range slices.Concat(overall, inGroup) {
		if !slices.Contains(kept, m) {
			omitted = append(omitted, tidepool.OmittedFigure{Field: m.Field, Figure: m.name(), Group: m.Group})
		}
	}
	return omitted
}

func meanAndSum(mean measure) []measure {
	sum := mean
	sum.Sum = true
	return []measure{mean, sum}
}

func (m measure) name() string {
	switch {
	case m.Sum:
		return "sum"
	case m.Trimmed:
		return "trimmed_mean"
	case m.Percentile != "":
		return "p" + m.Percentile
	}
	return "mean"
}
