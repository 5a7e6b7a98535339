package tidepool

// Prediction is the reply to POST /v1/models/NAME/predict: a model's view of one record.
type Prediction struct {
	Heading
	Model string `json:"model"`
	// Class is the most probable class.
	Class string `json:"class"`
	// Certain is set when no counts within the bounds would make another class win or tie.
	// It says that central training would pick the same class, not that the class is right.
	Certain bool `json:"certain"`
	// Probabilities has every class, the most probable first.
	Probabilities []Probability `json:"probabilities"`
	// Missing names the features that the record lacks.
	Missing []string `json:"missing_features"`
	// Score is nil unless the mesh file asks for it.
	Score *Score `json:"score,omitempty"`
}

// Score says how good a classifier is. Each router tests an earlier answer's model, less its own counts, on its own record.
type Score struct {
	// Tested is how many did so, and Accuracy the share of them whose class it gave.
	Tested   Number `json:"tested"`
	Accuracy Number `json:"accuracy"`
	// Baseline is the share of the largest class among them, and so the accuracy of always guessing that.
	// It is refused while more than a few percent of the routers have not tested the model.
	Baseline Number `json:"baseline"`
	// Better is set if the bounds put Accuracy above Baseline.
	Better bool `json:"better_than_baseline"`
}

// Served reports whether the accuracy and the baseline both are.
func (s Score) Served() bool { return s.Accuracy.Served && s.Baseline.Served }

// Probability is one class's probability. Training on the epoch's true counts would give one from Low to High.
type Probability struct {
	Class string  `json:"class"`
	Value float64 `json:"value"`
	Low   float64 `json:"low"`
	High  float64 `json:"high"`
}
