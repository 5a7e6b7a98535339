package check

import (
	"encoding/json"
	"math"
	"time"
)

// Answer is a node's reply with status "ok". The body of GET /v1/stats decodes into it.
// Nodes that served the same reply should share one *Answer: it is then graded once a side.
type Answer struct {
	Epoch       Epoch                 `json:"epoch"`
	Scope       Scope                 `json:"scope"`
	Count       Number                `json:"count"`
	Fields      map[string]Field      `json:"fields"`
	Models      map[string]Model      `json:"models,omitempty"`
	Regressions map[string]Regression `json:"regressions,omitempty"`
	// CoversThisRouter is false in the reply of a router that is back from a blackout.
	CoversThisRouter *bool `json:"covers_this_router,omitempty"`
	// Result tells apart the answers that one side gave for an epoch, for a witness. If it is empty, the side's name does.
	Result string `json:"-"`
	// Baseline marks the answer of a method that has no labels. Its scope is not graded.
	Baseline bool `json:"-"`
}

// Epoch names the window that an answer covers.
type Epoch struct {
	ID int64 `json:"id"`
}

// Scope is an answer's label.
type Scope struct {
	Kind       string    `json:"kind"`
	Side       string    `json:"side"`
	UsualCount float64   `json:"usual_count,omitempty"`
	Joining    float64   `json:"joining,omitempty"`
	Since      time.Time `json:"since,omitzero"`
}

// The kinds of scope.
const (
	Whole     = "whole"
	Partition = "partition"
)

// Field holds the figures of a number field or of a category.
type Field struct {
	Count       Number            `json:"count"`
	Mean        Number            `json:"mean,omitzero"`
	Sum         Number            `json:"sum,omitzero"`
	Variance    Number            `json:"variance,omitzero"`
	Fractions   map[string]Number `json:"fractions,omitempty"`
	Percentiles map[string]Number `json:"percentiles,omitempty"`
	TrimmedMean Number            `json:"trimmed_mean,omitzero"`
}

// Model holds naive Bayes counts: by class, and by feature, class and bin.
type Model struct {
	ClassCounts   map[string]Number              `json:"class_counts"`
	FeatureCounts map[string]map[string][]Number `json:"feature_counts"`
}

// Number is one figure with its interval. The zero value is a figure that was refused or left out.
type Number struct {
	Value, Low, High float64
	Served           bool
}

// How far a served value may be from any point of its interval.
const (
	MeanTolerance  = 0.01 // means and fractions
	CountTolerance = 0.05 // counts, variances and model counts
	sumTolerance   = 0.02
	modelSlack     = 0.5
	narrowInterval = 1e-9
)

// Estimate is a figure from a baseline that states no bounds. It gets the widest interval
// that the tolerance allows, so it is wrong exactly when it is further than that from the truth.
func Estimate(value, tolerance float64) Number {
	a, b := value/(1+tolerance), value/(1-tolerance)
	return Number{Value: value, Low: math.Min(a, b), High: math.Max(a, b), Served: true}
}

type numberJSON struct {
	Value  *float64 `json:"value,omitempty"`
	Low    *float64 `json:"low,omitempty"`
	High   *float64 `json:"high,omitempty"`
	Status string   `json:"status,omitempty"`
}

// MarshalJSON writes the number as the HTTP API does.
func (n Number) MarshalJSON() ([]byte, error) {
	if !n.Served {
		return json.Marshal(numberJSON{Status: "not_converged"})
	}
	return json.Marshal(numberJSON{Value: &n.Value, Low: &n.Low, High: &n.High})
}

// UnmarshalJSON reads a served or a refused number. A missing bound is unbounded, which grades as wrong.
func (n *Number) UnmarshalJSON(text []byte) error {
	low, high := -math.MaxFloat64, math.MaxFloat64
	parsed := numberJSON{Low: &low, High: &high}
	err := json.Unmarshal(text, &parsed)
	*n = Number{}
	if parsed.Value != nil {
		*n = Number{Value: *parsed.Value, Low: low, High: high, Served: true}
	}
	return err
}
