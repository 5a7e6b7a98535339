package tidepool

import "encoding/json"

// Gossip is the reply to GET /v1/gossip: one node's latest turn at mixing. Its numbers have no bounds.
type Gossip struct {
	Epoch     Epoch `json:"epoch"`
	Exchanges int   `json:"exchanges"`
	// Partners counts the distinct peers among the exchanges.
	Partners int `json:"partners"`
	// Fields has each number field.
	Fields map[string]Mass `json:"fields"`
}

// Mass is what a node holds of one field. Each exchange swaps half of it for half of a partner's.
type Mass struct {
	Value  float64 `json:"value"`
	Weight float64 `json:"weight"`
	// Estimate is Value over Weight, which closes in on the mesh's mean. With no weight it means nothing, and is null in JSON.
	Estimate float64 `json:"estimate"`
	// Rounds holds the estimate after each round, from the first in which the node held any weight.
	Rounds []float64 `json:"rounds,omitempty"`
}

// MarshalJSON gives no estimate for a mass without weight.
func (m Mass) MarshalJSON() ([]byte, error) {
	type fields Mass
	if m.Weight != 0 {
		return json.Marshal(fields(m))
	}
	return json.Marshal(struct {
		fields
		Estimate *float64 `json:"estimate"`
	}{fields: fields(m)})
}
