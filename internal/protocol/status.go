package protocol

import "time"

const (
	// timeoutsPerEpoch is the least number of reply timeouts in an epoch that lets
	// a flood, the loss of a link and its replacement fit in one slot.
	timeoutsPerEpoch = 60
	// dialOutEpochs without a stranger's knock mean that none can get through: a node is knocked on twice a pass.
	dialOutEpochs = 4
)

// Status reports the node's health.
func (n *Node) Status(now Instant) Status {
	s := Status{
		Joined: n.joined, Contacts: len(n.contacts), RoundTrip: n.rtt.mean,
		OtherQuestions: n.otherQuestions, Malformed: n.malformed,
		Active: n.pass.revision, Newest: n.newest(), LastPass: n.lastPass,
	}
	if p := n.pass; p.outcome.shared || p.outcome.alarmed {
		s.LastPass = p.status()
	}
	for _, l := range n.links {
		s.Links = append(s.Links, l.addr.addrPort())
	}
	if wall, ok := n.wall(); ok {
		s.ClockOffset = time.Duration(n.meshAt(now) - wall)
	}
	epoch := time.Duration(n.schedule)
	patience := dialOutEpochs * epoch
	if n.thrifty() {
		patience *= thriftyWalks
	}
	// In a tiny mesh every member is a link, and there are no strangers.
	s.DialOutOnly = !n.dialable && n.size > maxLinks && now-n.born > patience
	if fit := max(timeoutsPerEpoch*n.rtt.bound(), 5*s.LastPass.Took/2); fit > epoch && len(n.links) > 0 {
		s.SuggestedEpoch = (fit * 3 / 2).Truncate(time.Second) + time.Second
	}
	return s
}

// Role reports the node's part in the current pass.
func (n *Node) Role() Role {
	p := n.pass
	r := Role{Leader: n.elected(), Mixer: p.mixer != nil}
	if p.placed() {
		for _, a := range p.place.guardians.addrs[:p.place.guardians.count] {
			r.Guardians = append(r.Guardians, a.addrPort())
		}
	}
	for i := range p.wards {
		if w := &p.wards[i]; w.parent == n.id && !w.gone {
			r.Children++
		}
	}
	return r
}
