package protocol

import (
	"net/netip"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/tally"
)

// Sizes that the shell and the protocol must agree on.
const (
	// MaxDatagram is the largest UDP payload: it fits IPv6's minimum MTU.
	MaxDatagram = 1232
	// EnvelopeBytes is what encryption adds to each payload.
	EnvelopeBytes = 33
	// MaxPayload is the most that a Node passes to Host.Send.
	MaxPayload = MaxDatagram - EnvelopeBytes
)

// NodeID names one run of one process. It is random, never zero and never stored,
// so a restarted or cloned router cannot be mistaken for its former self.
type NodeID uint64

// Instant is a reading of the shell's monotonic clock.
type Instant = time.Duration

// EpochID is an epoch's end, in mesh time since 1970, divided by half an epoch.
type EpochID int64

// EndedBy returns the newest epoch that has ended by t, in a mesh whose epochs have the given length.
func EndedBy(t time.Time, length time.Duration) EpochID {
	return schedule(length).endedAt(meshTime(t.UnixNano()))
}

// End is when the epoch ends in a mesh whose epochs have the given length.
func (e EpochID) End(length time.Duration) time.Time {
	return time.Unix(0, int64(schedule(length).end(e))).UTC()
}

// Start is when the epoch starts.
func (e EpochID) Start(length time.Duration) time.Time { return e.End(length).Add(-length) }

// Host is all that a Node needs from outside. Its methods must not call the Node.
type Host interface {
	// Send transmits one datagram. The payload is only valid during the call.
	Send(to netip.AddrPort, payload []byte)
	// Wall reads the router's own clock; ok is false if it was never set.
	Wall() (t time.Time, ok bool)
	// Serving reports that Latest and ResultFor have begun to return r.
	Serving(r *Result)
}

// Config is what a Node starts from.
type Config struct {
	ID    NodeID // also seeds every random choice
	Epoch time.Duration
	// Revisions holds the mesh file's questions, then any saved revisions, oldest first.
	Revisions []*mesh.Revision
	// Verify checks the signature of a revision that a peer sent.
	Verify func(document []byte) (*mesh.Revision, error)
	Record mesh.Record
	// Seeds are retried for ever. A node with no seeds but itself and no saved contacts founds a mesh.
	// A seed with port 0 stands for one whose name has not resolved yet.
	Seeds []netip.AddrPort
	// Port is the one that the node listens on, or 0 if unknown. A seed on another port is never taken for the node itself.
	Port  uint16
	Saved Saved
	// KeepResults is how many recent epochs ResultFor covers; at least 2 are kept.
	KeepResults int
	// Sabotage breaks one rule on purpose, so the lab can show that its checks can fail.
	Sabotage Sabotage
}

// Sabotage names a safety rule to break. Only the lab sets one.
type Sabotage uint8

// The rules that can be broken.
const (
	SabotageNone     Sabotage = iota
	SabotageRecovery          // a dead node's deposit and children are forgotten
	SabotageDoubt             // doubt and gaps are dropped silently
	SabotageEntry             // every running node enters, however late it started
)

// Saved is what a node wants back after a restart. Losing it costs time and the partition label, never a number.
type Saved struct {
	Contacts []Contact `json:"contacts"`
	Standing Standing  `json:"standing"`
	// Address is where the peers of a small mesh last saw the node.
	Address netip.AddrPort `json:"address,omitzero"`
	// Obscure is set while some members may not know Address. Roster names them; this tells the shell that it is worth a write when they do.
	Obscure bool  `json:"obscure,omitempty"`
	Badge   Badge `json:"badge,omitempty"`
	// Roster lists the members of a small mesh, as on the wire.
	Roster []byte `json:"roster,omitempty"`
	// Founder is set while the node is still to begin the mesh.
	Founder bool    `json:"founder,omitempty"`
	Account Account `json:"account,omitzero"`
}

// Account is kept by a node of a large mesh that may still be owed the stake of an earlier run.
type Account struct {
	// Counted is the first pass that counted it, if any has.
	Counted EpochID `json:"counted,omitempty"`
	// Owed is that stake, and Brought what it has handed in.
	Owed    float64 `json:"owed,omitempty"`
	Brought float64 `json:"brought,omitempty"`
	// Missed is the pass that missed the earlier run, if a former link has told it.
	Missed uint32 `json:"missed,omitempty"`
}

// Contact is an address at which a member was once known to run.
type Contact struct {
	Addr netip.AddrPort `json:"addr"`
	Kin  uint8          `json:"kin,omitempty"`
	// Fresh is set if it may be a joiner that no pass has counted.
	Fresh bool `json:"fresh,omitempty"`
	// Stake is what it held before the pass Missed, in which the side's share fell. It is told of that, in case it has lost its disk.
	Stake  float32 `json:"stake,omitempty"`
	Missed uint32  `json:"missed,omitempty"`
}

// Standing is how much of the whole mesh a side holds. The zero value means unknown.
type Standing struct {
	// Share is 1 for the whole mesh and less for a partition.
	Share float64 `json:"share"`
	// Stake is one member's part of Share.
	Stake float64 `json:"stake"`
	// Since is the epoch in which Share last fell, or the first in which it may have just returned to 1.
	Since EpochID `json:"since,omitempty"`
}

// Result is the outcome of one pass. It is immutable.
type Result struct {
	Epoch     EpochID
	Revision  *mesh.Revision
	Partition bool
	Side      uint64
	// Sure sums the nodes that the epoch certainly covers, Doubt those that it may.
	Sure, Doubt tally.Balance
}

// Refusal says why a node has no result to serve.
type Refusal struct {
	Epoch   EpochID // the newest epoch that has ended
	Reason  Reason
	RetryIn time.Duration // until the next result is due
}

// Role is a node's part in the current pass, for aiming faults in the lab.
type Role struct {
	Leader, Mixer bool
	Guardians     []netip.AddrPort // nearest first; empty until it has a place in the tree
	Children      int
}

// Status is a node's health.
type Status struct {
	Joined      bool
	Links       []netip.AddrPort
	Contacts    int
	ClockOffset time.Duration // mesh time minus the router's own clock
	RoundTrip   time.Duration
	// DialOutOnly is set when the node reaches peers but none has reached it unprompted.
	DialOutOnly bool
	// OtherQuestions counts peers turned away because their mesh file asks other questions.
	OtherQuestions uint64
	Malformed      uint64
	// Active is the revision in force; Newest differs from it while one is waiting for its epoch.
	Active, Newest *mesh.Revision
	LastPass       PassStatus
	// SuggestedEpoch is zero, or an epoch length that passes would fit in when they do not fit now.
	SuggestedEpoch time.Duration
}

// PassStatus tells how one pass went on this node.
type PassStatus struct {
	Epoch   EpochID
	Reason  Reason // ReasonNone if it gave a result
	Entered bool   // the node's own record went in
	Mixer   bool
	Adopted int           // dead nodes whose deposits this node took over
	Took    time.Duration // from the start of the pass to the arrival of its result
}
