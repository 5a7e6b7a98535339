package tidepool

import (
	"encoding/json"
	"errors"
)

// Number is a figure with its bounds. If Served, the truth lies from Low to High and Value is within
// tolerance of every point between them. The zero Number is one that missed its bound.
type Number struct {
	Value, Low, High float64
	Served           bool
}

// AtMostOne reports whether a count is proven to be under two.
func (n Number) AtMostOne() bool { return n.Served && n.High < 2 }

// Span is a range that holds the truth. The zero Span missed its bound.
type Span struct {
	Low, High float64
	Served    bool
	// HasValue is set for a percentile of a field without a histogram. Value is then within 5% of every point of the range.
	HasValue bool
	Value    float64
}

// Number returns the span with its value. That is not Served if the span has none.
func (s Span) Number() Number {
	if !s.HasValue {
		return Number{}
	}
	return Number{s.Value, s.Low, s.High, s.Served}
}

const notConverged = `{"status":"not_converged"}`

type boundsJSON struct {
	Value  *float64 `json:"value,omitempty"`
	Low    *float64 `json:"low"`
	High   *float64 `json:"high"`
	Status string   `json:"status,omitempty"`
}

// MarshalJSON writes value, low and high, or the status "not_converged".
func (n Number) MarshalJSON() ([]byte, error) {
	if !n.Served {
		return []byte(notConverged), nil
	}
	return json.Marshal(boundsJSON{Value: &n.Value, Low: &n.Low, High: &n.High})
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (n *Number) UnmarshalJSON(data []byte) error {
	var b boundsJSON
	switch err := json.Unmarshal(data, &b); {
	case err != nil:
		return err
	case b.Status != "":
		*n = Number{}
	case b.Value == nil || b.Low == nil || b.High == nil:
		return errors.New("a number needs value, low and high, or a status")
	default:
		*n = Number{*b.Value, *b.Low, *b.High, true}
	}
	return nil
}

// MarshalJSON writes low, high and any value, or the status "not_converged".
func (s Span) MarshalJSON() ([]byte, error) {
	if !s.Served {
		return []byte(notConverged), nil
	}
	if s.HasValue {
		return s.Number().MarshalJSON()
	}
	return json.Marshal(boundsJSON{Low: &s.Low, High: &s.High})
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (s *Span) UnmarshalJSON(data []byte) error {
	var b boundsJSON
	switch err := json.Unmarshal(data, &b); {
	case err != nil:
		return err
	case b.Status != "":
		*s = Span{}
	case b.Low == nil || b.High == nil:
		return errors.New("a span needs low and high, or a status")
	case b.Value != nil:
		*s = Span{Low: *b.Low, High: *b.High, Served: true, HasValue: true, Value: *b.Value}
	default:
		*s = Span{Low: *b.Low, High: *b.High, Served: true}
	}
	return nil
}
