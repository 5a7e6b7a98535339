package protocol

import (
	"cmp"
	"time"
)

// Patience is counted in unanswered tries, not in time, so a node that was
// itself frozen suspects nobody when it wakes.
const (
	// linkPatience can be low, since a node is lost only if all its links give up on it.
	linkPatience = 10
	// wardPatience is higher, since three wrong verdicts in a line cost the pass.
	wardPatience = 24
	// pushPatience is for messages that the receiver can also ask for.
	pushPatience = 6
	// calmTries are spaced a whole timeout apart, so a busy peer is not hammered.
	calmTries = 2
	// In a large mesh the timeout doubles, up to maxBackoff times, with every
	// backoffRequests in a row that nobody answers.
	backoffRequests = 24
	maxBackoff      = 3
	// minRetryGap keeps short epochs from mistaking a scheduling delay for a death.
	minRetryGap = 15 * time.Millisecond
)

// watch paces the retries of one request.
type watch struct {
	due   Instant
	tries uint8
}

type verdict uint8

const (
	waiting verdict = iota
	retry           // send the request now
	silent          // patience ran out; stays so until the peer is heard
)

func (n *Node) poll(w *watch, patience uint8) verdict {
	if w.tries > patience {
		return silent
	}
	if !n.reached(w.due) {
		return waiting
	}
	w.tries++
	switch {
	case w.tries > patience:
		return silent
	case w.tries <= calmTries || patience == pushPatience:
		w.due = n.now + n.timeout()
	case w.tries == patience:
		w.due = n.now + 2*n.timeout()
	default:
		w.due = n.now + n.retryGap()*linkPatience/time.Duration(patience)
	}
	n.wake(w.due)
	return retry
}

// thrifty reports whether the mesh is large. There a fault strikes many nodes on
// one uplink or host at once, and their retries could cause the next; and a node
// in doubt costs nothing. In a small mesh each node matters and packets are cheap.
func (n *Node) thrifty() bool {
	return n.size > smallMesh || n.size == 0 && len(n.contacts) >= largeMeshContacts
}

// rest returns a watch that asks nothing for a while.
func (n *Node) rest(d time.Duration) watch { return watch{due: n.now + d} }

// roundTrip estimates round-trip times to random peers, as TCP does (RFC 6298).
type roundTrip struct {
	mean, deviation time.Duration
	// peak is the slowest recent reply. Nodes are all busy at once, so the mean says little of a flood or a pass.
	peak   time.Duration
	seen   [2]time.Duration // the slowest reply of any kind that the node has had itself, in this pass and the last
	lately [2]time.Duration // and the slowest to a ping or a knock
	least  time.Duration    // the fastest recent reply
	newest Instant          // when the latest request to be answered was sent
}

func (r *roundTrip) add(sample time.Duration) {
	if r.mean == 0 {
		r.mean, r.deviation = sample+1, sample/4
		return
	}
	r.deviation += ((sample - r.mean).Abs() - r.deviation) / 4
	r.mean += (sample - r.mean) / 8
}

// stamp is a reading of the sender's monotonic clock that a reply repeats. It wraps after three days.
type stamp uint32

const stampUnit = 64 * time.Microsecond

func (n *Node) stamp() stamp { return stamp(n.now / stampUnit) }

func (n *Node) since(s stamp) time.Duration { return time.Duration(n.stamp()-s) * stampUnit }

// notBefore reports whether a stamp was made at an instant or later.
func (n *Node) notBefore(s stamp, t Instant) bool { return n.since(s) <= n.now-t+stampUnit }

// timeReply measures a round trip, but not
// if this node was frozen meanwhile, or if a request as late has been answered
// already: that reply was held up by itself, or replayed.
func (n *Node) timeReply(sent stamp) {
	rtt := n.since(sent)
	if rtt > time.Duration(n.schedule) || n.now-rtt <= n.rtt.newest || n.stalledSince(n.now-rtt) > 0 {
		return
	}
	n.rtt.newest = n.now - rtt + stampUnit
	if n.rtt.mean > 0 {
		rtt = min(rtt, 4*n.timeout()) // the peer may have been frozen
	}
	n.rtt.add(rtt)
	n.rtt.lately[0] = max(n.rtt.lately[0], rtt)
	n.rtt.least = min(cmp.Or(n.rtt.least, rtt), rtt+1)
	n.rtt.notePeak(rtt)
}

func (r *roundTrip) notePeak(rtt time.Duration) {
	r.peak, r.seen[0] = max(r.peak, rtt), max(r.seen[0], rtt)
}

// relaxPeak lets the peak fade once a slot as well, if the node has had no slow reply of its own lately. Long timeouts
// would otherwise hold answers up for many epochs after a spell of delay. A neighbour that is still slow renews it in each flood.
// A node that sees even a short queue keeps its peak, since the next fault will fill that queue again.
// A relayed deposit can take over twice the fastest round trip with no queue at all.
func (n *Node) relaxPeak() {
	r := &n.rtt
	if slowest := max(r.seen[0], r.seen[1]); slowest <= max(3*r.least, n.schedule.part(400)) {
		r.peak = min(r.peak, max(r.peak*3/4, 2*slowest))
	}
}

// age lets old extremes fade, once a pass.
func (r *roundTrip) age() {
	r.peak, r.least = r.peak*7/8, min(r.least*5/4, r.mean)
	r.seen, r.lately = [2]time.Duration{0, r.seen[0]}, [2]time.Duration{0, r.lately[0]}
}

func (r *roundTrip) bound() time.Duration {
	return max(r.mean+max(4*r.deviation, r.mean/2), r.peak*5/4)
}

// timeout is how long a reply may take before the request counts as lost.
func (n *Node) timeout() time.Duration {
	if n.rtt.mean == 0 {
		return max(n.schedule.part(60), 2*minRetryGap)
	}
	timeout := max(n.rtt.bound(), n.schedule.part(400), 2*minRetryGap)
	if n.thrifty() {
		timeout <<= min(n.unanswered/backoffRequests, maxBackoff)
	}
	return min(timeout, max(n.schedule.part(20), 2*minRetryGap))
}

func (n *Node) retryGap() time.Duration {
	return max(n.schedule.part(360), n.timeout()/5, minRetryGap)
}

// silence is how long it takes to give up on a peer.
func (n *Node) silence() time.Duration {
	return (calmTries+2)*n.timeout() + (linkPatience-calmTries)*n.retryGap()
}
