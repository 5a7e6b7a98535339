package protocol

import (
	"net/netip"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// Engine is one router's part in the peer protocol, as the daemon and the simulator drive it: one call at a time,
// with NextTick asked after each. It has no socket, clock or goroutine of its own.
type Engine interface {
	Running
	Timekeeping
	Answering
	Revising
	Asking
	Labeling
	Reporting
}

var _ Engine = (*Node)(nil)

// Running is what moves an engine: packets, timers, and the ways into the mesh and out of it.
type Running interface {
	// NextTick is when Tick must be called if nothing happens before.
	NextTick() Instant
	// Tick runs the timers that are due.
	Tick(now Instant)
	// Receive handles a payload that the shell has authenticated as sent lately by sender to this node.
	Receive(now Instant, from netip.AddrPort, sender NodeID, payload []byte)
	// ReceiveUnbound handles one that is authentic but may be a recording, or meant for another node.
	// Only what lets a router with a wrong clock join is accepted: a probe, and the reply to one.
	ReceiveUnbound(now Instant, from netip.AddrPort, sender NodeID, payload []byte)
	// ReceiveLate handles one whose envelope is too old to bind it. It shows no more than that a reply came late.
	ReceiveLate(now Instant, from netip.AddrPort, payload []byte)
	// Stalled says that the process did not run for d up to now. It must be the first call after a pause.
	Stalled(now Instant, d time.Duration)
	// Found begins a mesh, and reports whether it has. A node that is in one already is left as it is.
	Found(now Instant, f Founding) bool
	// Leave says that the process is about to stop.
	Leave(now Instant)
	// SetSeeds replaces the seeds, as when their names have been resolved again.
	SetSeeds(now Instant, seeds, private []netip.AddrPort)
	// SetPort says on which UDP port the shell listens.
	SetPort(port uint16)
	// Saved returns what the node wants back after a restart.
	Saved() Saved
	// CountedContacts is the number of contacts, or 0 until an answer has counted the process. The shell saves as it grows.
	CountedContacts() int
}

// Timekeeping is the mesh's shared clock.
type Timekeeping interface {
	// MeshTime reads it.
	MeshTime(now Instant) time.Time
	// Moment is the present as a record's ages are measured by it.
	Moment(now Instant) mesh.Moment
	// ClockLead is how much later than the mesh the router may think it is, as on a line whose upload is slow.
	ClockLead() time.Duration
	// ConfirmTime says that a time service bears out the present mesh time.
	ConfirmTime()
}

// Answering gives the results of epochs, by their ids in Config.Schedule.
type Answering interface {
	// Latest returns the newest unexpired result, or nil and why there is none.
	Latest(now Instant) (*Result, Refusal)
	// ResultFor returns one recent epoch's result, or nil and why that epoch has none.
	// It returns false if the node knows nothing of the epoch yet, or any more.
	ResultFor(now Instant, e EpochID) (*Result, Refusal, bool)
}

// Revising changes the record, and the questions that are asked of it.
type Revising interface {
	// SetRecord replaces the record, from the next pass on.
	SetRecord(now Instant, r mesh.Record)
	// CheckRevision says why Revise would refuse a revision.
	CheckRevision(r *mesh.Revision) error
	// Revise takes a verified revision from an operator and spreads it.
	Revise(now Instant, r *mesh.Revision) error
	// Revisions returns the mesh file's questions and the revisions that the node holds, oldest first.
	Revisions() []*mesh.Revision
	// AnsweredUnder reports whether an answer has named a revision. The mesh file's questions need none.
	AnsweredUnder(r *mesh.Revision) bool
	// Fetching reports whether a peer seems to hold other revisions, and is still being asked for them.
	Fetching() bool
}

// Asking runs one-off questions.
type Asking interface {
	// Ask takes a verified question from an operator, and spreads it.
	Ask(now Instant, ask *mesh.Ask) (id uint32, err error)
	// StopAsking ends one in the whole mesh.
	StopAsking(now Instant, id uint32)
	// Asks returns those that are running or have lately ended, the newest first.
	Asks() []Run
	// Stops lists the questions that were cut short, and must stay so after a restart.
	Stops() []Stop
	// ResumeStops takes back what an earlier process has listed.
	ResumeStops(stops []Stop)
}

// Labeling takes an operator's word that the missing routers are gone for good.
type Labeling interface {
	// CallRoll begins to find out who is missing, if a word would need that.
	CallRoll(now Instant)
	// CallingRoll reports whether more routers may yet answer.
	CallingRoll(now Instant) bool
	// WordAfterRoll is WordFor once a call has ended. It gives none, and false, if the operator must wait for an answer.
	WordAfterRoll(now Instant) (Word, bool)
	// WordFor makes a word, and changes nothing. It is none if the router is in no mesh.
	WordFor(now Instant) Word
	// AcceptLosses hands a word in until the side is whole.
	AcceptLosses(now Instant, word Word)
	// ResumeWord does the same for one that was given to an earlier process.
	ResumeWord(now Instant, word Word)
	// ResumeWordOfAge is ResumeWord within one boot, whose uptime tells which sizes are older than the word.
	ResumeWordOfAge(now Instant, word Word, age time.Duration)
	// Needs reports whether a word must be given again after a restart from a disk that holds some memory.
	Needs(word Word, onDisk Memory) bool
}

// Reporting shows how an engine is doing, and changes nothing in the mesh.
type Reporting interface {
	// Status reports the node's health.
	Status(now Instant) Status
	// Gossip returns the node's latest turn at mixing, or nil. It is valid until the next call of the Engine.
	Gossip() *Turn
	// Mixed counts the turns that this process has finished, and their exchanges.
	Mixed() (turns, exchanges uint32)
	// Exchanges counts those of a turn that is under way too. It never falls.
	Exchanges() uint32
	// Role reports the node's part in the pass that is nearest in time.
	Role() Role
}
