package protocol

import (
	"slices"
	"time"
)

const (
	// pageContacts fill one datagram with IPv4 addresses.
	pageContacts = 96
	// welcomeLinks and welcomeKin contacts go in every welcome.
	welcomeLinks = 3
	welcomeKin   = 2
)

// purpose is why a node knocks. The welcome repeats it, so knocks need no state.
type purpose uint8

const (
	knockToProbe  purpose = iota // link if short of links, or if the peer is on another side
	knockToWalk                  // the same, and walk on from there
	knockToSwap                  // walk on, and link in place of the oldest pick
	knockToRecall                // a probe of an address that was a member
	knockToRescue                // link for a while, since the others seem lost
	knockForTime
	knockToGreet // no reply wanted
	purposeCount
)

// identity is what each end of a knock tells the other.
type identity struct {
	questions questionsTag
	kin       uint8
	purpose   purpose
	sent      stamp
}

func (m *identity) code(c *codec) {
	m.questions.code(c)
	codeByte(c, &m.kin)
	codeByte(c, &m.purpose)
	code32(c, &m.sent)
	c.require(m.purpose < purposeCount)
}

// knock asks a peer for the time, some contacts, and whether it has room for a link.
type knock struct {
	identity
	wantPage, wantKin bool
	member            bool    // the sender has been counted
	after             address // where the page starts
	reminder          reminder
}

func (m *knock) code(c *codec) {
	m.identity.code(c)
	codeFlags(c, &m.wantPage, &m.wantKin, &m.member)
	if m.wantPage {
		m.after.code(c)
	}
	if c.more(m.reminder.stake > 0) {
		m.reminder.code(c)
	}
}

type welcome struct {
	identity
	room, synced, hasWall bool
	known                 bool // the knocker's address has been a member's
	member                bool // the sender has been counted
	solitary              bool // the sender has lately reached none of its links
	thawed                bool // the knock may have waited out a pause, so the round trip says nothing
	mesh, wall            meshTime
	side                  uint32    // the winner of the last whole slot
	links                 uint8     // how many of contacts are the sender's links
	contacts              []contact // links, kin, then any page
	you                   address   // the knocker, in a small mesh
	badge                 Badge     // and then the sender's own
	briefing              briefing
}

func (m *welcome) code(c *codec) {
	m.identity.code(c)
	codeFlags(c, &m.room, &m.synced, &m.hasWall, &m.known, &m.member, &m.thawed, &m.solitary)
	code64(c, &m.mesh)
	code64(c, &m.wall)
	code32(c, &m.side)
	count := uint8(len(m.contacts))
	codeCount(c, &count, welcomeLinks+welcomeKin+pageContacts)
	codeCount(c, &m.links, count)
	if c.reading {
		m.contacts = make([]contact, count)
	}
	for i := range m.contacts {
		m.contacts[i].code(c)
	}
	if c.more(m.you.port != 0) {
		m.you.code(c)
		code32(c, &m.badge)
		if c.more(m.briefing.roster != nil) {
			m.briefing.code(c)
		}
	}
}

func (n *Node) knock(to address, why purpose) {
	m := knock{identity: identity{n.questionsTag(), n.kin, why, n.stamp()}, member: n.isMember(), after: n.walk.cursor, reminder: n.reminder(to)}
	if why == knockToWalk || why == knockToSwap {
		m.wantPage = n.lacksContacts()
		m.wantKin = n.countKin() < keptKin && !n.small()
	}
	m.wantPage = m.wantPage || !n.joined || why == knockToProbe && n.seeksMember() && n.lacksContacts()
	if why != knockToGreet {
		if n.listing.owesPage(to) {
			m.wantPage, m.after = true, to // the pages of several members then cover a list that is too long for one
		}
		n.asked(to)
	}
	n.send(to, kindKnock, m.code)
}

func (n *Node) lacksContacts() bool {
	if n.size == 0 {
		return len(n.contacts) < largeMeshContacts
	}
	return n.listing.pages > 0 || len(n.contacts) < min(n.contactLimit(), int(n.size)-1)
}

func (n *Node) isMember() bool { return n.tenure != tenureNone && n.standing.Share > 0 }

// seeksMember reports whether the node may know only other joiners. It takes contacts from
// the first member that it meets, since that one may fail before the next walk.
func (n *Node) seeksMember() bool { return !n.sawMesh && n.standing.Share == 0 }

func (n *Node) onKnock(from origin, m *knock) {
	i, known := n.contacts.find(from.addr)
	known = known && n.contacts[i].counted
	if n.compatible(m.questions) {
		if (m.purpose == knockToRecall || m.reminder.stake > 0) && n.fromEarlierRun(m.reminder) {
			n.recalled(m.reminder)
		}
		if n.linkTo(from.id) == nil && m.purpose != knockToRecall {
			n.dialable = true
		}
		n.learn(contact{addr: from.addr, kin: m.kin})
		if m.member && n.seeksMember() {
			n.knock(from.addr, knockToProbe)
		}
	}
	if m.purpose == knockToGreet {
		return
	}
	reply := welcome{
		identity: identity{n.questionsTag(), n.kin, m.purpose, m.sent},
		room:     n.hasRoomFor(from.id),
		synced:   n.clock.synced,
		known:    known,
		member:   n.isMember(),
		thawed:   n.justThawed(),
		solitary: n.latelySolitary(),
		mesh:     n.meshNow(),
		side:     n.lastSide(),
		contacts: make([]contact, 0, welcomeLinks+welcomeKin),
	}
	reply.wall, reply.hasWall = n.wall()
	if n.keepsNames() {
		reply.you, reply.badge, reply.briefing = from.addr, n.listing.badge, n.briefingFor(m)
	}
	if m.purpose != knockForTime {
		reply.contacts = n.appendLinks(reply.contacts, from.id)
		reply.links = uint8(len(reply.contacts))
	}
	if m.wantKin {
		reply.contacts = n.appendKin(reply.contacts, m.kin, welcomeKin)
	}
	if m.wantPage {
		reply.contacts = n.contacts.appendPage(reply.contacts, m.after, pageContacts)
	}
	n.send(from.addr, kindWelcome, reply.code)
}

// justThawed reports whether a pause longer than any timeout has just ended. The delay of shorter ones is load, which peers must allow for.
func (n *Node) justThawed() bool {
	return slices.ContainsFunc(n.stalls, func(s stall) bool { return n.now-s.to < n.timeout() && s.to-s.from > n.schedule.part(20) })
}

// appendLinks appends a few random links other than the asker.
func (n *Node) appendLinks(to []contact, asker NodeID) []contact {
	start := n.rand.IntN(max(len(n.links), 1))
	for i := 0; i < len(n.links) && len(to) < welcomeLinks; i++ {
		l := &n.links[(start+i)%len(n.links)]
		if l.id == asker {
			continue
		}
		k := contact{addr: l.addr}
		if j, known := n.contacts.find(l.addr); known {
			k.kin = n.contacts[j].kin
		}
		to = append(to, k)
	}
	return to
}

func (n *Node) onWelcome(from origin, m *welcome) {
	rtt := n.since(m.sent)
	if rtt > time.Duration(n.schedule) {
		return
	}
	if !n.compatible(m.questions) {
		n.otherQuestions++
		return
	}
	if !m.thawed {
		n.timeReply(m.sent)
	}
	prompt := rtt < max(n.schedule.part(100), 3*n.rtt.least)
	n.answered()
	if m.solitary && n.tenure != tenureHeld || m.member && n.seeksMember() && n.apart() {
		n.besideLonerAt = n.now
	}
	n.sawMesh = n.sawMesh || m.member
	if m.known && n.now-n.born < n.schedule.part(4) {
		n.recalled(reminder{})
	}
	// Half the round trip is the most that the sample can be off by.
	if middle := meshTime(n.now - rtt/2); !n.clock.synced || prompt {
		n.sampleClock(clockSample{from, m.mesh - middle, m.wall - middle, m.synced, m.hasWall})
		n.keepTime()
	}
	if m.you.port != 0 && (prompt || !n.listing.told) {
		n.rename(m.you)
	}
	n.takeBriefing(m.briefing)
	if m.you == n.listing.addr {
		n.confirmAddress(m.sent)
		n.meetThrough(from.addr, m.contacts[m.links:])
	}
	if m.purpose == knockForTime {
		return
	}
	for i := range n.seeds {
		if s := &n.seeds[i]; s.addr == from.addr {
			s.answered, s.heardAt = true, n.now
		}
	}
	n.learn(contact{addr: from.addr, kin: m.kin})
	for _, k := range m.contacts {
		n.learn(k)
	}
	if n.found(from) {
		n.recallAll()
	}
	n.walkOn(m)
	n.considerLink(from, m)
	n.pass.meetStranger(from)
	if l := n.linkTo(from.id); l != nil {
		l.badge = m.badge
	}
}

func (n *Node) considerLink(peer origin, m *welcome) {
	short := n.shortOfLinks() > 0
	if short && n.linkTo(peer.id) == nil {
		n.search.sawStranger()
	}
	otherSide := m.side != n.lastSide() && m.side != 0 && n.lastSide() != 0 && !n.flood.bridged
	otherSide = otherSide || m.purpose == knockToRescue && !n.flood.bridged
	if otherSide && !m.room && m.links > 0 && m.purpose != knockToWalk {
		n.knock(m.contacts[0].addr, knockToWalk)
	}
	if !m.room || !short && !otherSide && m.purpose != knockToSwap {
		return
	}
	l := n.addLink(peer)
	if l == nil || l.mine {
		return
	}
	if otherSide {
		l.bridgeUntil, n.flood.bridged = n.flood.slot+bridgeSlots, true
	}
	if m.purpose == knockToRescue {
		l.bridgeUntil = n.flood.slot + youngSlots
	}
	if n.flood.slot+youngSlots > l.bridgeUntil && len(n.links) == 1 {
		l.bridgeUntil = n.flood.slot + youngSlots // joiners that swap away their way in could drift off together
	}
	l.mine = short || m.purpose == knockToSwap
	n.sendBeat(l, true)
	if n.shortOfLinks() < 0 {
		n.releaseOldest()
	}
}
