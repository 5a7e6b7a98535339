package tally

import (
	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// Figures returns every figure, with its bounds. One that misses its tolerance is refused.
func (l *Layout) Figures(t Totals) Figures {
	c := l.report(t)
	figures := Figures{
		Count:  c.count().serve(countTolerance),
		Fields: make(map[string]FieldFigures, len(l.questions.Fields)),
		Models: make(map[string]ModelFigures, len(l.questions.Models)),
	}
	for _, f := range l.questions.Fields {
		figures.Fields[f.Name] = c.field(f)
	}
	for _, m := range l.questions.Models {
		figures.Models[m.Name] = c.model(m)
	}
	if len(l.regressions) > 0 {
		figures.Regressions = map[string]tidepool.Regression{}
	}
	for i, r := range l.regressions {
		figures.Regressions[r.Name] = c.regression(i)
	}
	return figures
}

// field describes a field in the whole mesh and, if any node may have it, in each group of its breakdowns.
func (c report) field(f *mesh.Field) FieldFigures {
	describe := c.number
	if f.Kind == mesh.KindCategory {
		describe = c.category
	}
	figures := describe(f, nil, 0)
	if figures.Mean == nil && figures.Fractions == nil {
		return figures
	}
	figures.Correlations = c.correlations(f)
	if len(f.By) > 0 {
		figures.By = make(map[string]map[string]FieldFigures, len(f.By))
	}
	for _, name := range f.By {
		by := c.layout.questions.Field(name)
		groups := make(map[string]FieldFigures, len(by.Values))
		for row, value := range by.Values {
			groups[value] = describe(f, by, row)
		}
		figures.By[name] = groups
	}
	return figures
}

// category describes a category field among the nodes in one row of by, or among all nodes if by is nil.
func (c report) category(f, by *mesh.Field, row int) FieldFigures {
	counts := c.counts(mesh.Sum{Kind: mesh.SumBins, Field: f, By: by}, row)
	all := Total(counts)
	figures := FieldFigures{Count: all.serve(countTolerance), Omitted: c.omitted(f, by, row)}
	if by == nil {
		figures.Count = c.holders(f, all).serve(countTolerance)
	}
	if all.most() == 0 {
		return figures
	}
	figures.Fractions, figures.Counts = make(map[string]Number, len(counts)), make(map[string]Number, len(counts))
	for i, n := range counts {
		var fraction Number
		if all.Sure > 0 {
			fraction = fractionTolerance.serve(n.shareOf(all), float64(n.Likely)/float64(all.Likely))
		}
		figures.Fractions[f.Values[i]], figures.Counts[f.Values[i]] = fraction, n.serve(countTolerance)
	}
	return figures
}

// number describes a number field among the nodes in one row of by, or among all nodes if by is nil.
func (c report) number(f, by *mesh.Field, row int) FieldFigures {
	values := c.summary(mesh.Sum{Kind: mesh.SumMoments, Field: f, By: by}, row)
	figures := FieldFigures{Count: values.count.serve(countTolerance), Omitted: c.omitted(f, by, row)}
	switch least := uint64(c.layout.questions.MinGroup()); {
	case values.count.most() == 0:
		return FieldFigures{Count: figures.Count}
	case by != nil && values.count.most() < least:
		return FieldFigures{Count: figures.Count, Omitted: tidepool.OmittedMinGroup}
	case by != nil && max(values.count.Sure, 1) < least: // it may be too small, so the rest is refused
		c.proof, values.mean, values.variance = c.withholding(), anything, anything
	}
	figures.Mean = new(meanTolerance.serve(values.mean, values.likelyMean))
	figures.Variance = new(varianceTolerance.serve(values.variance, values.likelyVariance))
	figures.Sum = new(sumTolerance.serve(values.sum(), values.likelyCount*values.likelyMean))
	if len(f.Histogram) > 0 {
		c.addHistogram(&figures, mesh.Sum{Kind: mesh.SumBins, Field: f, By: by, Edges: f.Histogram}, row)
	}
	c.addSketched(&figures, f, by, row)
	if f.Plausible != nil {
		implausible := c.counts(mesh.Sum{Kind: mesh.SumImplausible, Field: f, By: by}, row)[0]
		figures.Implausible = new(implausible.serve(binTolerance))
		if values := c.summary(mesh.Sum{Kind: mesh.SumPlausible, Field: f, By: by}, row); values.count.most() > 0 {
			figures.PlausibleMean = new(meanTolerance.serve(values.mean, values.likelyMean))
		}
	}
	return figures
}

// ModelCounts holds a model's counts before any is refused for missing its tolerance.
type ModelCounts struct {
	Classes  []Count     // in the order of the class's values
	Features [][][]Count // by the model's feature, then class, then bin
}

// ModelCounts returns the counts of one of the questions' models.
func (l *Layout) ModelCounts(m *mesh.Model, t Totals) ModelCounts {
	return l.report(t).modelCounts(m)
}

func (c report) modelCounts(m *mesh.Model) ModelCounts {
	counts := ModelCounts{Classes: c.counts(mesh.Sum{Kind: mesh.SumBins, Field: c.layout.questions.Field(m.Class)}, 0)}
	for _, feature := range m.Features {
		sum, rows := c.layout.questions.FeatureSum(m, feature), make([][]Count, len(counts.Classes))
		for row := range rows {
			rows[row] = c.counts(sum, row)
		}
		counts.Features = append(counts.Features, rows)
	}
	return counts
}

func (c report) model(m *mesh.Model) ModelFigures {
	classes, counts := c.layout.questions.Field(m.Class).Values, c.modelCounts(m)
	figures := ModelFigures{
		ClassCounts:   make(map[string]Number, len(classes)),
		FeatureCounts: make(map[string]map[string][]Number, len(m.Features)),
		Score:         c.score(m, counts.Classes),
	}
	for row, n := range serveBins(counts.Classes) {
		figures.ClassCounts[classes[row]] = n
	}
	for i, feature := range m.Features {
		rows := make(map[string][]Number, len(classes))
		for row, class := range classes {
			rows[class] = serveBins(counts.Features[i][row])
		}
		figures.FeatureCounts[feature.Field] = rows
	}
	return figures
}
