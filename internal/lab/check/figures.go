package check

import (
	"fmt"
	"math"
	"slices"
	"strconv"
)

// figure is one number of an answer, with what it measures.
type figure struct {
	Number
	measure measure
	index   int // a cell, a number field, a region or one of the extras
}

type measure uint8

const (
	measureCell measure = iota
	measureMean
	measureVariance
	measureFraction
	measureSum
	measureExtra
)

// figuresOf lists every number that the reference mesh asks for, served or not. Cells come first, in order.
func figuresOf(a *Answer, regions []string) []figure {
	figures := make([]figure, classCell(len(regions)), classCell(len(regions))+3*numberFields+len(regions))
	for cell := range figures {
		figures[cell].index = cell
	}
	category, model := a.Fields[categoryName], a.Models[modelName]
	figures[nodesCell].Number, figures[categoryCell].Number = a.Count, category.Count
	for field, name := range fieldNames {
		f := a.Fields[name]
		figures[fieldCell+field].Number = f.Count
		figures = append(figures, figure{f.Mean, measureMean, field}, figure{f.Variance, measureVariance, field}, figure{f.Sum, measureSum, field})
		for region, class := range regions {
			counts := model.FeatureCounts[name][class]
			for bin, n := range counts[:min(len(counts), bins)] {
				figures[binCell(region, field, bin)].Number = n
			}
		}
	}
	for region, name := range regions {
		figures[classCell(region)].Number = model.ClassCounts[name]
		figures = append(figures, figure{category.Fractions[name], measureFraction, region})
	}
	for i, e := range extras {
		if n := e.read(a); n.Served {
			figures = append(figures, figure{n, measureExtra, i})
		}
	}
	return figures
}

func (f figure) inModel() bool { return f.measure == measureCell && f.index >= firstModelCell }

// denominator is the cell that counts the nodes a ratio is taken over.
func (f figure) denominator() int {
	if f.measure == measureFraction {
		return categoryCell
	}
	return fieldCell + f.index
}

func (f figure) name(regions []string) string {
	region, offset := (f.index-firstModelCell)/cellsPerRegion, (f.index-firstModelCell)%cellsPerRegion
	switch {
	case f.measure == measureExtra:
		return extras[f.index].name
	case f.measure == measureMean:
		return "the mean of " + fieldNames[f.index]
	case f.measure == measureSum:
		return "the sum of " + fieldNames[f.index]
	case f.measure == measureVariance:
		return "the variance of " + fieldNames[f.index]
	case f.measure == measureFraction:
		return "the fraction of " + regions[f.index]
	case f.index == nodesCell:
		return "the count"
	case f.index < categoryCell:
		return "the count of " + fieldNames[f.index-fieldCell]
	case f.index == categoryCell:
		return "the count of " + categoryName
	case offset == 0:
		return "the class count of " + regions[region]
	default:
		return fmt.Sprintf("the count of %s in %s bin %d", regions[region], fieldNames[(offset-1)/bins], (offset-1)%bins)
	}
}

func (n Number) String() string {
	return fmt.Sprintf("%.17g in [%.17g, %.17g]", n.Value, n.Low, n.High)
}

// withinTolerance reports whether the value is near enough to every point of its interval.
func (f figure) withinTolerance() bool {
	if !(f.Low <= f.Value && f.Value <= f.High) || math.IsInf(f.High-f.Low, 0) {
		return false
	}
	tolerance, slack := CountTolerance, 0.0
	switch f.measure {
	case measureMean, measureFraction:
		tolerance = MeanTolerance
	case measureSum:
		tolerance = sumTolerance
	case measureExtra:
		if !extras[f.index].relative {
			return true
		}
	default:
	}
	if f.inModel() {
		slack = modelSlack
	}
	near := func(point float64) bool {
		return math.Abs(f.Value-point) <= max(tolerance*math.Abs(point), slack)*(1+1e-12)
	}
	narrow := f.measure != measureCell && f.measure != measureFraction && f.High-f.Low < narrowInterval
	// With a slack, the hardest point may be where the slack and the relative tolerance cross.
	crossing := min(max(slack/tolerance, f.Low), f.High)
	return narrow || near(f.Low) && near(f.High) && near(crossing)
}

// completeness is how much of an answer was served.
type completeness uint8

const (
	incomplete completeness = iota
	complete                // the count, every mean and every fraction
	full                    // variances, model counts and any percentiles too
)

// lacksPercentile reports whether a field that some node has is without one of those that "figures" adds.
func (a *Answer) lacksPercentile() bool {
	return slices.ContainsFunc(fieldNames[:], func(name string) bool {
		f := a.Fields[name]
		return f.Count.High > 0 && slices.ContainsFunc(percentiles, func(p int) bool { return !f.Percentiles[strconv.Itoa(p)].Served })
	})
}

func completenessOf(figures []figure) completeness {
	result := full
	for _, f := range figures {
		if f.Served || f.measure == measureSum {
			continue
		}
		if f.measure != measureCell {
			if over := figures[f.denominator()]; over.Served && over.High == 0 {
				continue // a field that no node has gets no figures
			}
		}
		if f.measure == measureMean || f.measure == measureFraction || f.measure == measureCell && f.index == nodesCell {
			return incomplete
		}
		result = complete
	}
	return result
}
