// Package protocol is Tidepool's peer protocol: a state machine with no
// sockets, clock or goroutines. The daemon and the simulator both drive a Node,
// one call at a time, and ask NextTick after each. A payload enters at
// Node.Receive, and dispatch.go hands it to the handler of its kind.
// docs/protocol.md has the argument for why answers are right.
//
// Four layers build on each other.
//
// Links tie each node to a few random peers and to mesh time:
//
//	links.go, discovery.go  a knock and its welcome make a link
//	explore.go, search.go   walks renew links, and searches replace the lost
//	greeting.go             how a new address is made known
//	briefing.go             what a joiner is told when there is no result
//	founding.go, recall.go  who may begin a mesh, and how lost peers are called back
//	contacts.go, clock.go   where else to knock, and what time it is
//	watch.go, relay.go      when to retry, by which way, and when to give up
//
// Floods and the vigil prove who was connected with whom:
//
//	flood.go             the lowest rank crosses the links eight times an epoch
//	vigil.go, outage.go  pings between floods find the shorter cuts
//	ping.go, pace.go     what a ping tells, and how many a node can afford
//	taps.go              single pings by the clock, for when timeouts are long
//	history.go           what both have shown, slot by slot
//	entry.go             whether an epoch covers the node
//
// A pass (pass.go) computes one epoch's answer:
//
//	invite.go            the leader seats the mixers
//	wave.go              offers spread from them; no node folds until its neighbours have a place
//	deposit.go           a node takes a place in the tree by leaving its balance with three guardians
//	fold.go, report.go   the guardians add balances up toward the mixers, and adopt those of the dead
//	mix.go               the mixers exchange halves until all hold the same balance
//	result.go, serve.go  the result comes down the tree and is served
//
// The census (census.go) travels with the pass and decides the partition label:
//
//	standing.go              by stakes, in a mesh of any size
//	churn.go                 the departures that troubled passes hide
//	membership.go            a node's own stake
//	account.go               what it is owed after a restart
//	roster.go, losses.go     by name in a small mesh, and which losses are a cut
//	dates.go, bursts.go      when each was lost, and whether small ones may be added up
//	departures.go            how those dates outlast the links that knew them
//	outgrown.go              how long a mesh that has grown large keeps its roster
//	finding.go               which of the two decides, and when one answer needs a label of its own
//	listing.go, rollcall.go  a node's own line, and the names on their way up
//	listed.go                the roster on its way down
//	whereabouts.go           how a node learns that it has moved
//	unfound.go               when a side may not have found all of itself
package protocol
