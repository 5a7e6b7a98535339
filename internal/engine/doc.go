// Package engine is the peer protocol called seats: a state machine with no sockets, clock or goroutines.
// The daemon and the simulator both drive a Node, one call at a time. docs/seats.md has the argument for why answers are right.
//
// Node only joins the rooms. Each owns its state, and imports none that is listed after it:
//
//	wire      the messages
//	env       the time, the schedule of passes, chance and timers
//	clock     mesh time
//	label     whole or partition, from counts
//	ring      what a side remembers, and which passes are settled
//	coverage  whether an epoch covers a router
//	outcome   results, sent as changes
//	overlay   sending, carrying, contacts, reach and the budget
//	courier   signed revisions of the questions
//	submit    both ends of getting an entry to a seat
//	halves    from the seats' entries to the total
//	seat      who keeps which routers
package engine
