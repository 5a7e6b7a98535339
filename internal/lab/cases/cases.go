// Package cases is the table of made-up histories and replies to which every judge of the promises is held.
// It depends on no judge. Times are in epoch lengths, counted from 1970, so the epoch that ends at 3 has the id 6.
package cases

import "time"

// Epoch is the epoch length of every case.
const Epoch = time.Minute

// Founded is when the starting nodes came up, each with an empty disk.
const Founded = -5

// Case is a history and what was served in it.
type Case struct {
	Name string
	// Nodes counts the starting nodes. Joiners take the next numbers.
	Nodes  int
	Faults []Fault
	// Replies ends with the one on trial. Those before it are right.
	Replies []Reply
	// Broken is empty if the last reply is right.
	Broken Promise
}

// Promise is what a wrong reply breaks.
type Promise string

// The promises.
const (
	Numbers Promise = "numbers" // no set of nodes that the epoch may cover gives them
	Label   Promise = "label"   // the scope
)

// Fault befalls some nodes at one moment. Faults of one node are listed in order of time.
type Fault struct {
	Do    Verb
	Nodes []int
	At    float64
	// Until is when it is over, for the verbs that have an end. 0 means never.
	Until float64
	// Reached lists the peers that each node got a packet to between the last epoch's end and the fault.
	// A node for which none are listed reached every other node.
	Reached []int
}

// Verb is what a fault does.
type Verb string

// The verbs.
const (
	Crash          Verb = "crash" // with Until, it restarts then with its own disk
	Wipe           Verb = "wipe"  // a crash, and a start at Until with an empty disk
	Leave          Verb = "leave" // as Crash, but politely
	Join           Verb = "join"
	Pause          Verb = "pause"
	Cut            Verb = "cut"             // Nodes reach each other and nobody else
	Blackout       Verb = "blackout"        // each node's own line carries nothing
	DropUplink     Verb = "drop_uplink"     // a Cut of a few nodes that share an uplink
	PoorLine       Verb = "poor_line"       // each node's own line loses 90%
	Unanswered     Verb = "unanswered"      // a PoorLine over which no reply gets through
	OtherQuestions Verb = "other_questions" // from the beginning
	AcceptLosses   Verb = "accept_losses"   // the operator gives the word at each node
	WrongClock     Verb = "wrong_clock"     // an hour ahead, from the beginning
)

// Reply is an answer that one node served. Every number is exact unless Width is set.
type Reply struct {
	By int
	// Everyone has all the nodes that it covers serve it instead.
	Everyone bool
	// End is the end of the epoch that it names. It is served at Served, or else 0.1 after End.
	End, Served float64
	// Covers lists the nodes that its numbers are made from.
	Covers []int
	// Width is how far each interval reaches on either side of its value, as a share of that.
	Width float64
	// FieldsCover, if set, replaces Covers for all numbers but the count. Count, if set, replaces the count.
	FieldsCover []int
	Count       float64
	Scope       Scope
	// Uncovered has it say that it does not cover the node that serves it.
	Uncovered bool
}

// Scope is a reply's label. Usual and Since are left out if Usual is 0.
type Scope struct {
	Kind, Side            string
	Usual, Since, Joining float64
}

// Servers lists the nodes that served the reply.
func (r Reply) Servers() []int {
	if r.Everyone {
		return r.Covers
	}
	return []int{r.By}
}

// ServedAt is when the reply was given, as the node's newest answer.
func (r Reply) ServedAt() float64 {
	if r.Served != 0 {
		return r.Served
	}
	return r.End + 0.1
}

// Time converts epoch lengths.
func Time(lengths float64) time.Time {
	return time.Unix(0, int64(lengths*float64(Epoch))).UTC()
}

// Record is what a node holds throughout.
type Record struct {
	UplinkMbps, Loss float64
	Region           int
}

// Regions names the regions of the mesh, which is otherwise the reference mesh.
func Regions() []string { return []string{"r0", "r1", "r2"} }

// SmallRegion is the size of r2, which holds the first nodes. The others alternate between r0 and r1.
const SmallRegion = 40

// RecordOf gives each node a record of its own.
func RecordOf(node int) Record {
	r := Record{UplinkMbps: 10 + 1.7*float64(node), Loss: float64(node%3) / 100, Region: node % 2}
	if node < SmallRegion {
		r.Region = 2
	}
	return r
}
