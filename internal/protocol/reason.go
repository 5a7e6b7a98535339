package protocol

// Reason is why an epoch has no answer.
type Reason uint8

// The reasons. Their numbers travel on the wire.
const (
	ReasonNone Reason = iota
	ReasonNotJoined
	ReasonStarting
	ReasonUnfinished
	ReasonGap
	ReasonStraggler
	ReasonSearching
	ReasonDoubt
	ReasonApart
	ReasonOutOfStep
	ReasonUnfound // never sent
	reasonCount
)

var reasonTexts = [reasonCount]string{
	ReasonNone:       "ok",
	ReasonNotJoined:  "not joined: no contact has answered yet",
	ReasonStarting:   "starting: no whole epoch has been answered since this node started",
	ReasonUnfinished: "the pass did not finish in time",
	ReasonGap:        "routers failed during the pass together with their backups",
	ReasonStraggler:  "some routers were found too late for the pass",
	ReasonSearching:  "cut off, and still searching for the other routers on this side",
	ReasonDoubt:      "too many routers may or may not have been connected for the whole epoch",
	ReasonApart:      "this node was cut off or frozen during the epoch",
	ReasonUnfound:    "some routers are missing and may not know where to find this side, whose routers are all new or at new addresses; if they are gone for good, run tidepool accept-losses",
	ReasonOutOfStep:  "routers disagree on the time or on the questions",
}

func (r Reason) String() string { return reasonTexts[r] }
