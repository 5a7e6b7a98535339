package wire

import "tidepool.example/tidepool/internal/rider"

// MaxRuns is the most one-off questions that a router runs or queues. It allows for those that were given to different routers at once.
const MaxRuns = 2 * rider.MaxRunning

// Agenda lists the one-off questions that the sender runs, with what the receiver seems not to know.
type Agenda struct {
	// Turn counts the messages of the exchange that came before it.
	Turn    uint8    `wire:"bits=2"`
	Running []uint32 `wire:"max=8"`
	Stopped []uint32 `wire:"max=8"`
	News    []Notice `wire:"max=8"`
}

// Notice is a signed question, and the first epoch in which it is asked.
type Notice struct {
	ID       uint32
	First    int64 `wire:"date"`
	Document []byte
}

// Ride is an Offer or a Half of the swaps that sum the replies to one-off questions.
type Ride struct {
	Offer *Offer `wire:"opt"`
	Half  *Half  `wire:"opt"`
}

// WantFindings asks a keeper for those of a pass.
type WantFindings struct{}

// Findings are what a pass has found for its one-off questions.
type Findings struct {
	// Side is that of the pass's result. Sure and Doubted count its routers, and Holding names them for the lab.
	Side, Holding uint64
	Sure, Doubted uint32         `wire:"varint"`
	Tables        []rider.Packed `wire:"max=4"`
}
