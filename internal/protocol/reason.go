package protocol

// Reason is why an epoch has no answer.
type Reason uint8

// The reasons.
const (
	ReasonNone Reason = iota
	ReasonNotJoined
	ReasonStarting
	ReasonUnfinished
	ReasonSearching
	ReasonDoubt
	ReasonApart
	ReasonOutOfStep
	ReasonOverloaded
	ReasonOtherTime
	ReasonRevisedLate
	reasonCount
)

var reasonTexts = [reasonCount]string{
	ReasonNone:        "ok",
	ReasonNotJoined:   "not joined: no contact that is in the mesh has answered yet; only if the mesh is new, run `tidepool found` on one router, once",
	ReasonStarting:    "starting: no whole epoch has been answered since this node started",
	ReasonUnfinished:  "the pass did not finish in time",
	ReasonSearching:   "cut off, and still searching for the other routers on this side",
	ReasonDoubt:       "too many routers failed during the pass for its bounds to hold",
	ReasonApart:       "this node was cut off during the epoch",
	ReasonOutOfStep:   "the other routers ask other questions",
	ReasonRevisedLate: "a revision of the questions came too late for this epoch",
	ReasonOtherTime:   "other routers keep another time, which this one may have to take",
	ReasonOverloaded:  "this router is overloaded: it is short of CPU, or has used up its budget of packets",
}

func (r Reason) String() string { return reasonTexts[r] }
