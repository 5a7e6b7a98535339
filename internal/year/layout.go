package year

import (
	"slices"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

const (
	// cellsBytes is for the steps of one month, which base64 makes 32 KiB. It holds each day of 52 series.
	cellsBytes = 24 << 10
	// maxSeries fill that with a single step.
	maxSeries = cellsBytes / cellBytes
	// namesBytes holds as many names of a dozen letters.
	namesBytes = 24 << 10
	// blockBytes is what a block takes in JSON beside its names.
	blockBytes = 60
)

const (
	routers = "routers"
	mean    = "mean"
	sum     = "sum"
)

// block is a figure in some groups. One over all routers has the single group "".
type block struct {
	tidepool.SeriesName
	Groups []string `json:"groups"`
}

// blocksOf lists what questions give, in the order in which it gets room: figures over all routers, then by region, then by the rest.
func blocksOf(q *mesh.Questions) []block {
	all := []string{""}
	blocks := []block{{tidepool.SeriesName{Figure: routers}, all}}
	var numbers, categories []*mesh.Field
	for _, f := range q.Fields {
		switch {
		case f.Kind == mesh.KindNumber:
			numbers = append(numbers, f)
			blocks = append(blocks, block{nameOf(mean, f, ""), all})
			if !f.IsFraction() { // whose sum means nothing
				blocks = append(blocks, block{nameOf(sum, f, ""), all})
			}
		case f == q.Locality():
			categories = slices.Insert(categories, 0, f)
		default:
			categories = append(categories, f)
		}
	}
	for _, by := range categories {
		blocks = append(blocks, block{tidepool.SeriesName{Figure: routers, By: by.Name}, by.Values})
		for _, f := range numbers {
			if slices.Contains(f.By, by.Name) {
				blocks = append(blocks, block{nameOf(mean, f, by.Name), by.Values})
			}
		}
	}
	return blocks
}

func nameOf(figure string, f *mesh.Field, by string) tidepool.SeriesName {
	return tidepool.SeriesName{Figure: figure, Field: f.Name, Unit: string(f.In()), By: by}
}

// layout lists a month's series. It only grows, so no revision takes anything from a month.
type layout struct {
	Blocks  []block                  `json:"blocks"`
	Omitted []tidepool.OmittedSeries `json:"omitted,omitempty"`
}

func (l *layout) size() (series, nameBytes int) {
	for _, b := range l.Blocks {
		series, nameBytes = series+len(b.Groups), nameBytes+b.headBytes()
		for _, group := range b.Groups {
			nameBytes += groupBytes(group)
		}
	}
	return series, nameBytes
}

func (b block) headBytes() int { return blockBytes + len(b.Field) + len(b.Unit) + len(b.By) }

func groupBytes(group string) int { return len(group) + len(`"",`) }

// extend adds the series of some questions that it lacks, as far as there is room.
func (l *layout) extend(q *mesh.Questions) {
	for _, wanted := range blocksOf(q) {
		lacking := l.lacking(wanted)
		series, nameBytes := l.size()
		nameBytes += wanted.headBytes()
		fit := 0
		for ; fit < len(lacking) && series+fit < maxSeries; fit++ {
			if nameBytes += groupBytes(lacking[fit]); nameBytes > namesBytes {
				break
			}
		}
		if fit > 0 {
			l.Blocks = append(l.Blocks, block{wanted.SeriesName, lacking[:fit]})
		}
		if fit < len(lacking) {
			l.Omitted = slices.DeleteFunc(l.Omitted, func(o tidepool.OmittedSeries) bool { return o.SeriesName == wanted.SeriesName })
			l.Omitted = append(l.Omitted, tidepool.OmittedSeries{SeriesName: wanted.SeriesName, FromGroup: lacking[fit], Count: len(lacking) - fit})
		}
	}
}

func (l *layout) lacking(wanted block) []string {
	held := map[string]bool{}
	for _, b := range l.Blocks {
		if b.SeriesName == wanted.SeriesName {
			for _, group := range b.Groups {
				held[group] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(wanted.Groups), func(group string) bool { return held[group] })
}

// in reads the block's figure for one group from an answer to some questions. That in another unit is none.
func (b block) in(answer *tidepool.Answer, q *mesh.Questions, group string) tidepool.Number {
	if b.Figure == routers {
		return routersIn(answer, q.Field(b.By), b.By, group)
	}
	figures := answer.Fields[b.Field]
	if b.By != "" {
		figures = figures.By[b.By][group]
	}
	n := figures.Mean
	if b.Figure == sum {
		n = figures.Sum
	}
	if n == nil || string(q.Field(b.Field).In()) != b.Unit {
		return tidepool.Number{}
	}
	return *n
}

func routersIn(answer *tidepool.Answer, category *mesh.Field, by, group string) tidepool.Number {
	switch figures := answer.Fields[by]; {
	case by == "":
		return answer.Count
	case figures.Counts == nil && category != nil && slices.Contains(category.Values, group):
		return figures.Count // a category that no router has lists no values, and its own count is 0
	default:
		return figures.Counts[group]
	}
}
