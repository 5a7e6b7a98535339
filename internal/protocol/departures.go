package protocol

import (
	"cmp"
	"slices"
)

// maxDepartures are 5% of the largest small mesh, and fit a datagram. The oldest give way: no date is safer than a stale one.
const maxDepartures = 32

// departure is when a peer went, as one of its links saw it.
type departure struct {
	origin         // only that link knows the id
	badge  Badge   // 0 if unknown, or if it took its leave
	since  EpochID // the first pass that it would have missed
	noted  slotID  // when this node began to ask whether it is back; 0 if the lost list does that
}

// departures holds those that no pass has booked, one for each address and the newest first. Only the links of a lost
// router know when it went, and the wave of restarts that makes passes fail would also make them forget. So each beat
// leaves the list with the links that a node has picked, and they take it over when they lose that node.
type departures []departure

func (d *departures) code(c *codec) {
	var newest EpochID
	if len(*d) > 0 {
		newest = (*d)[0].since
	}
	codeVarint(c, &newest)
	codeList(c, (*[]departure)(d), maxDepartures, func(x *departure) {
		x.addr.code(c)
		code32(c, &x.badge)
		codeNear(c, &x.since, newest)
	})
}

func (d departures) without(peer origin) departures {
	return slices.DeleteFunc(d, func(x departure) bool { return x.addr == peer.addr || x.id != 0 && x.id == peer.id })
}

// unbooked reports whether a departure lies between the node's roster and now. A router may fail in the pass that it attends.
func (n *Node) unbooked(x departure) bool {
	r := n.listing.roster
	return r != nil && x.since >= r.epoch && x.since <= n.flood.slot.epoch()+lossPasses
}

func (n *Node) noteDeparture(x departure) {
	d := n.listing.departures
	known := slices.ContainsFunc(d, func(y departure) bool { return y.addr == x.addr && y.since >= x.since })
	if known || !n.unbooked(x) {
		return
	}
	d = append(d.without(x.origin), x)
	slices.SortStableFunc(d, func(a, b departure) int { return cmp.Compare(b.since, a.since) })
	n.listing.departures = d[:min(len(d), maxDepartures)]
}

// outlive notes that a link's peer has gone, and takes over the departures that it knew.
func (n *Node) outlive(l *link, polite bool) {
	for _, x := range l.departures {
		if x.noted = n.flood.slot; x.addr != n.listing.addr && n.linkAt(x.addr) == nil {
			n.noteDeparture(x)
		}
	}
	if r := n.listing.roster; r == nil || n.stalledSince(n.passStart(r.epoch)) > n.frozen() {
		return // a node that was frozen loses its links long after they went
	}
	x := departure{origin: l.origin, badge: l.badge, since: n.schedule.passAfter(n.flood.slot)}
	if polite {
		x.badge, x.noted = 0, n.flood.slot
	}
	n.noteDeparture(x)
}

// reviewDepartures runs once a slot. It drops those that a pass has booked, and asks ever more rarely whether the others were only restarts.
func (n *Node) reviewDepartures() {
	l := &n.listing
	l.departures = slices.DeleteFunc(l.departures, func(x departure) bool { return !n.unbooked(x) })
	for _, x := range l.departures {
		if age := n.flood.slot - x.noted; x.noted != 0 && age&(age-1) == 0 && n.size <= smallMesh {
			n.knock(x.addr, knockToProbe)
		}
	}
}

// bequest is what goes with a beat to a link. A node that has just restarted does not know the size, and is the heir that matters most.
func (n *Node) bequest(l *link) departures {
	if !l.mine || n.size > smallMesh {
		return nil
	}
	return n.listing.departures
}

// datedLosses says when peers went, where the roster cannot tell:
// if the last pass has failed, or the peer had joined since the last that did not.
func (n *Node) datedLosses(e EpochID) (losses []claim) {
	r := n.listing.roster
	for _, x := range n.listing.departures {
		if !n.unbooked(x) {
			continue
		}
		if _, listed := r.find(nameOf(x.addr)); r.epoch < e-1 || !listed && x.since > r.epoch {
			losses = append(losses, claim{nameOf(x.addr), x.badge, x.since})
		}
	}
	return latest(losses, nil)
}
