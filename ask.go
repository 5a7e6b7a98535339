package tidepool

import (
	"context"
	"net/http"
	"net/url"
)

// The values of Ask.State.
const (
	AskRunning = "running"
	// AskQueued is for a question that others, given to other routers at the same time, have left no room for yet.
	AskQueued = "queued"
	AskEnded  = "ended"
)

// Further values of "status", in the answer to a one-off question.
const (
	// StatusTooLarge marks an answer without rows: the routers fall into more groups than can be mixed.
	StatusTooLarge = "too_large"
	// StatusMinGroup marks a figure of fewer values than the mesh's min_group, and StatusNoValues one of none.
	StatusMinGroup = "min_group"
	StatusNoValues = "no_values"
)

// Ask is a one-off question as one router knows it.
type Ask struct {
	ID       string `json:"id"`
	Question string `json:"question"`
	State    string `json:"state"`
	// Cause is set if a revision has ended the question, or it names a field that awaits the date, and says so.
	Cause string `json:"cause,omitempty"`
	// ForSeconds is 0 for a question that ends after one answer.
	ForSeconds float64 `json:"for_seconds"`
	// First and Last are the epochs between which it is asked.
	First Epoch `json:"first_epoch"`
	Last  Epoch `json:"last_epoch"`
	// Answer is the newest that this router has, however old, or nil.
	Answer *AskAnswer `json:"answer,omitempty"`
}

// Asks is the reply to GET /v1/asks.
type Asks struct {
	// Asks are those that are running or have lately ended, the newest first.
	Asks []Ask `json:"asks"`
}

// AskAnswer is one epoch's answer to a one-off question.
type AskAnswer struct {
	Heading
	// Count is of all the covered routers. Missed of them had not heard the question, and are in no row.
	Count  Number `json:"count"`
	Missed Number `json:"missed"`
	// By and Columns are in the question's order.
	By      []string    `json:"by"`
	Columns []AskColumn `json:"columns"`
	// Rows has the groups of the routers that pass the filter, the largest first. Without By there is one.
	Rows []AskRow `json:"rows"`
	// Unseen is the most routers that a group without a row may have. It is usually 0.
	Unseen int64 `json:"unseen"`
	// MinGroup is that of the answer's revision.
	MinGroup int `json:"min_group,omitempty"`
	// Sampled is set if an open category has so many strings that the rarer ones with rows are a sample, not the commonest.
	Sampled bool `json:"sampled,omitempty"`
}

// AskColumn is one figure that a question asks for.
type AskColumn struct {
	// Name is as in "p95(uplink_mbps)", where Kind is "percentile". Field is empty for a plain count.
	Name  string `json:"name"`
	Kind  string `json:"kind"`
	Field string `json:"field,omitempty"`
	// Unit is the one that the field has in the answer's revision, if any, or "fraction" for one from 0 to 1.
	// A count has none, and a variance is in its square.
	Unit string `json:"unit,omitempty"`
}

// AskRow is one group.
type AskRow struct {
	// By has the group's value of each category, or nil for the routers that have none.
	By    map[string]*string `json:"by"`
	Count Number             `json:"count"`
	// Figures are under the names of the columns.
	Figures map[string]AskFigure `json:"figures"`
}

// AskFigure is one cell of an answer. It has only a Status unless that is StatusOK.
type AskFigure struct {
	Status string `json:"status"`
	// Value, Low and High are as in a Number. A list has none, and a minimum or maximum that is not Exact has only a Value.
	Value *float64 `json:"value,omitempty"`
	Low   *float64 `json:"low,omitempty"`
	High  *float64 `json:"high,omitempty"`
	// Exact is given for a minimum, a maximum or a list. If it is false, more extreme values may be lacking.
	Exact  *bool         `json:"exact,omitempty"`
	Values []ListedValue `json:"values,omitempty"`
}

// Number returns the figure with its bounds. That is not Served if it has none.
func (f AskFigure) Number() Number {
	if f.Value == nil || f.Low == nil || f.High == nil {
		return Number{}
	}
	return Number{*f.Value, *f.Low, *f.High, true}
}

// ListedValue is one router's, with a name if its member has chosen one.
type ListedValue struct {
	Value float64 `json:"value"`
	Name  string  `json:"name,omitempty"`
}

// Ask hands the node a signed question, as `tidepool ask --sign` prints it. Asked then follows it.
func (c Client) Ask(ctx context.Context, document []byte) (Ask, error) {
	return write[Ask](ctx, c, http.MethodPost, "/v1/asks", document)
}

// Asked returns one question. If the node does not know it, the error is an *Error with code 404.
func (c Client) Asked(ctx context.Context, id string) (Ask, error) {
	return call[Ask](ctx, c, http.MethodGet, "/v1/asks/"+url.PathEscape(id), nil)
}

// Asks returns the questions that are running or have lately ended, the newest first.
func (c Client) Asks(ctx context.Context) ([]Ask, error) {
	reply, err := call[Asks](ctx, c, http.MethodGet, "/v1/asks", nil)
	return reply.Asks, err
}

// StopAsk ends a question for good. Routers that are cut off end it once they are back.
func (c Client) StopAsk(ctx context.Context, id string) (Ask, error) {
	return write[Ask](ctx, c, http.MethodDelete, "/v1/asks/"+url.PathEscape(id), nil)
}
