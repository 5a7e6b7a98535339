package protocol

import "time"

const (
	// calmSteps of a search wait for their replies; the batch doubles with each.
	calmSteps = 4
	// searchSteps batches of up to searchBatch knocks try each contact of a small
	// mesh four times, and each of a handful sixty times.
	searchSteps = 32
	searchBatch = 72
	// In a large mesh batches are thriftyBatch, and try each contact twice.
	thriftyBatch = 16
	// lossFactor stretches a search by up to this much as loss rises.
	lossFactor = 8
	// ampleTries of each contact end a stretched search: at 60% loss they all fail once in 10^7.
	ampleTries = 96
	// lastLost links get as many from a node that is left alone. On a larger side they are not all lost at once.
	lastLost = 2
	// knockReserve and knocksPerEpoch ration searches. Where an overload makes
	// links look dead, unrationed searches would keep the overload going.
	// The reserve of a large mesh finds a 5% side three links.
	knockReserve   = 3000
	thriftyReserve = 128
	knocksPerEpoch = 960
	thriftyKnocks  = 240
)

// search replaces lost links from the contacts, in growing batches. It draws
// from all contacts, never from the peers that are left, or a cut would leave
// islands content with their own members.
type search struct {
	step      uint16
	due       Instant
	next      int // position in the order of contacts
	stride    int
	narrow    bool // the last one was exhausted, so only links lost since are worth trying
	exhausted bool // every contact stayed silent: this side has no more members
}

// sawStranger keeps a search going, since there are members it has no link to.
func (s *search) sawStranger() {
	s.exhausted, s.narrow = false, false
	s.step = min(s.step, searchSteps/2)
}

// settled reports whether the node has its links, or knows that there are no more to have.
func (n *Node) settled() bool { return n.search.exhausted || n.shortOfLinks() <= 0 }

func (n *Node) stepSearch() {
	s := &n.search
	if n.settled() || !n.reached(s.due) {
		return
	}
	batch := n.searchBatch()
	ample := max(ampleTries*len(n.contacts)/max(batch, 1), searchSteps)
	last := uint16(min(int(searchSteps*(1+lossFactor*n.retryRate)), ample))
	if s.step > last || len(n.contacts)+len(n.seeds) == 0 {
		s.exhausted = true
		return
	}
	s.due = n.now + n.retryGap()
	if s.step < calmSteps || s.step == last || n.thrifty() {
		s.due = n.now + n.timeout()
	}
	n.wake(s.due)
	if n.walk.steps > 3 && len(n.walk.next) > 0 {
		return // a joiner's walk finds it better links
	}
	if s.step == 0 && n.lostJustOne() && len(n.walk.next) > 0 {
		n.knock(n.takeStep(), knockToWalk)
		s.step++
		return
	}
	if !s.narrow && !n.affordKnocks(batch) {
		s.due = n.now + n.knockPrice()*time.Duration(batch)
		return
	}
	if len(n.links) == 0 || s.step >= calmTries {
		n.knockLikely()
	}
	n.knockLastLost()
	s.step++
	if !s.narrow {
		n.probeContacts(batch)
	} else if len(n.lost) > 0 {
		n.knock(n.lost[len(n.lost)-1].addr, knockToProbe)
	}
}

func (n *Node) searchBatch() int {
	batch := min(n.shortOfLinks()<<min(n.search.step, 7), searchBatch, 2*len(n.contacts), max(len(n.contacts)/6, 24))
	if n.thrifty() {
		return min(batch, thriftyBatch)
	}
	return batch
}

// knockPrice is how long the ration takes to earn a knock.
func (n *Node) knockPrice() time.Duration {
	if n.thrifty() {
		return n.schedule.part(thriftyKnocks)
	}
	return n.schedule.part(knocksPerEpoch)
}

// lostJustOne reports whether a search is for ordinary churn. Then the walk has a
// better candidate than the contacts, among which old members are too common.
func (n *Node) lostJustOne() bool {
	before := len(n.lost) - 2
	return n.shortOfLinks() == 1 && (before < 0 || n.flood.slot-n.lost[before].slot > 1)
}

// affordKnocks spends from the ration, if it holds enough.
func (n *Node) affordKnocks(count int) bool {
	each := n.knockPrice()
	paid := max(n.knocksPaid, n.now) + each*time.Duration(count)
	reserve := each * knockReserve
	if n.thrifty() {
		reserve = each * thriftyReserve
	}
	if paid > n.now+reserve {
		return false
	}
	n.knocksPaid = paid
	return true
}

// knockLikely tries a seed, a link that was just lost, which high loss may have faked, and kin.
func (n *Node) knockLikely() {
	if len(n.seeds) > 0 && (len(n.links) == 0 || len(n.contacts) <= searchBatch) {
		if s := n.seeds[n.rand.IntN(len(n.seeds))]; n.linkAt(s.addr) == nil {
			n.knock(s.addr, knockToProbe)
		}
	}
	if recent := n.lost[max(len(n.lost)-maxLinks, 0):]; len(recent) > 0 {
		n.knock(recent[n.rand.IntN(len(recent))].addr, knockToProbe)
	}
	for _, k := range n.appendKin(nil, n.kin, 2) {
		if n.linkAt(k.addr) == nil {
			n.knock(k.addr, knockToProbe)
		}
	}
}

// knockLastLost gives the last links of a node that has none left their ampleTries, whatever the loss has been.
// They may be all of its side, and a loss that has only just begun does not stretch the search.
func (n *Node) knockLastLost() {
	if len(n.links) > 0 || n.thrifty() || n.search.step > searchSteps {
		return
	}
	for _, l := range n.lost[max(len(n.lost)-lastLost, 0):] {
		if l.id == 0 || n.flood.slot-l.slot > 1 {
			continue
		}
		for range ampleTries / searchSteps {
			n.knock(l.addr, knockToProbe)
		}
	}
}

// probeContacts knocks on the next contacts in a random order that visits each
// once before any twice. A contact that is already a link is picked as it is.
func (n *Node) probeContacts(count int) {
	if count <= 0 {
		return
	}
	s := &n.search
	if s.stride == 0 {
		// A prime above any list's length shares no factor with it.
		primes := [...]int{773, 1201, 1907, 2503, 3181, 4099, 5003, 6007}
		s.next, s.stride = n.rand.IntN(len(n.contacts)), primes[n.rand.IntN(len(primes))]
	}
	for range count {
		s.next = (s.next + s.stride) % len(n.contacts)
		a := n.contacts[s.next].addr
		if l := n.linkAt(a); l == nil {
			n.knock(a, knockToProbe)
		} else if n.shortOfLinks() > 0 {
			l.mine = true
		}
	}
}
