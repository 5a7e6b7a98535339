package protocol

import (
	"math"
	"time"
)

// pace is how the vigil checks. A check pings one link, then all, then those that stay dark, and ends as soon as it is answered.
type pace struct {
	checks int64 // in an epoch, less those that a flood makes needless
	toOne  uint8 // rounds of one ping to the first link
	toAll  int   // pings to each link, in the round after those
	bursts uint8 // rounds of one burst to each dark link
}

var (
	keenPace   = pace{checks: 40, toOne: 1, toAll: 2, bursts: 1}
	frugalPace = pace{checks: 22, toOne: 2, toAll: 1, bursts: 3}
)

const (
	// A keen burst is so long that the loss seen lately would take it whole only once in falseAlarm times.
	falseAlarm            = 1e8
	leastBurst, mostBurst = 8, 32
	// A frugal burst is thriftyBurst, and more under heavy loss.
	thriftyBurst = 2
	// In a large mesh one check in hastyChecks allows only for slow replies that the node has just
	// seen itself. Timeouts stay long for minutes after a spell of delay, and a few nodes see a cut for all.
	hastyChecks = 16
	// Pings are paid from pingReserve, which fills at pingsPerEpoch.
	pingReserve   = 200
	pingsPerEpoch = 200
)

// frugal reports whether the vigil must save packets: in a large mesh always, and in a small one while
// it is strained. It then looks less often, waits longer, and takes one dark link for churn.
// A check that began so ends so, or the few pings that it has sent would pass for a whole burst.
func (n *Node) frugal() bool { return n.thrifty() || n.vigil.frugal }

// strained reports whether the node's own bursts may be what keeps a queue full. A node of a few with no more links than its
// picks is not rationed: it may be on a side of up to four, who are too few to see each short cut unless all of them look.
func (n *Node) strained() bool {
	few := n.listing.roster != nil && n.size <= fewMembers && len(n.links) <= ownLinks
	return n.now < n.outages.queuedUntil || !few && n.pingsPaid-n.now > pingReserve*n.schedule.part(pingsPerEpoch)
}

func (n *Node) payForPing() {
	each := n.schedule.part(pingsPerEpoch)
	n.pingsPaid = min(max(n.pingsPaid, n.now)+each, n.now+2*pingReserve*each)
}

func (n *Node) pace() pace {
	if n.frugal() {
		return frugalPace
	}
	return keenPace
}

// vigilTimeout spaces the rounds of a check.
func (n *Node) vigilTimeout() time.Duration {
	twice := func(usual time.Duration) time.Duration { return max(2*usual, n.schedule.part(150), 2*minRetryGap) }
	patient := n.timeout() + n.rtt.peak/2
	switch {
	case !n.frugal(): // a few slow replies must not stretch the check past a short cut
		return min(n.timeout(), twice(n.rtt.least))
	case n.thrifty() && !n.vigil.hasty: // it must outlast a burst that overflows a shared queue
		return patient
	default: // the same, as far as the node has seen such a queue itself
		return min(patient, twice(2*max(n.rtt.mean, n.rtt.lately[0], n.rtt.lately[1])))
	}
}

func (n *Node) burst() int {
	if n.frugal() {
		return thriftyBurst + int(lossFactor*n.retryRate/2)
	}
	return min(max(int(math.Log(falseAlarm)/-math.Log(min(float64(n.pingLoss), 0.9))), leastBurst), mostBurst)
}

// notePing tracks how often the first ping of a check fails.
func (n *Node) notePing(lost float32) { n.pingLoss += (lost - n.pingLoss) / 16 }

// lossy reports whether so many pings have failed lately that even a long silence may be bad luck.
func (n *Node) lossy() bool { return n.pingLoss > 0.3 }
