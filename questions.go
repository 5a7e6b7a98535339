package tidepool

// Questions is the reply to GET /v1/questions: what a client needs to label an answer's numbers.
type Questions struct {
	Revision uint32           `json:"revision"`
	Fields   map[string]Field `json:"fields"`
	Models   map[string]Model `json:"models"`
	// Text is all of the questions as TOML.
	Text string `json:"text"`
}

// Field describes one field of a record.
type Field struct {
	// Type is "number" or "category".
	Type   string   `json:"type"`
	Unit   string   `json:"unit,omitempty"`
	Values []string `json:"values,omitempty"`
	// Lower and Higher are the words for a lesser and a greater number, such as "slower" and "faster".
	Lower  string `json:"lower,omitempty"`
	Higher string `json:"higher,omitempty"`
	// Fraction marks a number from 0 to 1 with no unit, which people read best as a percentage.
	Fraction bool `json:"fraction,omitempty"`
	// Open says that the category takes any text, and counts what is not among the Values as "other".
	Open bool `json:"open,omitempty"`
}

// Model describes one classifier.
type Model struct {
	Class string `json:"class"`
	// Bins holds the edges of each feature that is a number.
	Bins map[string][]float64 `json:"bins"`
}
