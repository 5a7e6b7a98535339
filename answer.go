package tidepool

import "time"

// The values of a reply's "status".
const (
	StatusOK           = "ok"
	StatusNotConverged = "not_converged"
)

// The values of Scope.Kind.
const (
	ScopeWhole     = "whole"
	ScopePartition = "partition"
)

// Epoch is the window of mesh time that an answer covers.
type Epoch struct {
	ID    int64     `json:"id"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// Step is the time from this epoch's end to that of the next. An id is the end divided by it.
func (e Epoch) Step() time.Duration {
	half := e.End.Sub(e.Start) / 2
	if e.ID <= 0 {
		return half
	}
	return min(half, time.Duration(e.End.UnixNano()/e.ID))
}

// Scope says whether an answer covers the whole mesh or one side of a cut.
type Scope struct {
	Kind string `json:"kind"`
	Side string `json:"side"`
	// UsualCount is the number of routers that the side compares itself with, or 0 if it has none.
	UsualCount int64 `json:"usual_count,omitzero"`
	// Since is when the count fell short of UsualCount. It is zero for the whole mesh.
	Since time.Time `json:"since,omitzero"`
	// Alone is set if the answer covers one router that reaches no other. Its figures are only that router's record.
	Alone bool `json:"alone,omitempty"`
	// Joining is how many routers were connected at the epoch's end, but had started too late to be counted.
	Joining int64 `json:"joining"`
}

// Heading says which routers, when and under which questions a reply speaks for.
type Heading struct {
	Status   string `json:"status"`
	Epoch    Epoch  `json:"epoch"`
	Scope    Scope  `json:"scope"`
	Revision uint32 `json:"revision"`
	// CoversThisRouter points to false if the router was cut off during the epoch, and has fetched the mesh's answer since. Otherwise it is nil.
	CoversThisRouter *bool `json:"covers_this_router,omitempty"`
}

// Answer is the reply to GET /v1/stats.
type Answer struct {
	Heading
	Figures
	// Age is the mesh time since the epoch's end. It travels in a header, so
	// that the body is the same on every request.
	Age time.Duration `json:"-"`
}

// Minority reports whether the answer is for a side that may hold under half of its usual count.
func (a *Answer) Minority() bool {
	return a.Scope.Kind == ScopePartition && 2*a.Count.Low < float64(a.Scope.UsualCount)
}

// Refusal is the body of a 503. The Client returns it as an error.
type Refusal struct { //nolint:errname // named for the reply, which is a normal outcome
	Status string `json:"status"`
	Epoch  Epoch  `json:"epoch"`
	Reason string `json:"reason"`
	// RetryInSeconds is the time until the next result is due.
	RetryInSeconds float64 `json:"retry_in_seconds"`
	// FirstAnswerInSeconds is as in Status.
	FirstAnswerInSeconds float64 `json:"first_answer_in_seconds,omitzero"`
}

func (r *Refusal) Error() string { return "not converged: " + r.Reason }

// RetryIn is the time until the next result is due.
func (r *Refusal) RetryIn() time.Duration { return duration(r.RetryInSeconds) }

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// Error is the body of every other failed request. The Client returns it as an error.
type Error struct {
	Code  int    `json:"-"` // the HTTP status
	Cause string `json:"error"`
	// Status is StatusUnknown for a write that may have taken effect. Otherwise it is empty, and nothing has changed.
	Status string `json:"status,omitempty"`
}

func (e *Error) Error() string { return e.Cause }
