package tidepool

// Figures is the part of an answer that comes from the routers' records.
type Figures struct {
	Count  Number                  `json:"count"`
	Fields map[string]FieldFigures `json:"fields"`
	Models map[string]ModelFigures `json:"models"`
	// Regressions holds the models of type "linear".
	Regressions map[string]Regression `json:"regressions,omitempty"`
}

// The values of FieldFigures.Omitted.
const (
	// OmittedMinGroup marks a group with fewer values than the mesh's min_group. It has only a Count.
	OmittedMinGroup = "min_group"
	// OmittedLimit marks figures of which some or all are refused, because the records fill more numbers than a mesh keeps.
	OmittedLimit = "limit"
)

// FieldFigures describes one field. If no node has the field, there is only a Count of 0.
type FieldFigures struct {
	Count     Number            `json:"count"`
	Mean      *Number           `json:"mean,omitempty"`
	Variance  *Number           `json:"variance,omitempty"`
	Sum       *Number           `json:"sum,omitempty"`
	Fractions map[string]Number `json:"fractions,omitempty"`
	// Counts holds the number of nodes with each value of a category.
	Counts map[string]Number `json:"counts,omitempty"`
	// Omitted says why figures are lacking that waiting will not bring. It is usually empty.
	Omitted string `json:"omitted,omitempty"`

	// The rest is present if the mesh file declares it.
	Histogram *Histogram `json:"histogram,omitempty"`
	Median    *Span      `json:"median,omitempty"`
	// Percentiles is keyed by the percentile in decimal, such as "90" or "99.9".
	Percentiles map[string]Span `json:"percentiles,omitempty"`
	// TrimmedMean is the mean without the field's trim, a percentage of the values at each end.
	TrimmedMean *Number `json:"trimmed_mean,omitempty"`
	// Implausible counts the values outside the plausible range.
	Implausible *Number `json:"implausible,omitempty"`
	// PlausibleMean is the mean of the values within that range. It is nil if there are none.
	PlausibleMean *Number `json:"plausible_mean,omitempty"`
	// Correlations holds Pearson's r with other fields, over the routers that have both.
	// A pair is left out if either field has one value on all of them.
	Correlations map[string]Number `json:"correlations,omitempty"`
	// By holds the same figures, but for Correlations, for each category field and each of its values.
	By map[string]map[string]FieldFigures `json:"by,omitempty"`
}

// Histogram holds one more count than it has edges. A value equal to an edge is in the bin above it.
type Histogram struct {
	Edges  []float64 `json:"edges"`
	Counts []Number  `json:"counts"`
}

// ModelFigures holds a naive Bayes model's counts.
type ModelFigures struct {
	ClassCounts map[string]Number `json:"class_counts"`
	// FeatureCounts is keyed by feature, then class. It has a count for each bin, or for each value as declared.
	FeatureCounts map[string]map[string][]Number `json:"feature_counts"`
	// Score is nil unless the mesh file asks for it.
	Score *Score `json:"score,omitempty"`
}

// Complete reports whether the count and each field's mean or fractions are served. Breakdowns do not matter to it.
func (f Figures) Complete() bool {
	for _, field := range f.Fields {
		if field.Mean != nil && !field.Mean.Served {
			return false
		}
		for _, fraction := range field.Fractions {
			if !fraction.Served {
				return false
			}
		}
	}
	return f.Count.Served
}
